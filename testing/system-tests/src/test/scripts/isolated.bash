# shellcheck shell=bash
# Sources cluster.bash in network and mount namespaces of the script's own, which takes root.
if [[ -z ${INSIDE:-} ]]; then
  unshare --net --mount true || exit 2
  INSIDE=1 exec unshare --net --mount bash "$0" "$@"
fi
ip link set lo up || exit 2
unset PORT
first_port=7400
source "$(dirname "$0")/cluster.bash"
scripts=$(dirname "$(readlink -f "$0")")
cd "$work" && touch hosts || exit 2

# Names are looked up in the file 'hosts'. Netty would warn that there is no network card.
export scripts JAVA_OPTS="-Xmx600m -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file=$work/hosts -Dio.netty.machineId=02:00:00:00:00:01"

broken() { say "BROKEN: $1" && tail -n 5 ./*.log | cut -c -400 && exit 1; }
within() { # SECONDS COMMAND...
  local end=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do ((SECONDS < end)) && sleep 0.2 || return 1; done
}
start_at() { # ID, address, more flags
  "$braid" server --id "$1" --listen "$2" --http off --machine "m$1" --seeds "$seeds" --data "$1" "${@:3}" >>"$1.log" 2>&1 &
  pid[$1]=$!
}
