#!/usr/bin/env bash
# Host names and addresses as operators have them. Each function below is a case.
#
#   names.sh CHECKOUT CASE
source "$(dirname "$0")/isolated.bash"

found_at_addresses() { # Each node's flags may name it as %.
  seeds=127.0.0.11:7400,127.0.0.12:7400,127.0.0.13:7400
  for n in 1 2 3; do start_at $n 127.0.0.1$n:7400 --format 3 "${@//%/$n}"; done
  { ask topic create payments --timeout 90s && healthy && send 1 1; } || give_up "no cluster"
}

# One seed's name stands for all three nodes, as a headless Service does. The first is frozen, and then down.
several_addresses() {
  printf '127.0.0.1%s braid.test\n' 1 2 3 >hosts
  found_at_addresses
  seeds=braid.test:7400
  kill -STOP "${pid[1]}"
  send 2 2 --deadline 40s --timeout 40s || broken "a new producer keeps to the frozen node"
  stop 1 KILL
  send 3 3 --deadline 40s --timeout 40s || broken "a new producer keeps to the dead node"
}

# A node restarts at a new address under its old name, as a pod does.
moved() {
  names() { printf '127.0.0.%s n%s.test\n' 11 1 12 2 "$1" 3 14 4 >new && mv new hosts; }
  seeds=n1.test:7400,n2.test:7400,n3.test:7400
  names 13
  for n in 1 2 3 4; do start_at $n n$n.test:7400 --format 4; done
  { ask topic create payments --timeout 90s && healthy; } || give_up "no cluster"
  sleep 31 # As in any cluster that has run for a while, the next dial looks the name up.
  stop 3
  local began=$SECONDS
  sleep 1 && names 23 && start_at 3 n3.test:7400
  healthy 60 --node 3 || broken "the node does not return"
  ((SECONDS - began < 20)) || broken "its peers dialled its old address for $((SECONDS - began)) s"
  ! grep 'repair step' ./?.log || broken "its replicas were moved away"
}

# Nodes advertise names that only they can look up. A client reaches the seeds, and nothing else.
unreachable() {
  printf '127.0.0.1%s n%s.inside.test\n' 1 1 2 2 3 3 >hosts
  found_at_addresses --advertised n%.inside.test:7400
  JAVA_OPTS+=" -Djdk.net.hosts.file=/dev/null"
  "$braid" consume payments --group ledger --count 1 --seeds "$seeds" >consume.log 2>&1 &
  pid[11]=$!
  send 2 2 --deadline 15s >>client.log && give_up "the names were looked up"
  grep -q 'inside.test:7400.*unknown host' client.log || broken "the producer names no address and cause"
  within 55 grep -q 'inside.test:7400.*unknown host' consume.log || broken "the worker names no address and cause"
}

# With TLS: an IPv6 address, a name with a final dot, and a name that no certificate can have.
tls() {
  printf '127.0.0.12 n2.test n2.test.\n' >hosts
  seeds='[::1]:7400,n2.test.:7400,127.0.0.13:7400'
  "$braid" credentials --dir keys --node '1=[::1]' --node 2=n2.test. --node 3=127.0.0.13 >/dev/null || broken "no credentials"
  for n in 1 2 3; do
    start_at $n "$(cut -d , -f $n <<<"$seeds")" --format 3 --credentials keys/node-$n --access keys/access.rules
  done
  healthy 15 --credentials keys/admin --timeout 5s || broken "the nodes do not reach each other"
  ! "$braid" credentials --dir keys --node 4=braid_4 2>refusal.log || broken "an unusable certificate was issued"
  grep -q "braid_4" refusal.log || broken "the refusal does not name the host"
}

"$case"
