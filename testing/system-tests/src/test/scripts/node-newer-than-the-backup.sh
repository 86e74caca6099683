#!/usr/bin/env bash
# Three nodes are backed up as the runbook says. Later a fourth is added. Then all four are stopped, the
# backup is restored, and the three are healthy and acknowledge new messages. Node 4 has no copy in the
# backup, so its folder is as it was. Its machine boots, or the operator starts "every node".
#
#   node-newer-than-the-backup.sh CHECKOUT [soon|late|control]
#
#   soon     Node 4's directory has the higher version.
#   late     The restored directory has passed that version. It also
#            hands out the map of a topic that no longer exists, and a send to that is acknowledged.
#   control  As soon, but node 4's folder is emptied first.
#
# Node 4 may be refused. Ends with 0 if all that was acknowledged after the restore is delivered, in its
# own topic; 1 if not; and 2 if it could not tell. It uses 4 ports after PORT (26420).
first_port=26420
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
count() { ask consume "$1" --group "$2" --idle 8s --timeout 20s | awk '$1 > 10000' | sort -u | wc -l; }

found 3
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
for n in 1 2 3; do start $n; done
healthy && ask topic create refunds --lanes 8 >/dev/null || give_up "no restart"
start 4
healthy 40 --node 4 && sleep 12 && healthy || give_up "node 4 did not join"

for n in 1 2 3 4; do stop $n; done
rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
for n in 1 2 3; do start $n; done
healthy && send 10001 11000 >/dev/null || give_up "no restore"
say "restored and healthy, and 1000 new messages are acknowledged"
if [[ $case == late ]]; then
  ask topic create payouts --lanes 8 >/dev/null || give_up "no topic"
  for hours in {25..70}; do ask topic alter payments --retention "${hours}h" >/dev/null; done # Time passes.
fi
[[ $case != control ]] || rm -rf "$work/4"
start 4 && sleep 20
ask cluster health | grep -E 'cluster is|  !' | head -n 6

if [[ $case == late ]] && echo 20001 | seeds=127.0.0.1:$((port + 4)) ask produce refunds --deadline 10s; then
  say "a send to 'refunds', which does not exist, is acknowledged"
  exit 1
fi
(($(count payments first) != 1000)) || { say "a new group reads all 1000" && exit 0; }
for n in 4 1 2 3; do stop $n; done
for n in 1 2 3; do start $n; done
healthy 5 || grep -E 'cluster is|  !' "$work/health" | head -n 6
grep -h 'stopping at once\|another disk has acted' "$work"/[123].log | cut -c -200 | tail -n 2
read=$(count payments check)
say "node 4 is off again, and the others have restarted. A new group reads $read of those 1000"
((read == 1000))
