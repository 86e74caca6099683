# What the scripts share: nodes on loopback, and commands to them. Set first_port, and source this
# with the script's arguments, which are the checkout and the case.
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "${BASH_SOURCE[0]}")/signals.bash"
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:-trigger} port=${PORT:-$first_port}
work=$(mktemp -d) pid=()
seeds=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
trap 'exec 2>/dev/null; kill -9 "${pid[@]}"; wait; rm -rf "$work"' EXIT

say() { printf '%4d s  %s\n' $SECONDS "$*"; }
give_up() { say "cannot tell: $1" && exit 2; }
ask() { filed timeout 150 "$braid" "$@" --seeds "$seeds" 2>>"$work/client.log"; }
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
