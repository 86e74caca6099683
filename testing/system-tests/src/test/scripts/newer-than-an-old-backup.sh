#!/usr/bin/env bash
# As node-newer-than-the-backup.sh, but the backup is of c79de7e, whose directory has no terms: it is the one
# that CHANGELOG.md says to keep. Node 4 was added after it, and its folder is not emptied at the restore.
#
#   newer-than-an-old-backup.sh CHECKOUT together|late|early|control OLD_CHECKOUT
#
#   together  node 4 was added after the upgrade. It is started with the restored nodes, just before them
#   late      node 4 was added before the upgrade, and never ran since. It starts once the restored nodes
#             have acknowledged messages
#   early     as late, but it is started with the restored nodes, just before them
#   control   as together, but the backup is taken after the upgrade
#
# Node 4 may be refused. It is then switched off, and the others are restarted, as the runbook says. Ends with
# 0 if they deliver all that they should, 1 if not, and 2 if it could not tell. It uses 4 ports after PORT (26510).
first_port=26510
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
new=$braid old=$(readlink -f "${3:?give a checkout of c79de7e}")/braid owed=1000

[[ $case == control ]] || braid=$old
found 3
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
[[ $case == late || $case == early ]] || braid=$new
for n in 1 2 3 4; do start $n; done
healthy && sleep 15 && ask topic create refunds --lanes 8 >/dev/null && healthy || give_up "node 4 did not join"
sleep 2 && for n in 1 2 3 4; do stop $n; done

braid=$new
rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
[[ $case == late ]] || { start 4 && sleep 2; }
for n in 1 2 3; do start $n; done
if [[ $case == late ]]; then
  healthy && send 1001 2000 >/dev/null && owed=2000 || give_up "no restore"
  say "restored and healthy, and 1000 new messages are acknowledged"
  start 4
fi
sleep 15
grep -E 'stopping at once|^braid|is deleted' "$work"/?.log | sed "s|$work/||" | cut -c -200 | tail -n 8

for n in 4 1 2 3; do stop $n; done
for n in 1 2 3; do start $n; done
healthy 3 || grep -E 'cluster is|  !' "$work/health" | head -n 6
read=$(ask consume payments --group check --idle 5s --timeout 15s | sort -u | wc -l)
say "node 4 is off again, and the others have restarted. A new group reads $read of $owed"
((read == owed))
