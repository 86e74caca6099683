#!/usr/bin/env bash
# Node 3 is down during a change, and nodes 1 and 2 then go back to snapshots from before it.
#
#   lost-with-the-controller.sh CHECKOUT seal|nodes|members|both
#
# seal:    of six nodes, a log on the first three splits a lane among the other logs. After the rollback
#          it splits that lane again, and takes more messages.
# nodes:   three nodes are added, and then the same. Each history also creates a group.
# members: three nodes are added, and nodes 2 and 3 are drained, so that every log moves.
# both:    the same, and after the rollback the old copies of those logs take messages.
#
# Ends with 0 if every node runs on, and a new group gets every message; 1 if not; and 2 if it could
# not tell. It uses 6 ports after PORT (26780).
# shellcheck disable=SC2034,SC2154 source=/dev/null
first_port=26780
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

broken() { say "BROKEN: $1" && exit 1; }
logs() { ask cluster health | sed -n '/^LOG/,$p' | awk '$1 ~ /^[1-9]/ && $2 ~ /^[1-9]/ { print $1, $3 }'; }
await_log() { # Prints the first log that has a leader, and voters that match.
  for _ in {1..40}; do logs | grep -E " $1\$" | cut -d' ' -f1 | grep -m1 . && return; sleep 1; done
  false
}
# A split takes the logs that answer first, which may all be forgetful. This is called only before
# the rollback, so no verdict is thrown away.
set_up_again() {
  ((${SET_UPS:=1} < 10)) || give_up "$1"
  say "setting up again: $1"
  for n in "${!pid[@]}"; do stop "$n" KILL; done
  rm -rf "$work"
  SET_UPS=$((SET_UPS + 1)) exec "$0" "${braid%/*}" "$case"
}

founders=3
[[ $case == seal ]] && founders=6
for n in $(seq $founders); do start "$n" --format $founders; done
healthy || give_up "no cluster"
ask topic create payments --lanes 6 --splitting off --timeout 60s >/dev/null || give_up "no topic"
forgetful=$(await_log 1,2,3) || give_up "no log is on the controller's nodes"
lane=$(((2 * forgetful - 1) * 10000 + forgetful))
stop 3 KILL
mkdir "$work/old"
for n in 1 2; do kill -STOP "${pid[n]}" && cp -a "$work/$n" "$work/old" && kill -CONT "${pid[n]}"; done

[[ $case == seal ]] || for n in 4 5 6; do start $n; done
await_log '[1-4],[4-6],[4-6]' >/dev/null || give_up "no log is on the other nodes"
if [[ $case == members || $case == both ]]; then
  for n in 3 2; do ask node drain $n --wait 2m >/dev/null || give_up "node $n was not replaced"; done
else
  sleep 3 # A split uses only the logs whose loads its leader has been told.
  ask lane split $lane --ways 8 >/dev/null || give_up "no split: $(tail -n 1 "$work/client.log")"
fi
send 1 200 >/dev/null || give_up "no messages"
intact=$(logs | grep -v ' 1,2,' | cut -d' ' -f1 | tr -d '\n')
ask consume payments --group before --json --count 200 | grep -E "\"lane\":\"?[0-9]+000[${intact}]\b" |
  grep -oP '"value":"\K\d+' >"$work/owed" || set_up_again "no message is in an intact log"
sleep 2

for n in 1 2 4 5 6; do stop $n KILL; done
rm -r "${work:?}"/[12] && mv "$work"/old/* "$work"
for n in 1 2 3; do start $n; done
await_log 1,2,3 >/dev/null || give_up "the log did not reopen"
between=0
if [[ $case != members ]]; then
  ask lane split $lane --ways 3 >/dev/null || give_up "no split"
  between=$(send 1001 1100 --deadline 3s | grep -oP '"saved":\K[1-9]\d*') || give_up "no messages in between"
fi
[[ $case != nodes ]] || ask consume payments --group early --idle 1s >/dev/null || give_up "no group"

for n in 4 5 6; do start $n; done
await_log '[1-4],[4-6],[4-6]' >/dev/null || broken "the intact log has no leader: $(tail -n 1 "$work/4.log")"
send 201 400 >/dev/null || broken "later messages were not saved: $(tail -n 1 "$work/client.log")"
ask consume payments --group ledger --idle 10s | sort -n >"$work/values"
for n in {1..6}; do kill -0 "${pid[n]}" 2>/dev/null || broken "node $n stopped: $(tail -n 1 "$work/$n.log")"; done
seq 201 400 >>"$work/owed"
missing=$(grep -cvxFf "$work/values" "$work/owed") && broken "$missing messages are missing"
[[ $(uniq "$work/values" | grep -c '^....$') == "$between" ]] || broken "those in between are missing"
say "a new group got all $(($(wc -l <"$work/owed") + between)) messages"
