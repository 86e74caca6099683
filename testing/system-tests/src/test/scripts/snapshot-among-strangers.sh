#!/usr/bin/env bash
# Node 3's disk is snapshotted. Later the disks of nodes 1 and 2 are replaced in turn, as the runbook
# says. Then all three lose power, and node 3 starts on its snapshot. Nodes 1 and 2 are intact, and all
# three run; but node 3 takes the others for strangers, and they wait for its testimony for ever.
#
#   snapshot-among-strangers.sh CHECKOUT [control]
#
#   control  only node 1's disk is replaced; node 2 is just restarted
#
# Ends with 0 if the cluster heals, 1 if not, and 2 if it could not tell. It uses 3 ports after PORT (26490).
first_port=26490
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 3
send 1 1000 >/dev/null || give_up "no messages"
kill -STOP "${pid[3]}" && cp -a "$work/3" "$work/snapshot" && kill -CONT "${pid[3]}"
for n in 1 2; do
  stop $n
  [[ $case == control && $n == 2 ]] || rm -r "${work:?}/$n"
  start $n && healthy 40 --node $n || give_up "node $n was not replaced"
done
for n in 1 2 3; do stop $n KILL; done
rm -r "$work/3" && mv "$work/snapshot" "$work/3"
for n in 1 2 3; do start $n; done
until ask cluster health >"$work/health"; do
  ((${until:=$((SECONDS + 60))} > SECONDS)) && continue
  say "a minute later, with all three running:" && head -n 30 "$work/health" && tail -n 3 "$work/3.log"
  exit 1
done
read=$(ask consume payments --group check --idle 5s | sort -u | wc -l)
say "healthy, and a group reads $read of 1000"
((read == 1000))
