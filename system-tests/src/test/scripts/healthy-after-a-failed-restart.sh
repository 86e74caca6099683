#!/usr/bin/env bash
# A rolling restart as docs/operations.md says: restart one node, wait until 'cluster health --node ID'
# ends with 0, go on. The new settings have a typing mistake, so each node ends with 2 as it starts.
#
# Some 30 s later the node is replaced and unlisted, and the script must not go on to the next.
#
#   healthy-after-a-failed-restart.sh CHECKOUT [control]
#
# The control's settings are right. Ends with 1 if health lets the script pass a dead node, 0 if not,
# and 2 if it could not tell. It uses 5 ports after PORT (22210).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-22210}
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
healthy() { for _ in $(seq "${1:-40}"); do ask cluster health "${@:2}" >"$work/health" && return || sleep 1; done; false; }
found() {
  "$braid" --version >/dev/null || exit 2
  for n in $(seq "$1"); do start "$n" --format "$1"; done
  ask topic create payments --lanes 10 --timeout 60s >/dev/null && healthy || give_up "no cluster"
}
send() { seq "$1" "$2" | awk '{ print "{\"key\":\"k" $1 "\",\"value\":\"" $1 "\"}" }' | ask produce payments --json "${@:3}"; }

found 5
send 1 5000 >/dev/null || give_up "nothing was saved"
[[ $case == control ]] && setting=--io-threads || setting=--io-thread
passed=0
for n in 5 4; do
  stop $n
  start $n $setting 2
  healthy 60 --node $n || { say "health stops the script at node $n"; [[ $case != control ]] || exit 2; break; }
  if kill -0 "${pid[n]}" 2>/dev/null; then state=runs; else state="is dead" passed=1; fi
  say "node $n $state. Health ends with 0, lists $(grep -c '127\.0' "$work/health") nodes, and says: $(sed '/^$/,$d' "$work/health")"
done
((!passed))
