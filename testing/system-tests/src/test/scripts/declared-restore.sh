#!/usr/bin/env bash
# Three nodes of four are restored, each with a command of its own, as if on its own machine. Node 4, a
# producer and a worker run on through the restore. The operator makes each likely mistake first.
#
#   declared-restore.sh CHECKOUT [undeclared]
#
# Ends with 0 if the group then gets all that is sent to the restored cluster, and nothing from the old
# producer; 1 if not, as in the case 'undeclared'; and 2 if it could not tell. It uses 4 ports after
# PORT (26540).
# shellcheck disable=SC2034,SC2154 source=/dev/null
first_port=26540
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

broken() { say "BROKEN: $1" && exit 1; }
new_id() { "$braid" cluster restore --json "$@" | grep -oP '"id":"\K\d+'; }
refuses() { # part of the error, arguments
  ! "$braid" cluster restore "${@:2}" 2>"$work/error" || broken "it took ${*:2}"
  grep -q "$1" "$work/error" || broken "it said $(<"$work/error")"
}

found 4
send 1 1000 >/dev/null || give_up "no messages"
for n in 1 2 3 4; do stop $n KILL; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
for n in 1 2 3 4; do start $n; done
healthy || give_up "no restart"

"$braid" consume payments --group ledger --seeds "$seeds" >"$work/old" 2>>"$work/client.log" &
pid[8]=$!
mkfifo "$work/lines"
"$braid" produce payments --key old --seeds "$seeds" <"$work/lines" >>"$work/client.log" 2>&1 &
pid[9]=$!
exec 3>"$work/lines" && echo abandoned >&3
for _ in {1..60}; do ! grep -q abandoned "$work/old" || break; sleep 0.5; done
grep -q abandoned "$work/old" || give_up "the old clients never ran"

[[ $case == undeclared ]] || refuses 'another node is using' "$work/1"
for n in 1 2 3; do stop $n KILL; done
rm -r "${work:?}"/[123] && cp -a "$work"/backup/* "$work"
if [[ $case != undeclared ]]; then
  refuses "not a node's data folder" "$work/1" "$work/backup"
  id=$(new_id "$work/1") || broken "no ID"
  [[ $(new_id "$work/2" "$work/1") == "$id" ]] || broken "a repeat gave another ID"
  refuses mistyped --id $((id + 1)) "$work/3"
  [[ $(new_id --id "$id" "$work/3") == "$id" ]] || broken "node 3 did not take the ID"
fi
for n in 1 2 3; do start $n; done
sleep 8
stop 4 KILL
rm -r "${work:?}/4" && start 4
healthy 40 --node 4 || broken "not healthy: $(grep -hE 'stopping at once|^braid' "$work"/?.log)"

(echo stale >&3)
send 10001 11000 >/dev/null || broken "the restored cluster saves nothing"
sleep 3
! grep -q '^1....$' "$work/old" || broken "the old worker was served"
ask consume payments --group ledger --idle 5s >"$work/new"
sort -nu "$work/new" | cmp - <(seq 1 1000 && seq 10001 11000) || broken "the group got other messages"

# A later restore, in which one folder never started under the first one's ID.
stop 1 KILL
new_id --id "$id" "$work/backup/2" >/dev/null
refuses 'has run under' --id "$id" "$work/1"
founding=$("$braid" cluster restore --id "$id" "$work/backup/2" | grep -oP 'leaves? cluster \K\d+')
refuses 'has run under' --id "$founding" "$work/1"
next=$(new_id "$work/1" "$work/backup/2") || broken "no second ID"
[[ $next != "$id" ]] || broken "the second restore kept the ID"
say "the group got the backup's messages and the new ones, and no others"
