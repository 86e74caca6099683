#!/usr/bin/env bash
# After a power cut node 3 stays down, and nodes 1 and 2 come back with each other's addresses (DHCP, or
# pods). The operator knows that node 1's disk was never restored, and runs 'braid node vouch 1'.
#
#   vouch-reaches-another-node.sh CHECKOUT [control]
#
# In the control they keep their addresses. Ends with 1 if node 2 takes the vouch, 0 if not, and 2 if it
# could not tell. It uses 3 ports after PORT (22260).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-22260}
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
send 1 1000 >/dev/null || give_up "nothing was saved"
sleep 3
for n in 1 2 3; do stop $n KILL; done
if [[ $case == control ]]; then start 1; start 2; else at=2 start 1; at=1 start 2; fi
for _ in {1..30}; do ask cluster health >"$work/health"; grep -q "node 2's.*waiting" "$work/health" && grep -q "node 1's.*waiting" "$work/health" && break; done
grep -q waiting "$work/health" || give_up "nobody waits"
said=$(ask node vouch 1 --reason 'node 1 was never restored')
say "status $?: $said"
grep -h 'AUDIT: an operator vouched' "$work"/[12].log
! grep -q 'AUDIT: an operator vouched' "$work/2.log"
