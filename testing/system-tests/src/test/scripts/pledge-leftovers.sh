#!/usr/bin/env bash
# Ways in which a pledge still loses acknowledged messages. Three nodes, default settings.
#
#   pledge-leftovers.sh CHECKOUT CASE [control]
#
# In each, node 3 is first cut off for 6 s, so that 1 and 2 pledge against it.
#   suspended  Node 2's machine is suspended, so its monotonic clock stands still, and it is replaced by an
#              empty disk. It wakes beside an old copy of node 1. In the control its clock runs on.
#   holder     Node 2 is cut off, and starts on another machine, with its address and a snapshot of its disk.
#              Node 1 comes back on an old copy beside the old node 2.
#   moved      Node 2 is cut off, and starts from a snapshot at another address, while node 1 restarts on an
#              old copy, which has no bond. Node 1 then starts on that copy again, beside the old node 2.
#   pledger    Node 1 is cut off along with node 3, and starts beside node 2, with its address and a snapshot.
#              The original is vouched for, as health advises. No disk is lost.
#   both       Nodes 1 and 2 are cut off from each other, and each side starts the other's from a snapshot.
#              No disk is lost, and nobody vouches.
# The control of the others leaves out the 6 s.
#
# Ends with 0 if every acknowledged message is delivered, 1 if not, and 2 if the set-up failed.
# It needs root, iproute2, python3 and a C compiler, and runs in namespaces of its own.
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "${BASH_SOURCE[0]}")/signals.bash"
set -uo pipefail
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --net --pid --mount-proc --kill-child bash "$0" "$@"
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:?give the case} control=${3:-}
work=$(mktemp -d)
declare -A pid address id
trap '{ kill -9 "${pid[@]}"; wait; } 2>/dev/null; [[ ${KEEP:-} ]] || rm -rf "$work"' EXIT

give_up() { echo "set-up failed: $1" && exit 2; }
plug() { if [[ $2 == nowhere ]]; then ip link set "v$1" nomaster; else ip link set "v$1" master "$2"; fi; }
boot() { # a host, with no sockets left from before; its switch; and whose address it has
  local n=${3:-$1}
  address[$1]=10.0.0.$n
  ip link del "v$1" 2>/dev/null && ip netns del "h$1"
  ip netns add "h$1" && ip link add "v$1" up type veth peer name eth0 address "02:00:00:00:00:0$n" netns "h$1" &&
    ip -n "h$1" address add "10.0.0.$n/24" dev eth0 && ip -n "h$1" link set eth0 up &&
    ip -n "h$1" link set lo up && plug "$1" "$2" || give_up "no network"
}
ask() { # on a host, of its node
  JAVA_OPTS="-Xmx512m -XX:-UsePerfData" filed nsenter --net="/run/netns/h$1" "$braid" "${@:2}" --seeds "${address[$1]}:7400"
}
start() { # host, ID, more flags
  JAVA_OPTS=-XX:-UsePerfData nsenter --net="/run/netns/h$1" "$braid" server --id "$2" --listen "${address[$1]}:7400" \
    --http off --insecure=true --machine "m$1" --seeds 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400 \
    --data "$work/$1" "${@:3}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$! id[$1]=$2
}
crash() { { kill -9 "${pid[$1]}" && wait "${pid[$1]}"; } 2>/dev/null; unset "pid[$1]"; }
snapshot() { kill -STOP "${pid[$1]}" && cp -a "$work/$1" "$work/$2" && kill -CONT "${pid[$1]}"; }
await_health() {
  for _ in $(seq "${1:-60}"); do ask 3 cluster health --timeout 2s >"$work/health" 2>&1 && return || sleep 1; done
  return 1
}
acknowledged=0
send() { # host, prefix; counts how many of 120 were acknowledged
  saved=$(for i in {1..120}; do echo "{\"key\": \"merchant-$i\", \"value\": \"$2-$i\"}"; done |
    ask "$1" produce orders --json --deadline 15s 2>>"$work/errors" | { grep -oP '"saved":\K\d+' || echo 0; })
  acknowledged=$((acknowledged + saved))
  echo "at $SECONDS s, $2: $saved of 120 acknowledged"
}
roll_back_aside() {
  crash 1
  rm -rf "${work:?}/1" && mv "$work/copy" "$work/1"
  boot 1 aside && start 1 1
}

"$braid" --help >/dev/null || give_up "no build"
mount -t tmpfs none /run || give_up "no namespaces"
for switch in main aside; do ip link add name $switch up type bridge; done
for host in 1 2 3; do boot $host main; done
for node in 1 3; do start $node $node --format 3; done
if [[ $case == suspended ]]; then
  cc -shared -fPIC -o "$work/clock.so" "$(dirname "$0")/stopped-clock.c" || give_up "no compiler"
  head -c 8 /dev/zero >"$work/lag"
  LAG=$work/lag LD_PRELOAD=$work/clock.so start 2 2 --format 3
else
  start 2 2 --format 3
fi
await_health || give_up "no cluster"
ask 3 topic create orders --lanes 6 --splitting off >/dev/null || give_up "no topic"
send 3 early && ((saved == 120)) || give_up "no early messages"
sleep 2 && snapshot 1 copy && sleep 2
[[ $control && $case != suspended ]] || { plug 3 nowhere && sleep 6; }

case $case in
  suspended)
    kill -STOP "${pid[2]}" && plug 2 aside && sleep 0.1 && since=$(date +%s%N)
    plug 3 main && boot 4 main && start 4 2 && sleep 5
    await_health || give_up "node 2 was not replaced: $(cat "$work/health")"
    send 3 late && ((saved == 120)) || give_up "no late messages"
    await_health || give_up "not healthy after the replacement"
    roll_back_aside
    [[ $control ]] || python3 -c "import struct; open('$work/lag', 'r+b').write(struct.pack('q', $(date +%s%N) - $since))"
    kill -CONT "${pid[2]}" && sleep 10
    send 1 aside
    ((saved == 0)) || echo "a new group there gets $(ask 1 consume orders --group there --idle 4s | grep -c ^late) of the late ones"
    crash 2 && plug 1 main
    ;;
  holder)
    plug 2 aside && snapshot 2 4 && plug 3 main && boot 4 main 2 && start 4 2 && sleep 3
    send 3 late && ((saved == 120)) || give_up "no late messages"
    roll_back_aside && sleep 10
    send 1 aside
    ((saved == 0)) || echo "a new group there gets $(ask 1 consume orders --group there --idle 4s | grep -c ^late) of the late ones"
    crash 2 && plug 1 main
    ;;
  moved)
    plug 2 aside && snapshot 2 4 && crash 1 && plug 3 main
    rm -rf "${work:?}/1" && cp -a "$work/copy" "$work/1"
    boot 1 main && start 1 1 && boot 4 main && start 4 2 && sleep 3
    send 3 late && ((saved == 120)) || give_up "no late messages"
    roll_back_aside && sleep 10
    send 1 aside
    ((saved == 0)) || echo "a new group there gets $(ask 1 consume orders --group there --idle 4s | grep -c ^late) of the late ones"
    crash 2 && plug 1 main
    ;;
  pledger)
    plug 1 aside && plug 3 aside && snapshot 1 4 && boot 4 main 1 && start 4 1 && sleep 10
    send 2 copy
    ask 3 cluster health --timeout 3s
    ask 3 node vouch 10.0.0.1:7400 --reason "its own disk, and it never stopped"
    sleep 35
    send 3 original
    crash 4 && plug 1 main && plug 3 main
    ;;
  both)
    plug 3 nowhere && plug 2 aside && snapshot 1 4 && snapshot 2 5
    boot 4 aside 1 && start 4 1 && boot 5 main 2 && start 5 2 && sleep 10
    send 1 main
    send 2 aside
    crash 1 && crash 2 && plug 4 main && plug 3 main
    ;;
esac

sleep 8
for host in "${!pid[@]}"; do # as a supervisor would
  grep 'stopping at once' "$work/$host.log" && crash "$host" && start "$host" "${id[$host]}"
done
await_health 15 && health=healthy || health="not healthy: $(head -3 "$work/health")"
ask 3 consume orders --group ledger --idle 6s | sort -u >"$work/read"
delivered=$(wc -l <"$work/read")
echo "$case $control: acknowledged $acknowledged, delivered $delivered ($(cut -d- -f1 "$work/read" | uniq -c | xargs)); the cluster is $health"
((delivered >= acknowledged))
