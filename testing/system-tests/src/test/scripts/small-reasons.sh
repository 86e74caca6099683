#!/usr/bin/env bash
# Things about a node's machine that must not stop it. Each function below is a case.
#
#   small-reasons.sh CHECKOUT CASE
source "$(dirname "$0")/isolated.bash"

shim() { gcc -shared -fPIC "-D$1" -o shim.so "$scripts/other-systems.c" || give_up "no compiler"; }
lines() { yes "$(printf "%0$2d" 0)" | head -n "$1"; } # COUNT BYTES

# Whatever reads the nodes' standard error stalls with its pipe full. Then a lane splits.
blocked_log() {
  for n in 1 2 3; do
    mkfifo $n.log
    cat $n.log >$n.read &
    pid[n + 10]=$!
    start $n --format 3
  done
  { ask topic create hot --lanes 3 --splitting off --timeout 90s && ask topic create payments && healthy; } || give_up "no cluster"
  local lane
  lane=$(ask lane tree hot | grep -oE '\b[0-9]{5}\b' | head -n 1)
  kill -STOP "${pid[@]:11}"
  for n in 1 2 3; do dd if=/dev/zero of=$n.log bs=1 count=70000 oflag=nonblock 2>/dev/null; done
  rm ./[123].log
  ask lane split "$lane" --timeout 20s || broken "the lane does not split"
  send 1 50 --deadline 15s || broken "another topic takes no messages"
  kill "${pid[1]}"
  within 40 test ! -e "/proc/${pid[1]}/fd/2" || broken "a node does not stop"
}

# Each node may write 96 MiB, but is told of the whole volume. One topic fills that, and is deleted.
quota() {
  shim QUOTA
  for n in 1 2 3; do
    { mkdir $n && mount -t tmpfs -o size=96m disk $n; } || give_up "no mount"
    LD_PRELOAD=$work/shim.so start $n --format 3 --segment-bytes 2MiB --disk-reserve-bytes 16MiB --compress-after-millis 3600000
  done
  for topic in big small; do ask topic create $topic --timeout 90s || give_up "no topic"; done
  echo early | ask produce small --key k || give_up "no send"
  lines 12000 10000 | awk '{ print "{\"key\":\"k" NR "\",\"value\":\"" $0 "\"}" }' |
    ask produce big --json --deadline 8s >/dev/null && give_up "the disks did not fill"
  [[ $(ask consume small --group g --count 1 --idle 10s) == early ]] || broken "a saved message is not delivered"
  ask topic delete big --force || broken "the topic that fills the disks cannot be deleted"
  echo late | ask produce small --key k --deadline 90s --timeout 90s || broken "no send succeeds"
}

# 1,200 MB of messages go to an XFS volume with 2,000 MiB free.
xfs() {
  { truncate -s 3G image && mkfs.xfs -q image && mkdir 1 && mount -o loop image 1; } || give_up "no XFS"
  fallocate -l $(($(df -m --output=avail 1 | tail -n 1) - 2000))M 1/.other
  seeds=127.0.0.1:7401
  start 1 --format 1
  ask topic create payments --splitting off --timeout 90s || give_up "no topic"
  lines 120000 10000 | ask produce payments --key k --deadline 30s >sent || broken "writes were refused: $(head -c 250 sent)"
}

# A node runs out of descriptors for a few seconds, and is told so in musl's words.
musl() {
  shim MUSL
  seeds=127.0.0.1:7401
  LD_PRELOAD=$work/shim.so start 1 --format 1 --segment-bytes 1MiB
  ask topic create payments --timeout 90s || give_up "no topic"
  { echo first && within 90 test -e short && lines 5000 1000; } | ask produce payments --key k --deadline 20s &
  pid[11]=$!
  ask consume payments --group g --count 1 >/dev/null || give_up "no first send"
  prlimit --pid "${pid[1]}" --nofile=20: && touch short
  within 15 grep -q 'use .*No file descriptors\|stopping at once' 1.log || give_up "it needed no new file"
  sleep 4
  prlimit --pid "${pid[1]}" --nofile=4096: || broken "the node stopped"
  wait "${pid[11]}" || broken "sends failed"
}

# A node may start no more threads, as at a container's limit. Root has no such limit, so it runs
# as a user of its own, who may use root's files.
no_threads() {
  local user=(setpriv --reuid $((100000 + $$)) --securebits +no_setuid_fixup --inh-caps +dac_override --ambient-caps +dac_override)
  "${user[@]}" "$braid" server --format 1 --data 1 >1.log 2>&1 &
  pid[1]=$!
  { within 90 grep -q 'is ready' 1.log && within 90 grep -q 'console and metrics' 1.log; } || give_up "no node"
  seeds=127.0.0.1:7400
  ask topic create payments --timeout 90s || give_up "no topic"
  "${user[@]}" prlimit --pid "${pid[1]}" --nproc=1: || give_up "no limit"
  for path in metrics metrics health; do
    curl -fsS --noproxy '*' -m 30 -o answer "http://127.0.0.1:8400/$path" || broken "/$path is not answered"
  done
}

# Nodes may have 1,024 open files, and a crowd wants more. See Crowd.java.
crowd() {
  for n in 1 2 3; do
    (ulimit -n 1024 && start $n --format 3 --segment-bytes 4MiB && echo "${pid[n]}" >pid)
    pid[n]=$(<pid)
  done
  { ask topic create crowded --lanes 12 --timeout 90s && ask topic create steady --lanes 8 && healthy; } || give_up "no cluster"
  "$braid" java "$scripts/Crowd.java" "$seeds" "$1" 2>crowd.log || broken "another topic's writes suffered"
  ! grep 'Too many open files' ./?.log || broken "a node ran out of files"
  healthy || broken "the cluster has not recovered"
}
producers() { crowd producers; }
silent_sockets() { crowd sockets; }

"$case"
