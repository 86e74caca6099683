#!/usr/bin/env bash
# Node 3's machine is down while a backup is restored. Nodes 1 and 2 are restored, and node 3 gets a new
# machine with an empty folder, by "Replace a disk". Later the old machine boots, and "is fenced": the
# cluster stays healthy. Then the new node 3 is restarted, and is away for 6 s. The old one must not take
# its place, since it has the epochs of the abandoned history.
#
#   machine-missed-by-a-restore.sh CHECKOUT [control]
#
# In the control the old machine stays off. Ends with 0 if all that was acknowledged after the restore is
# delivered, 1 if not, and 2 if it could not tell. It uses 4 ports after PORT (26430).
first_port=26430
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 3
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[12] "$work/backup"
for n in 1 2 3; do start $n; done
healthy || give_up "no restart"

stop 3 KILL && mv "$work/3" "$work/old"
stop 1; stop 2; rm -rf "$work"/[12] && cp -a "$work"/backup/* "$work"
start 1; start 2; at=4 start 3
healthy 40 --node 3 && send 10001 11000 >/dev/null || give_up "no restore"
say "restored and healthy, and 1000 new messages are acknowledged"

if [[ $case != control ]]; then
  "$braid" server --id 3 --listen "127.0.0.1:$((port + 3))" --http off --machine old --seeds "$seeds" \
    --data "$work/old" >"$work/old.log" 2>&1 &
  pid[9]=$!
  sleep 15 && ask cluster health | head -n 1
fi
stop 3; sleep 6; at=4 start 3; sleep 10
[[ $case == control ]] || stop 9
for n in 1 2 3; do stop $n; done
start 1; start 2; at=4 start 3
healthy 6 || grep -E 'cluster is|lost data' "$work/health" | head -n 3
read=$(ask consume payments --group check --idle 8s --timeout 20s | awk '$1 > 10000' | sort -u | wc -l)
say "the old machine is off, and the others have restarted. A new group reads $read of those 1000"
((read == 1000))
