#!/usr/bin/env bash
# All three nodes are stopped and backed up, run on, and are later rolled back to that backup in under 6 s,
# as with file-system snapshots. What was sent between backup and restore is lost, of course. A worker
# runs throughout.
#
# Effect: 2,000 of the messages that are acknowledged AFTER the restore are never delivered to the group,
# which ends with a lag of 0. No client or command reports anything.
#
# Cause: the restored logs hold the grants that the worker still has. It reports progress past the lane's
# end, which proves a rollback, but Flow.onProgress only ignores that, and believes the same report once
# the lane has grown so far. With OUTAGE=15 the worker has let go of its slices, and nothing is skipped.
#
#   restored-cluster-skips.sh CHECKOUT [control]
#
# The control restarts the worker at the restore. Ends with 1 if the group misses a message that was
# saved after the restore, 0 if not, and 2 if it could not tell. It uses 3 ports after PORT (22230).
first_port=22230
source "$(dirname "$0")/cluster.bash"

work_on() { "$braid" consume payments --group ledger --seeds "$seeds" >>"$work/got" 2>>"$work/client.log" & pid[9]=$!; }
count() { awk -v from="$1" '$1 >= from' "$work/got" | sort -u | wc -l; }
await() { for _ in $(seq "$3"); do (($(count "$1") == $2)) && return || sleep 1; done; false; }
down() { kill "${pid[1]}" "${pid[2]}" "${pid[3]}"; wait "${pid[1]}" "${pid[2]}" "${pid[3]}"; }
up() { for n in 1 2 3; do start $n; done; healthy || give_up "no restart"; }

found 3
sleep 15 # The lanes are evened out, and get their lasting grants.
work_on
send 1 1000 >/dev/null && await 1 1000 30 || give_up "nothing is delivered"
sleep 3; down; mkdir "$work/backup"; cp -a "$work"/[123] "$work/backup"; up
send 1001 3000 >/dev/null && await 1 3000 30 || give_up "nothing is delivered after the backup"
down; rm -rf "$work"/[123]; cp -a "$work"/backup/* "$work"
[[ $case != control ]] || stop 9 KILL
sleep "${OUTAGE:-0}"; up
[[ $case != control ]] || work_on
say "restored, and healthy. Then: $(send 10001 15000)"
await 10001 5000 40
ask group describe payments ledger | head -2
if ! kill -0 "${pid[9]}" 2>/dev/null; then say "the worker has stopped, which is fair"; fi
stop 9; work_on; await 10001 5000 15 # Whatever is still owed goes to a new worker.
stored=$(ask consume payments --group check --idle 5s | awk '$1 > 10000' | sort -u | wc -l)
say "of those 5000, a new group reads $stored, and the ledger has been given $(count 10001)"
((stored == 5000)) || give_up "they were not stored"
(($(count 10001) == 5000))
