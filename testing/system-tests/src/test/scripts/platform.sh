#!/usr/bin/env bash
# What a node stands on: a file system whose sync fails, a slow network, a container, native code,
# Prometheus, and an application's older Java.
# Usage: platform.sh RELEASE failed_sync|cross_zone|container|no_native_code|metrics|java17. Takes root.
checkout=$(readlink -f "$(dirname "$0")/../../../../..")
source "$(dirname "$0")/isolated.bash"
seeds=127.0.0.1:7401
trap 'exec 2>/dev/null; kill -9 "${pid[@]}"; wait; cd /; umount -l "$work"/{1,2,3,pool,tmp}; rm -rf "$work"' EXIT
ready() { within 120 grep -q 'is ready' "$1.log" || give_up "node $1 is not ready"; }
serve() { # ID, more flags. It has an HTTP port.
  "$braid" server --id "$1" --machine "m$1" --seeds "$seeds" --data "$1" "${@:2}" >"$1.log" 2>&1 &
  pid[$1]=$!
}
secure() {
  "$braid" credentials --dir keys --node 1=127.0.0.1 >/dev/null
  start 1 --format 1 --credentials keys/node-1 --access keys/access.rules && ready 1
}

# A thin volume runs out beneath XFS, so a sync fails, and the node must stop. It restarts on the
# same page cache, and after a remount must still have all that it acknowledged.
failed_sync() {
  mkdir pool 1 && mount -t tmpfs -o size=1500m none pool && truncate -s 2G pool/image && mkfs.xfs -q pool/image &&
    fallocate -o 1G -l 80M pool/image && fallocate -l 40M pool/image && mount -o loop pool/image 1 || give_up "no XFS"
  start 1 --format 1 && ready 1 && ask topic create t --lanes 1 --splitting off
  mount -o remount,size=$(($(df -m --output=used pool | tail -1) + 5))m pool
  seq 6000 | sed "s/$/ $(printf '%010000d' 0)/" | ask produce t --key k --sub-key s --deadline 5s >first
  within 30 grep -q 'stopping at once' 1.log || give_up "no sync failed"
  wait "${pid[1]}"
  saved=$(grep -oP 'Saved \K[0-9,]+' first | tr -d ,)
  mount -o remount,size=1500m pool && rm 1.log && start 1 && ready 1
  seq 100 | sed 's/^/late/' | ask produce t --key k --sub-key s || broken "it takes no writes after its restart"
  stop 1 KILL
  umount 1 && mount -o loop pool/image 1 && rm 1.log && start 1 && ready 1
  ask consume t --group g --idle 10s | cut -d' ' -f1 >got
  [[ $(head -"$saved" got) == "$(seq "$saved")" && $(grep -c late got) == 100 ]] || broken "messages were lost"
}

# Every connection passes a proxy that delays each way by 1 ms.
cross_zone() {
  cc -O2 -o delay "$scripts/delay.c" || give_up "no proxy"
  seeds=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
  for n in 1 2 3; do
    mkdir $n && mount -t tmpfs none $n
    ./delay 740$n 750$n 1000 &
    pid[10 + n]=$!
    serve $n --listen 127.0.0.1:750$n --advertised 127.0.0.1:740$n --zone z$n --format 3
  done
  healthy && ask topic create t && sleep 8 || give_up "no cluster"
  elections() { curl -s --noproxy '*' 'localhost:850[1-3]/metrics' | awk '/^braid_elections_total/ {n += $2} END {print n}'; }
  before=$(elections)
  "$braid" java "$scripts/InOrder.java" $seeds t 1000 50 256 || broken "messages were lost or out of order"
  [[ $(elections) == "$before" ]] || broken "leaders changed"
}

# It may use four cores of a host on which there is a runnable thread for each. It must not wait for a core.
container() {
  start 1 --format 1 && ready 1 && stop 1 && rm 1.log
  echo "9.00 9.00 9.00 $(getconf _NPROCESSORS_ONLN)/900 1234" >load && mount --bind load /proc/loadavg || give_up "no mount"
  JAVA_OPTS+=" -XX:ActiveProcessorCount=4" start 1
  within 300 grep -q 'warmed up' 1.log || give_up "no warm-up"
  (($(grep -oP 'it waited \K[0-9]+' 1.log) < 10000)) || broken "it waited for a core"
}

no_native_code() {
  mkdir tmp && mount -t tmpfs -o noexec none tmp || give_up "no mount"
  JAVA_OPTS+=" -Djava.io.tmpdir=$work/tmp" secure
  grep -q 'WARN.*epoll.*noexec' 1.log && grep -q 'WARN.*BoringSSL' 1.log || broken "it is slower, and does not say so"
  compgen -G "${braid%/*}/lib/*epoll*aarch_64*" || broken "there is no epoll library for arm64"
}

# With a hot key that needs escaping.
metrics() {
  serve 1 --listen $seeds --format 1 && ready 1 && ask topic create t
  yes | "$braid" produce t --key $'a"b\\c\nd' --seeds $seeds &
  pid[10]=$!
  scrape() { curl -s --noproxy '*' --compressed localhost:8401/metrics >scraped && grep '^braid_key_offered' scraped; }
  within 120 scrape || give_up "no hot key"
  promtool check metrics <scraped || broken "promtool refuses the metrics"
  grep '^process_cpu_seconds_total' scraped && grep '^netty_.*memory' scraped || broken "the CPU or Netty's buffers are in no metric"
}

# The shaded client over TLS: by BoringSSL; by the JDK, with frequent changes of key; and on NIO.
java17() {
  local java jars flags version netty=-Ddev.braid.shaded.io.netty n=0
  java=$(compgen -G '/usr/lib/jvm/*-17-*/bin/java' | head -1) && [[ $java ]] || give_up "no Java 17"
  version=$("$braid" --version | cut -d' ' -f2)
  jars=$(printf '%s:' "$checkout"/modules/client-shaded/target/{older-netty/*,"braid-client-shaded-$version.jar"} "${braid%/*}"/lib/slf4j-api*)
  secure
  echo 'jdk.tls.keyLimits=AES/GCM/NoPadding KeyUpdate 2^15, ChaCha20-Poly1305 KeyUpdate 2^15' >often
  for flags in "" "$netty.handler.ssl.noOpenSsl=true -Djava.security.properties=often" "$netty.handler.ssl.noOpenSsl=true $netty.transport.noNative=true"; do
    ask topic create t$((++n)) --credentials keys/admin >/dev/null
    JDK_JAVA_OPTIONS=$flags "$java" -cp "$jars" "$scripts/InOrder.java" $seeds t$n 2000 6 1000 keys/admin || broken "it fails with '$flags'"
  done
}

"$case"
say "the promise held"
