#!/usr/bin/env bash
# A whole cluster is restored as the runbook says, from snapshots that are a few seconds apart.
#
#   uneven-backup.sh CHECKOUT [topic|split|control]
#
# Five nodes, default settings. Nodes 1 to 3 are snapshotted, and some seconds later nodes 4 and 5. No
# node restarts in between. Meanwhile a topic is created (topic), or lanes split (split). The control
# does both, and then snapshots all five at once. No client runs during the restore.
# A restored cluster may refuse to start. One that calls itself healthy must keep its promises for
# what is sent afterwards.
#
# Ends with 0 if it does, 1 if not, and 2 if the set-up failed. It uses 5 ports from PORT (21300).
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "${BASH_SOURCE[0]}")/signals.bash"
set -uo pipefail
braid=$(readlink -f "${1:?give the checkout}")/braid mode=${2:-topic} port=${PORT:-21300}
work=$(mktemp -d)
seeds=127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)),127.0.0.1:$((port + 3))
declare -A pid
trap '{ kill -9 "${pid[@]}"; wait; } 2>/dev/null; [[ ${KEEP:-} ]] || rm -rf "$work"' EXIT

give_up() { echo "set-up failed: $1" && exit 2; }
broken() { echo "$mode: $1" && status=1; }
ask() { JAVA_OPTS=-Xmx512m filed "$braid" "$@" --seeds "$seeds"; }
start() {
  "$braid" server --id "$1" --listen "127.0.0.1:$((port + $1))" --http off --machine "m$1" \
    --seeds "$seeds" --data "$work/$1" "${@:2}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
await_health() {
  for _ in {1..30}; do ask cluster health --timeout 2s >"$work/health" 2>&1 && return || sleep 1; done
  return 1
}
send() { # topic, prefix; prints how many of 120 were acknowledged
  for i in {1..120}; do echo "{\"key\": \"merchant-$i\", \"value\": \"$2-$i\"}"; done |
    ask produce "$1" --json --deadline 10s 2>>"$work/errors" | grep -oP '"saved":\K\d+' || true
}
count() { ask consume "$1" --group ledger --idle 4s 2>>"$work/errors" | sort -u | grep -c "^$2"; }
snapshot() { # as a volume's snapshot is: atomic, and of a running node
  for node; do kill -STOP "${pid[$node]}"; done
  for node; do cp -a "$work/$node" "$work/copy$node"; done
  for node; do kill -CONT "${pid[$node]}"; done
}

"$braid" --help >/dev/null || give_up "no build"
for node in {1..5}; do start "$node" --format 5; done
await_health || give_up "no cluster"
ask topic create payments --lanes 10 >/dev/null || give_up "no topic"
[[ $(send payments early) == 120 && $(count payments early) == 120 ]] || give_up "no messages"
sleep 2
[[ $mode == control ]] || snapshot 1 2 3
[[ $mode == split ]] || ask topic create refunds --lanes 10 >/dev/null || give_up "no second topic"
if [[ $mode != topic ]]; then
  for lane in 10001 30002 50003 70004 90005; do
    ask lane split $lane --ways 4 >/dev/null || give_up "no split"
  done
fi
sleep 2
if [[ $mode == control ]]; then snapshot 1 2 3 4 5; else snapshot 4 5; fi

{ kill -9 "${pid[@]}" && wait "${pid[@]}"; } 2>/dev/null
for node in {1..5}; do
  rm -rf "${work:?}/$node" && mv "$work/copy$node" "$work/$node" && start "$node"
done
await_health || {
  [[ $mode == control ]] && give_up "the control did not come back"
  grep -h 'is older than the rest of the cluster' "$work"/?.log && exit 0
  echo "$mode: the restored cluster is not healthy, and no node says why" && exit 1
}

status=0
saved=$(send payments late)
[[ $saved == 120 ]] || broken "healthy, but payments saved ${saved:-0} of 120: $(ask cluster health | head -1)"
if [[ $mode != split ]]; then
  saved=$(send refunds late) delivered=$(count refunds late)
  ((delivered >= ${saved:-0})) ||
    broken "refunds acknowledged $saved, and delivered $delivered: $(tail -1 "$work/errors")"
  ask topic create payouts --lanes 10 >/dev/null 2>>"$work/errors"
  saved=$(send payouts new) delivered=$(count payouts '')
  [[ $saved == 120 && $delivered == 120 ]] ||
    broken "a new topic saved ${saved:-0} of 120, and delivered $delivered"
fi
for node in {1..5}; do
  grep -q 'stopping at once' "$work/$node.log" && broken "node $node: $(grep -h 'stopping at once' "$work/$node.log")"
done
((status)) || echo "$mode: all held"
exit $status
