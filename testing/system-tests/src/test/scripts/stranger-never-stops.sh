#!/usr/bin/env bash
# A backup is restored, and a folder that is newer than it boots beside a healthy controller. It should
# stop. Half a minute later, the controller has an ordinary outage of 15 s.
#
#   stranger-never-stops.sh CHECKOUT [added|added-control|missed|missed-control]
#
#   added    After the backup, the disks of nodes 1 and 2 are replaced, and node 4 is added. The folder is
#            node 4's. In the control no disk is replaced.
#   missed   Node 1's machine is down during the restore, and a new one takes its ID. The folder is the old
#            machine's. In the control the controller is left to node 2 or 3 at its boot, by a restart of node 1.
#
# Ends with 0 if that node stops and all that was acknowledged after the restore is delivered, 1 if not,
# and 2 if it could not tell. It uses 4 ports after PORT (26440).
first_port=26440
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
controller() { ask cluster health | awk '/\(controller\)/ { print $3 }'; }
home=1 # Where node 1 listens.
boot() { for n in "$@"; do at=$((n == 1 ? home : n)) start "$n"; done; }

found 3
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
boot 1 2 3
healthy && ask topic create refunds --lanes 8 >/dev/null || give_up "no restart"
if [[ $case == missed* ]]; then
  for hours in {25..75}; do ask topic alter payments --retention "${hours}h" >/dev/null; done # Time passes.
  sleep 2
  stop 1 KILL && mv "$work/1" "$work/old" && rm -rf "$work/backup/1"
  stop 2; stop 3
  id=1 machine=old home=4
else
  for n in 1 2; do
    stop $n
    [[ $case == *control ]] || rm -rf "${work:?}/$n"
    boot $n && sleep 5 && healthy 40 --node $n || give_up "node $n did not come back"
  done
  start 4
  healthy 40 --node 4 && sleep 12 && healthy || give_up "node 4 did not join"
  for n in 1 2 3 4; do stop $n; done
  mv "$work/4" "$work/old"
  id=4 machine=m4
fi

rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
boot 1 2 3
healthy 40 --node 1 && send 10001 11000 >/dev/null || give_up "no restore"
say "restored and healthy, and 1000 new messages are acknowledged"
for _ in {1..60}; do [[ $(controller) == 1 ]] && break || sleep 1; done # It goes home there.
[[ $(controller) == 1 ]] || give_up "node 1 does not lead the controller"
[[ $case != missed-control ]] || stop 1

"$braid" server --id $id --listen "127.0.0.1:$((port + id))" --http off --machine $machine --seeds "$seeds" \
  --data "$work/old" >"$work/old.log" 2>&1 &
pid[9]=$!
[[ $case != missed-control ]] || { sleep 8 && boot 1; }
sleep 30
if kill -0 "${pid[9]}" 2>/dev/null; then runs=1; else runs=0; fi
say "the newer folder's node $( ((runs)) && echo still runs || echo has stopped). $(ask cluster health | head -n 1)"

stop 1 KILL; stop 2 KILL; sleep 15; boot 1 2; sleep 10
for n in 9 1 2 3; do stop $n; done
boot 1 2 3
healthy 8 || grep -E 'cluster is|  !' "$work/health" | head -n 6
(cd "$work" && grep 'stopping at once\|acted as this replica\|newer than the backup' [123].log old.log | cut -c -200 | tail -n 4)
read=$(ask consume payments --group check --idle 8s --timeout 20s | awk '$1 > 10000' | sort -u | wc -l)
say "that node is off, and the others have restarted. A new group reads $read of those 1000"
((read == 1000 && !runs))
