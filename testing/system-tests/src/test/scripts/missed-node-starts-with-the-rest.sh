#!/usr/bin/env bash
# Node 4 is down at a backup, and then runs again. At the restore its folder is missed, and it is started with
# the rest. Nodes stop. The operator moves its folder aside, and starts them all.
# But the restored nodes have saved node 4's directory, and stop again.
#
#   missed-node-starts-with-the-rest.sh CHECKOUT [again|control]
#
#   again    the others are then restored again, as the runbook says
#   control  node 4's folder is emptied at the restore
#
# Ends with 0 if the cluster is then healthy with the backup's messages, 1 if not, and 2 if it could not tell.
# It uses 4 ports after PORT (26520).
first_port=26520
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 4
send 1 1000 >/dev/null || give_up "no messages"
stop 4 KILL && sleep 4
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
for n in 1 2 3 4; do start $n; done
healthy 40 --node 4 && ask topic create refunds --lanes 8 >/dev/null && sleep 5 || give_up "no restart"
for n in 1 2 3 4; do stop $n; done

rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
[[ $case != control ]] || rm -r "$work/4"
for n in 4 1 2 3; do start $n; done
sleep 15
grep -E 'stopping at once|^braid' "$work"/?.log | sed "s|$work/||" | cut -c -220

for n in 1 2 3 4; do stop $n && : >"$work/$n.log"; done
mv "$work/4" "$work/aside"
[[ $case != again ]] || { rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"; }
say "node 4's folder is moved aside, and all are started"
for n in 1 2 3 4; do start $n; done
sleep 10
healthy 3 || grep -E 'cluster is|  !' "$work/health" | head -n 6
grep -E 'stopping at once|^braid' "$work"/?.log | sed "s|$work/||" | cut -c -220
read=$(ask consume payments --group check --idle 5s --timeout 15s | sort -u | wc -l)
say "a new group reads $read of 1000"
((read == 1000))
