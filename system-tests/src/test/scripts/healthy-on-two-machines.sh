#!/usr/bin/env bash
# Machine 3 of three fails, and its node is started with an empty folder on machine 2 ("The same goes for a
# new machine"), with a truthful 'machine' setting, as a scheduler of pods would.
#
#   healthy-on-two-machines.sh CHECKOUT [control]
#
# The control uses a machine of its own. Ends with 1 if health ends with 0 and says nothing of machines, 0 if
# not, and 2 if it could not tell. It uses 3 ports after PORT (22280).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-22280}
work=$(mktemp -d) pid=()
seeds=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
trap 'exec 2>/dev/null; kill -9 "${pid[@]}"; wait; rm -rf "$work"' EXIT

say() { printf '%4d s  %s\n' $SECONDS "$*"; }
give_up() { say "cannot tell: $1" && exit 2; }
ask() { timeout 150 "$braid" "$@" --seeds "$seeds" 2>>"$work/client.log"; }
start() { # ID, more flags. It listens at place $at, or at that of its ID.
  "$braid" server --id "$1" --listen "127.0.0.1:$((port + ${at:-$1}))" --http off --machine "m$1" \
    --seeds "$seeds" --data "$work/$1" "${@:2}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
stop() { { kill "-${2:-TERM}" "${pid[$1]}" && wait "${pid[$1]}"; } 2>/dev/null; unset "pid[$1]"; }
healthy() { for _ in $(seq "${1:-40}"); do ask cluster health >"$work/health" && return || sleep 1; done; false; }
found() {
  "$braid" --version >/dev/null || exit 2
  for n in $(seq "$1"); do start "$n" --format "$1"; done
  ask topic create payments --lanes 10 --timeout 60s >/dev/null && healthy || give_up "no cluster"
}
send() { seq "$1" "$2" | awk '{ print "{\"key\":\"k" $1 "\",\"value\":\"" $1 "\"}" }' | ask produce payments --json "${@:3}"; }

found 3
stop 3 KILL; rm -rf "$work/3"
[[ $case == control ]] && machine=m4 || machine=m2
"$braid" server --id 3 --listen "127.0.0.1:$((port + 3))" --http off --machine $machine --seeds "$seeds" \
  --data "$work/3" >>"$work/3.log" 2>&1 &
pid[3]=$!
sleep 10
healthy 15 || { say "health does not end with 0"; [[ $case == control ]] && exit 2 || exit 0; }
machines=$(ask cluster health --json | grep -o '"machine":"[^"]*"' | sort -u | wc -l)
say "the nodes are on $machines machines, and health says: $(sed '/^$/,$d' "$work/health")"
stop 1 KILL
say "with machine 1 off: $(send 1 1000 --deadline 15s | cut -c1-60)"
((machines == 3)) || sed '/^$/,$d' "$work/health" | grep -q machine
