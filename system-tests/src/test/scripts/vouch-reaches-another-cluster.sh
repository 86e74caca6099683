#!/usr/bin/env bash
# 'node vouch 1' vouches for node 1 of another cluster, which has taken the address of this cluster's.
#
#   vouch-reaches-another-cluster.sh CHECKOUT [control]
#
# In the control the stranger is node 7. Ends with 1 if the stranger takes the vouch, 0 if not, and 2 if
# it could not tell. It uses 3 ports after PORT (24400).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-24400}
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

found 3
stop 1 KILL
[[ $case == control ]] && id=7 || id=1
"$braid" server --id $id --format 1 --listen "127.0.0.1:$((port + 1))" --http off --data "$work/other" \
  >"$work/other.log" 2>&1 &
pid[1]=$!
seeds=127.0.0.1:$((port + 1)) healthy || give_up "no other cluster"
seeds=127.0.0.1:$((port + 2))
ask node vouch 1 --reason "its disk is not a copy"
tail -n 1 "$work/client.log"
! grep "vouched for" "$work/other.log"
