#!/usr/bin/env bash
# Two of the controller's disks go back to a snapshot, and bring back a pledge that had been released.
# Logs that have only ONE replica on those disks then lose acknowledged messages.
#
# Four nodes; the controller is on 1, 2 and 3. Node 4 is down, so the others pledge, and the disks of 1
# and 2 are snapshotted. Node 3 goes down, node 4 returns, the pledges are released, and 1000 messages are
# acknowledged. Then 1, 2 and 4 go down; 1 and 2 start on the snapshots, and 3 on its own disk. Node 4
# starts last, on its own disk. Only the logs on {1,3,4} and {2,3,4} are judged: two of their three disks
# have survived.
#
#   released-pledge-returns.sh CHECKOUT [control|early]
#
#   control   only node 1 is rolled back
#   early     both are, to snapshots from before the outage. Node 3's own disk then brings the pledges back
#
# Ends with 0 if those logs deliver all that they acknowledged, 1 if not, and 2 if it could not tell.
# It uses 4 ports after PORT (26470).
first_port=26470
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

snapshot() {
  kill -STOP "${pid[1]}" "${pid[2]}"
  mkdir "$work/snapshot" && cp -a "$work"/[12] "$work/snapshot"
  kill -CONT "${pid[1]}" "${pid[2]}"
}
read_all() { # group. Prints the log, lane, offset and value of each message.
  ask consume payments --group "$1" --json --idle 10s --timeout 30s |
    sed -E 's/.*"lane":([0-9]+),"offset":([0-9]+),.*"value":"([0-9]+)".*/\1 \2 \3/' | awk '{ print $1 % 10000, $0 }' | sort -u
}

found 4
sleep 12 && healthy || give_up "no cluster: $(<"$work/health")" # Lanes are spread over the logs.
judged=$(awk '$3 == "1,3,4" || $3 == "2,3,4" { print $1 }' "$work/health" | paste -sd '|')
grep -qE '^0 \(controller\) +[123] +1,2,3' "$work/health" && [[ $judged ]] || give_up "another placement"
ask consume payments --group before --idle 1s >/dev/null

[[ $case == early ]] && snapshot
stop 4 KILL && sleep 8
[[ $case == early ]] || snapshot
sleep 2 && stop 3 KILL && start 4
send 1 1000 >/dev/null || give_up "node 4 did not stand in for node 3"
read_all before | grep -E "^($judged) " >"$work/owed"
owed=$(wc -l <"$work/owed") && ((owed > 0)) || give_up "no message is in logs $judged"
say "1000 messages are acknowledged, $owed of them in logs $judged"

for n in 4 1 2; do stop $n KILL; done
rm -r "$work/1" && cp -a "$work/snapshot/1" "$work"
[[ $case == control ]] || { rm -r "$work/2" && cp -a "$work/snapshot/2" "$work"; }
start 1; start 2; start 3
sleep 15 && ask cluster health | sed 's/^/        | /'
send 2001 3000 --deadline 10s >/dev/null && say "1000 more are acknowledged without node 4"
start 4
healthy 15 --node 4 && say "healthy, with node 4" || sed 's/^/        | /' "$work/health"
grep -hE 'ERROR|stopping|^braid' "$work"/?.log | cut -c -220 | head -n 5
read_all after >"$work/read"
lost=$(comm -23 "$work/owed" "$work/read" | wc -l)
reused=$(awk 'NR == FNR { was[$2 " " $3] = $4; next } ($2 " " $3) in was && was[$2 " " $3] != $4' "$work/owed" "$work/read" | wc -l)
say "a new group lacks $lost of the $owed, and $reused of their offsets now hold other messages"
((lost == 0))
