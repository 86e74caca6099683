#!/usr/bin/env bash
# A node that has been replaced, and is left running, still holds a pledge. It clears an old copy.
#
#   replaced-holder.sh CHECKOUT [trigger|control|vouch|vouch-control]
#
# Three nodes, default settings. Node 3 is cut off for 6 s, so 1 and 2 pledge against it. Then node 2
# is cut off instead, and is replaced by an empty disk as the runbook says. The cluster is healthy,
# and all three replicas have every message. Node 1 then comes back on an old copy of its disk, on
# the old node 2's side of the cut. That is one lost disk: the new node 2 and node 3 are intact, and
# run throughout. The control leaves out the 6 s in which node 3 is cut off, so nobody pledges.
# With vouch, node 2 is not replaced: node 1 restarts on its own disk, and is truly vouched for.
#
# Ends with 0 if every acknowledged message is delivered, 1 if not, and 2 if the set-up failed.
# It needs root and iproute2, and runs in namespaces of its own.
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "${BASH_SOURCE[0]}")/signals.bash"
set -uo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net --pid --mount-proc --kill-child bash "$0" "$@"
braid=$(readlink -f "${1:?give the checkout}")/braid mode=${2:-trigger}
work=$(mktemp -d)
declare -A pid
trap '{ kill -9 "${pid[@]}"; wait; } 2>/dev/null; [[ ${KEEP:-} ]] || rm -rf "$work"' EXIT

give_up() { echo "set-up failed: $1" && exit 2; }
plug() { ip link set "v$1" master "$2"; }
boot() { # a host, with no sockets left from before; and its switch
  ip link del "v$1" 2>/dev/null && ip netns del "h$1"
  ip netns add "h$1" && ip link add "v$1" up type veth peer name eth0 address "02:00:00:00:00:0$1" netns "h$1" &&
    ip -n "h$1" address add "10.0.0.$1/24" dev eth0 && ip -n "h$1" link set eth0 up &&
    ip -n "h$1" link set lo up && plug "$1" "$2" || give_up "no network"
}
ask() { # on a host, of its node
  JAVA_OPTS="-Xmx512m -XX:-UsePerfData" filed nsenter --net="/run/netns/h$1" "$braid" "${@:2}" --seeds "10.0.0.$1:7400"
}
start() { # host, ID, more flags
  JAVA_OPTS=-XX:-UsePerfData nsenter --net="/run/netns/h$1" "$braid" server --id "$2" --listen "10.0.0.$1:7400" \
    --http off --insecure=true --machine "m$1" --seeds 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 \
    --data "$work/$1" "${@:3}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
crash() { { kill -9 "${pid[$1]}" && wait "${pid[$1]}"; } 2>/dev/null; unset "pid[$1]"; }
await_health() {
  for _ in $(seq "${1:-20}"); do ask 3 cluster health --timeout 2s >"$work/health" 2>&1 && return || sleep 1; done
  return 1
}
send() { # host, prefix; prints how many of 120 were acknowledged
  for i in {1..120}; do echo "{\"key\": \"merchant-$i\", \"value\": \"$2-$i\"}"; done |
    ask "$1" produce orders --json --deadline 10s 2>>"$work/errors" | { grep -oP '"saved":\K\d+' || echo 0; }
}

"$braid" --help >/dev/null || give_up "no build"
mount -t tmpfs none /run || give_up "no namespaces"
for switch in main aside nowhere; do ip link add name $switch up type bridge; done
for host in 1 2 3 4; do boot $host main; done
for node in 1 2 3; do start $node $node --format 3; done
await_health || give_up "no cluster"
ask 3 topic create orders --lanes 6 --splitting off >/dev/null || give_up "no topic"
[[ $(send 3 early) == 120 ]] || give_up "no early messages"
sleep 2
kill -STOP "${pid[1]}" && cp -a "$work/1" "$work/copy" && kill -CONT "${pid[1]}"
sleep 2

[[ $mode == *control ]] || { plug 3 nowhere && sleep 6; }
plug 2 aside
plug 3 main
if [[ $mode == vouch* ]]; then
  crash 1 && boot 1 main && start 1 1 && sleep 8
  ask 3 cluster health --timeout 3s
  ask 3 node vouch 10.0.0.1:7400 --reason "its own disk" || give_up "no vouch"
  sleep 3
  [[ $(send 3 late) == 120 ]] || give_up "no late messages"
else
  start 4 2
  sleep 5
  await_health || give_up "node 2 was not replaced: $(cat "$work/health")"
  [[ $(send 3 late) == 120 ]] || give_up "no late messages"
  await_health || give_up "not healthy after the replacement"
fi

crash 1
rm -rf "${work:?}/1" && mv "$work/copy" "$work/1"
boot 1 aside
start 1 1
sleep 10
aside=$(send 1 aside) main=0
[[ $mode == vouch* ]] || main=$(send 3 main)
echo "$mode: acknowledged by the old copy and the old node 2: $aside; by the other two: $main"
((aside == 0)) || echo "a new group there gets $(ask 1 consume orders --group there --idle 4s | grep -c ^late) of the 120 late messages"

if [[ $mode == vouch* ]]; then plug 2 main; else crash 2; fi
plug 1 main
sleep 8
for host in "${!pid[@]}"; do # as a supervisor would
  grep 'stopping at once' "$work/$host.log" && crash $host && start $host $((host == 4 ? 2 : host))
done
await_health 5 && health=healthy || health="not healthy: $(head -3 "$work/health")"
ask 3 consume orders --group ledger --idle 6s | sort -u >"$work/read"
acknowledged=$((240 + aside + main)) delivered=$(wc -l <"$work/read")
echo "$mode: acknowledged $acknowledged, delivered $delivered ($(cut -d- -f1 "$work/read" | uniq -c | xargs)); the cluster is $health"
((delivered >= acknowledged))
