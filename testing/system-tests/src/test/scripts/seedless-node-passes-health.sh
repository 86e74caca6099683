#!/usr/bin/env bash
# A script replaces each machine in turn, by "Replace a disk": the old id, an empty folder, no --format; then it
# waits until 'braid cluster health --seeds ALL-THREE' ends with 0. The new machines' settings lack 'seeds'.
#
#   seedless-node-passes-health.sh CHECKOUT [control|first]
#
# The control gives the seeds. 'first' begins with node 1, and gives health only that seed.
# Ends with 1 if messages are lost, 0 if not, and 2 if it could not tell.
# It uses 3 ports after PORT (22270).
first_port=22270
source "$(dirname "$0")/cluster.bash"

found 3
send 1 5000 >/dev/null || give_up "nothing was saved"
[[ $case == control ]] && given=(--seeds "$seeds") || given=()
[[ $case == first ]] && order=(1 2 3) || order=(3 2 1)
all=$seeds
[[ $case != first ]] || seeds=${all%%,*}
for n in "${order[@]}"; do
  stop $n; rm -rf "${work:?}/$n"
  "$braid" server --id $n --listen "127.0.0.1:$((port + n))" --http off --machine "new$n" --data "$work/$n" \
    "${given[@]}" >>"$work/$n.log" 2>&1 &
  pid[n]=$!
  sleep 5 # Clear of healthy-with-an-empty-disk.
  healthy 25 || { say "health stops the script at node $n"; stop $n; break; }
  say "machine $n is replaced, and health ends with 0: $(sed '/^$/,$d' "$work/health" | tr '\n' ' ')"
done
seeds=$all
read=$(ask consume payments --group check --idle 5s | sort -u | wc -l)
say "a new group reads $read of 5000 messages"
((read == 5000))
