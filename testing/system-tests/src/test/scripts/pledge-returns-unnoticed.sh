#!/usr/bin/env bash
# As released-pledge-returns.sh, but the controller's third node never restarts: it is out of reach. The
# controller then does not release the pledges that two snapshots bring back. Logs that have only ONE
# replica on those snapshots reopen without acknowledged messages, and use their offsets again.
#
# Four nodes; the controller is on A, B and C, and C leads it. Node 4 is down, so the others pledge, and
# the disks of A and B are snapshotted. C is lost, node 4 returns, the pledges are released, and 1000
# messages are acknowledged. Then A, B and 4 go down; A and B start on the snapshots, and C is back.
# Only the logs on {A,C,4} and {B,C,4} are judged: two of their three disks have survived.
#
#   pledge-returns-unnoticed.sh CHECKOUT [frozen|cut|control]
#
#   frozen   C's machine is frozen. It wakes as the leader of the snapshots' term, so there is no election
#   cut      C is cut off, and reaches B some seconds before it reaches A. They elect a leader while A,
#            which has testified to B, has yet to take a new epoch
#   control  C is cut off, and reaches both at once
#
# Ends with 1 if those logs acknowledge messages, or deliver to a group, without those that they had
# acknowledged; 0 if not; and 2 if it could not tell. It needs root, for a network of its own.
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net bash "$0" "$@"
first_port=26480
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
ip link set lo up
nft 'add table ip faults; add chain ip faults cuts { type filter hook output priority 0; }'

start() { # Each node has a group of its own, by which its packets are known.
  setpriv --regid $((60000 + $1)) --clear-groups "$braid" server --id "$1" --listen "127.0.0.1:$((port + $1))" \
    --http off --machine "m$1" --seeds "$seeds" --data "$work/$1" "${@:2}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
cut_link() { echo "add rule ip faults cuts meta skgid $((60000 + $1)) tcp dport $((port + $2)) reject with tcp reset"; }
only_cut() { # node, and those that it cannot reach; 0 is the clients
  { echo 'flush chain ip faults cuts'
    for n in "${@:2}"; do ((n)) && cut_link "$1" "$n" && cut_link "$n" "$1" || cut_link -60000 "$1"; done; } | nft -f -
}
read_all() { # group. Prints the log, lane, offset and value of each message.
  ask consume payments --group "$1" --json --idle 8s --timeout 20s |
    sed -E 's/.*"lane":([0-9]+),"offset":([0-9]+),.*"value":"([0-9]+)".*/\1 \2 \3/' | awk '{ print $1 % 10000, $0 }' | sort -u
}

found 4
sleep 12 && healthy || give_up "no cluster: $(<"$work/health")" # Lanes are spread over the logs.
c=$(awk '$2 == "(controller)" && $4 == "1,2,3" { print $3 }' "$work/health") && [[ $c ]] || give_up "another placement"
a=$((c % 3 + 1)) b=$(((c + 1) % 3 + 1))
judged=$(awk -v c="$c" '$3 ~ /^[1-3],[1-3],4$/ && index($3, c) { print $1 }' "$work/health" | paste -sd '|')
ask consume payments --group before --idle 1s >/dev/null
ask consume payments --group after --idle 1s >/dev/null

stop 4 KILL && sleep 8
kill -STOP "${pid[a]}" "${pid[b]}" "${pid[c]}"
mkdir "$work/snapshot" && cp -a "$work/$a" "$work/$b" "$work/snapshot"
kill -CONT "${pid[a]}" "${pid[b]}" "${pid[c]}"
sleep 2
[[ $case != frozen ]] || kill -STOP "${pid[c]}"
only_cut "$c" $a $b 4 0 && start 4
send 1 1000 >/dev/null || give_up "node 4 did not stand in for node $c"
read_all before | grep -E "^($judged) " >"$work/owed"
owed=$(wc -l <"$work/owed") && ((owed > 0)) || give_up "no message is in logs $judged"
say "1000 messages are acknowledged, $owed of them in logs $judged"

for n in 4 $a $b; do stop "$n" KILL; done
rm -r "${work:?}/$a" "${work:?}/$b" && cp -a "$work"/snapshot/* "$work"
start $a; start $b; sleep 6
[[ $case != cut ]] || { only_cut "$c" $a && sleep 4; }
only_cut "$c" && kill -CONT "${pid[c]}"
sleep 8 && ask cluster health | sed 's/^/        | /'
send 2001 3000 --deadline 10s >/dev/null && say "1000 more are acknowledged without node 4"
read_all after | grep -E "^($judged) " >"$work/read"
grep -h 'log 0: leading' "$work"/?.log | sort | cut -c -120
lost=$(comm -23 "$work/owed" "$work/read" | wc -l)
reused=$(awk 'NR == FNR { was[$2 " " $3] = $4; next } ($2 " " $3) in was && was[$2 " " $3] != $4' "$work/owed" "$work/read" | wc -l)
say "a group reads $(wc -l <"$work/read") from those logs, and lacks $lost of the $owed; $reused of their offsets now hold other messages"
((lost == 0)) || [[ ! -s $work/read ]]
