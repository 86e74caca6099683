#!/usr/bin/env bash
# Node 4 is retired and stopped. The other three are backed up. Later node 4 is put back into service with
# its folder. The backup is restored, and node 4 boots with its folder as it was, beside a healthy controller.
#
#   retired-node-after-a-restore.sh CHECKOUT [booted|control]
#
#   booted   Node 4 is not put back: its machine only boots once after the backup, and it stays retired.
#   control  Node 4 is put back with an empty folder, so that it is a new disk.
#
# Ends with 0 if all that was acknowledged after the restore is delivered, 1 if not, and 2 if it could not
# tell. It uses 4 ports after PORT (26450).
first_port=26450
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 3
start 4
healthy 40 --node 4 && ask node drain 4 --wait 2m >/dev/null || give_up "no drain"
stop 4
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
for n in 1 2 3; do start $n; done
healthy && ask topic create refunds --lanes 8 >/dev/null || give_up "no restart"
for hours in {25..30}; do ask topic alter payments --retention "${hours}h" >/dev/null; done # Time passes.
[[ $case != control ]] || rm -rf "$work/4"
start 4 && sleep 12
if [[ $case != booted ]]; then
  ask node drain 4 --cancel >/dev/null
  healthy 40 --node 4 && sleep 12 && healthy || give_up "node 4 did not join"
fi

for n in 1 2 3 4; do stop $n; done
rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
for n in 1 2 3; do start $n; done
healthy && send 10001 11000 >/dev/null || give_up "no restore"
say "restored and healthy, and 1000 new messages are acknowledged"
start 4 && sleep 20
for n in 1 2 3 4; do kill -0 "${pid[n]}" 2>/dev/null || say "node $n has stopped"; done

for n in 4 1 2 3; do stop $n; done
for n in 1 2 3; do start $n; done
healthy 8 || grep -E 'cluster is|  !' "$work/health" | head -n 6
grep -H 'stopping at once\|another disk has acted\|newer than the backup' "$work"/[1234].log | sed "s,$work/,," | cut -c -220 | tail -n 6
read=$(ask consume payments --group check --idle 8s --timeout 20s | awk '$1 > 10000' | sort -u | wc -l)
say "node 4 is off, and the others have restarted. A new group reads $read of those 1000"
((read == 1000))
