#!/usr/bin/env bash
# A script replaces each machine in turn, by "Replace a disk": the old id, an empty folder, no --format; then it
# waits until 'braid cluster health --seeds ALL-THREE' ends with 0. The new machines' settings lack 'seeds'.
#
#   seedless-node-passes-health.sh CHECKOUT [control|first]
#
# The control gives the seeds. 'first' begins with node 1, and gives health only that seed.
# Ends with 1 if messages are lost, 0 if not, and 2 if it could not tell.
# It uses 3 ports after PORT (22270).
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-22270}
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
send 1 5000 >/dev/null || give_up "nothing was saved"
[[ $case == control ]] && given=(--seeds "$seeds") || given=()
[[ $case == first ]] && order=(1 2 3) || order=(3 2 1)
all=$seeds
[[ $case != first ]] || seeds=${all%%,*}
for n in "${order[@]}"; do
  stop $n; rm -rf "${work:?}/$n"
  "$braid" server --id $n --listen "127.0.0.1:$((port + n))" --http off --machine "new$n" --data "$work/$n" \
    "${given[@]}" >>"$work/$n.log" 2>&1 &
  pid[n]=$!
  sleep 5 # Clear of healthy-with-an-empty-disk.
  healthy 25 || { say "health stops the script at node $n"; stop $n; break; }
  say "machine $n is replaced, and health ends with 0: $(sed '/^$/,$d' "$work/health" | tr '\n' ' ')"
done
seeds=$all
read=$(ask consume payments --group check --idle 5s | sort -u | wc -l)
say "a new group reads $read of 5000 messages"
((read == 5000))
