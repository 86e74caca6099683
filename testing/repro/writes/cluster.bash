# shellcheck disable=SC2034 # The scripts use its variables.
# What the scripts share: a network namespace, a temporary folder, and nodes on loopback.
set -u
source "$(dirname "${BASH_SOURCE[0]}")/../rigging/enter.bash"
enter "${1:-}" "$@"
case=${2:-trigger} pid=()
seeds=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
export JAVA_OPTS="-Xmx600m -Dio.netty.machineId=02:00:00:00:00:01"
trap 'exec 2>/dev/null; kill -9 "${pid[@]}"; wait; rm -rf "$work"' EXIT

say() { printf '%4d s  %s\n' $SECONDS "$*"; }
give_up() { say "cannot tell: $1" && exit 2; }
ask() { timeout 100 "$braid" "$@" --seeds "$seeds" 2>>client.log; }
start() { # ID, more flags
  "$braid" server --id "$1" --listen "${host:-127.0.0.1}:$((7400 + $1))" --http off --machine "m$1" \
    --seeds "$seeds" --data "$work/$1" "${@:2}" >>"$1.log" 2>&1 &
  pid[$1]=$!
}
healthy() { for _ in $(seq 40); do ask cluster health >health && return || sleep 1; done; false; }
found() { # NODES, LANES, more flags for the nodes
  for n in $(seq "$1"); do start "$n" --format "$1" "${@:3}"; done
  ask topic create payments --lanes "$2" ${topic_flags:-} --timeout 60s >/dev/null && healthy || give_up "no cluster"
}

# Gives clients a machine of their own, with the device 'uplink'. 'client' runs a command there.
client() { nsenter --net="/proc/${pid[99]}/ns/net" "$@"; }
link() {
  unshare --net sleep 300 &
  pid[99]=$! && sleep 0.5
  ip link add cluster type veth peer name uplink netns "${pid[99]}" && ip address add 10.0.0.1/24 dev cluster &&
    ip link set cluster up && client ip address add 10.0.0.2/24 dev uplink &&
    client ip link set uplink up || give_up "no link"
  host=10.0.0.1 seeds=10.0.0.1:7401,10.0.0.1:7402,10.0.0.1:7403
}
carried() {
  echo "the link carried $(awk '/cluster:/ { print int($2 / 1e6) }' /proc/net/dev) MB," \
    "on $(client awk '/^Tcp: [0-9]/ { print $6 }' /proc/self/net/snmp) connections"
}
