#!/usr/bin/env bash
# Follows the procedures of docs/operations.md, recovery.md and upgrades.md as they are written, on real
# nodes with credentials, while a producer and a worker run. It installs without root or systemd.
#
#   runbook.sh CHECKOUT [PROCEDURE [OLD_CHECKOUT]]
#
#   install      found a cluster, and restart it without --format; empty nodes then found nothing
#   add          add a node
#   retire       drain a node, stop it, and later call its drain off
#   restart      restart each node in turn
#   backup       stop every node, copy the folders, and start them again
#   restore      go back to such a backup
#   disk         replace a disk, and then a machine; the old machine returns
#   lose         lose one node of four for good
#   vouch        lose one node of three for good, restart the others, and vouch for them
#   credentials  add and revoke a token, and renew each node's certificate
#   seek         replay a group, and skip to the end
#   mistakes     start nodes wrongly: a bad setting, a folder that is taken, an ID that is taken
#   forget       retire a founder for good: empty its folder, and take it out of the seeds
#   upgrade      roll forward, take a node back, and raise the format. The old release is this one by default
#   copy         start a node on an old copy by mistake, and then on its own disk
#   mounts       start two nodes without their volumes, and then with them
#   rollback     two disks of a log, and of the controller, go back; a fourth node has the later history
#   all          each of these, on a cluster of its own (the default)
#
# Ends with 0 if every command said what the page says, and no acknowledged message was lost, stored
# twice or reordered; 1 if not; and 2 if it could not tell. It uses 6 ports after PORT (26400).
procedures=(install add retire restart backup restore disk lose vouch credentials seek mistakes
  forget upgrade copy mounts rollback)
if [[ ${2:-all} == all ]]; then
  for name in "${procedures[@]}"; do echo "$name:" && "$0" "${1:?give the checkout}" "$name" || exit; done
  exit 0
fi
first_port=26400
source "$(dirname "$0")/cluster.bash"
source "$(dirname "$0")/load.bash"
keys=$work/keys old=$(readlink -f "${3:-$1}")/braid
export BRAID_CREDENTIALS=$keys/admin
export JAVA_OPTS=${JAVA_OPTS:--Xmx600m -XX:TieredStopAtLevel=1} # Short lives repay no optimising.

# A machine has a number, which is its node's ID unless another is given.
configure() { # machine, ID
  cat >"$work/$1.conf" <<END
id = ${2:-$1}
listen = 127.0.0.1:$((port + $1))
http = off
zone = z$((${2:-$1} % 3))
machine = m$1
data = $work/$1
credentials = $keys/node-${2:-$1}
access = $keys/access.rules
seeds = $seeds
END
}
boot() { # machine, more flags
  [[ -e $work/$1.conf ]] || configure "$1"
  env -u BRAID_CREDENTIALS "$braid" server --config "$work/$1.conf" "${@:2}" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
}
boot_all() { for n; do boot "$n"; done; }
stop_all() { for n; do stop "$n"; done; }

answers() { # status, pattern, command
  timeout 200 "$braid" "${@:3}" --seeds "$seeds" >"$work/said" 2>&1 </dev/null
  (($? == $1)) && grep -qE -- "$2" "$work/said"
}
says() { answers "$@" || broken "'${*:3}' should end with $1 and say '$2': $(<"$work/said")"; }
comes_to_say() {
  local until=$((SECONDS + 120))
  while ((SECONDS < until)); do answers "$@" && return || sleep 1; done
  says "$@"
}
well() { comes_to_say 0 'cluster is healthy' cluster health "$@"; }
holds_logs() { comes_to_say 0 "^ +$1 +127[^ ]+ +z. +up +[0-9]" cluster health --node "$1"; }
logs() { # machines, pattern
  for _ in {1..60}; do grep -qE "$2" "$work"/$1.log && return || sleep 1; done
  broken "no node logs '$2'"
}
refuses() { # pattern, a node's flags
  env -u BRAID_CREDENTIALS timeout 60 "$braid" server "${@:2}" >"$work/said" 2>&1
  (($? == 2)) && tail -n 1 "$work/said" | grep -qE -- "$1" ||
    broken "a node should end with 2 and say '$1': $(<"$work/said")"
}

split_a_lane() { # The lane may be moved before it is split, as the logs are evened out.
  for _ in {1..5}; do
    answers 0 . lane split "$(ask lane tree payments | grep -m 1 ' open$' | grep -oP '^\D*\K\d+')" --ways 2 && return
  done
  broken "no lane splits: $(<"$work/said")"
}
install_cluster() { # nodes
  "$braid" credentials --dir "$keys" --node={1,2,3,4}=127.0.0.1 >/dev/null || give_up "no credentials"
  for n in $(seq "$1"); do boot "$n" --format "$1"; done
  healthy || give_up "no cluster: $(tail -n 1 "$work/1.log")"
  stop_all $(seq "$1") && boot_all $(seq "$1") && well
  says 0 'Created payments' topic create payments --lanes 8
  begin_load
  split_a_lane
  say "$1 nodes serve, under load"
}
finish() { well && sleep 2 && end_load && judge; }
back_up() { stop_all "$@" && mkdir "$work/backup" && for n; do cp -a "$work/$n" "$work/backup"; done; }

do_install() {
  install_cluster 3 && finish
  stop_all 1 2 3 && rm -r "$work"/[123] && boot_all 1 2 3 && sleep 10
  comes_to_say 1 'no node that answers knows its cluster' cluster health
  configure 4 && BRAID_FORMAT=3 refuses format --config "$work/4.conf"
  echo 'format = 3' >>"$work/4.conf" && refuses format --config "$work/4.conf"
}

do_add() {
  install_cluster 3
  boot 4 && holds_logs 4
  comes_to_say 0 '(of keys|%[a-z0-9 -]*) +4 .* open' lane tree payments
  finish
}

do_retire() {
  install_cluster 3
  says 1 'fewer machines' node drain 1 --wait 1h
  boot 4 && well --node 4
  says 0 'Node 1 is drained' node drain 1 --wait 1h
  stop 1 && well
  boot 1 && well --node 1 && sleep 10
  says 0 '^ +1 +127[^ ]+ +z. +drain[a-z]+ +- ' cluster health
  says 0 'Node 1 is in service' node drain 1 --cancel
  holds_logs 1 && finish
}

do_restart() {
  install_cluster 3
  for n in 1 2 3; do
    stop $n
    says 1 "node $n does not answer" cluster health --node $n
    boot $n && well --node $n
  done
  ! grep 'could not hand over' "$work"/?.log || broken "a node did not hand over its logs"
  finish
}

do_backup() {
  install_cluster 4
  back_up 1 2 3 4 && boot_all 1 2 3 4
  finish
}

do_restore() {
  install_cluster 4
  end_load && begin_load
  back_up 1 2 3 4 && boot_all 1 2 3 4 && well
  says 0 'Created refunds' topic create refunds --lanes 2
  split_a_lane
  end_load forfeit
  stop_all 1 2 3 4 && rm -r "$work"/[1234] && cp -a "$work"/backup/* "$work"
  "$braid" cluster restore "$work"/[1234] >/dev/null || broken "the restore was not declared"
  boot_all 1 2 3 4 && well
  says 0 'Created refunds' topic create refunds --lanes 2
  begin_load && finish
}

do_disk() {
  install_cluster 3
  stop 1 KILL && rm -r "$work/1" && boot 1 && well --node 1
  stop 2 KILL && configure 5 2 && boot 5 && well --node 2
  boot 2 && logs 2 'another disk has acted as node 2' && sleep 5
  comes_to_say 0 "^ +2 +127.0.0.1:$((port + 5)) " cluster health --node 2
  stop 2 && well
  stop 3 KILL && rm -r "$work/3" && boot 3 && well --node 3 # No first disk is left.
  finish
}

do_lose() {
  install_cluster 4
  stop 1 KILL && rm -r "$work/1"
  says 1 'node 1 does not answer' cluster health
  well
  says 1 'node 1 is not running' cluster health --node 1
  finish
}

do_vouch() {
  install_cluster 3
  stop 3 KILL && rm -r "$work/3"
  stop 1 KILL && stop 2 KILL && boot_all 1 2
  comes_to_say 1 "node 2's replica of log . is waiting" cluster health
  comes_to_say 1 'braid node vouch 1 2 --reason' cluster health
  says 1 'log . has no leader' cluster health
  says 0 'Vouched for nodes 1, 2' node vouch 1 2 --reason 'never restored'
  logs 2 'AUDIT.*never restored'
  comes_to_say 1 'cluster is degraded' cluster health
  boot 3 && well --node 3
  finish
}

do_credentials() {
  local watch=(cluster health --credentials "$keys/oncall")
  install_cluster 3
  "$braid" credentials --dir "$keys" --token oncall --allow 'oncall observe *' >/dev/null || broken "no token"
  comes_to_say 0 'cluster is healthy' "${watch[@]}"
  says 1 'oncall may not' node drain 1 --credentials "$keys/oncall"
  grep -v '^token oncall' "$keys/access.rules" >"$keys/new" && mv "$keys/new" "$keys/access.rules" && sleep 3
  says 1 token "${watch[@]}"
  for n in 1 2 3; do
    rm -r "$keys/node-$n" && "$braid" credentials --dir "$keys" --node $n=127.0.0.1 >/dev/null || broken "no renewal"
    stop $n && boot $n && well --node $n
  done
  finish
}

do_seek() {
  install_cluster 3 && end_load
  says 0 . group seek payments ledger --to beginning
  : >"$work/ledger" # It is owed everything again.
  begin_load && finish
  send 1 100 >/dev/null || broken "a send failed"
  says 0 . group seek payments ledger --to end
  comes_to_say 0 '"lag_messages":0,"lag_seconds":0.0,"unanswered_lanes":0' group describe payments ledger --json
  [[ -z $(ask consume payments --group ledger --idle 5s) ]] || broken "a group at the end is given messages"
}

do_mistakes() {
  install_cluster 3
  configure 4 && echo 'sedes = 1' >>"$work/4.conf" && refuses sedes --config "$work/4.conf"
  configure 4 && refuses 'another node is using' --config "$work/4.conf" --data "$work/1"
  refuses "$((port + 1))" --config "$work/4.conf" --listen "127.0.0.1:$((port + 1))"
  stop 1 && refuses 'node 1' --config "$work/4.conf" --data "$work/1"
  boot 1 && well --node 1
  configure 6 3 && boot 6 && logs '[12]' 'now has its ID' && sleep 5
  ! grep 'is ready' "$work/6.log" || broken "a second node 3 is ready"
  stop 6 && finish
}

restart() { says 0 . node can-stop "$1" --wait 10m && stop "$1" && boot "$1" && well --node "$1"; }

do_forget() {
  install_cluster 3
  boot 4 && well --node 4
  says 0 'Node 1 is drained' node drain 1 --wait 1h
  stop 1 && rm -r "$work/1"
  seeds=${seeds#*,}
  for n in 2 3 4; do configure $n && restart $n; done
  stop 2 && rm -r "$work/2" && boot 2 && well --node 2 # Two seeds are enough for an empty disk.
  finish
}

do_upgrade() {
  braid=$old install_cluster 3
  for n in 1 2 3; do restart $n; done
  braid=$old restart 2
  restart 2
  says 0 format cluster upgrade
  finish
}

snapshot() { kill -STOP "${pid[$1]}" && sleep 0.1 && cp -a "$work/$1" "$work/$1.copy" && kill -CONT "${pid[$1]}"; }
swap_in() { rm -rf "${work:?}/$1" && mv "$work/$1.$2" "$work/$1"; } # machine, which folder

do_copy() {
  install_cluster 3
  snapshot 1 && split_a_lane && stop 1
  mv "$work/1" "$work/1.own" && swap_in 1 copy && boot 1 && well --node 1
  stop 1 && swap_in 1 own && boot 1 && well --node 1
  finish
}

do_mounts() {
  install_cluster 3
  stop_all 1 2
  for n in 1 2; do mv "$work/$n" "$work/$n.own" && mkdir "$work/$n" && boot $n; done
  comes_to_say 1 'lost data too' cluster health
  stop_all 1 2 && swap_in 1 own && boot_all 1 2 # One intact disk of the two is enough.
  finish
}

do_rollback() {
  install_cluster 4
  stop 3 KILL && snapshot 1 && snapshot 2
  says 0 'Node 3 is drained' node drain 3 --wait 1h
  says 0 'Created refunds' topic create refunds --lanes 2
  end_load
  for n in 1 2 4; do stop $n KILL; done
  swap_in 1 copy && swap_in 2 copy && boot_all 1 2 3
  comes_to_say 1 '^[1-4] +[123] +1,2,3 ' cluster health
  seq 1 63 | awk '{ print "{\"key\":\"k" $1 "\",\"value\":\"between\"}" }' | ask produce payments --json --deadline 5s >/dev/null
  boot 4
  comes_to_say 1 'set aside its folder.*The log has all its messages' cluster health
  for _ in {1..60}; do
    answers 0 . cluster health && break
    grep -E 'has all its messages|may be deleted' "$work/said" |
      sed -E "s|.*node (.) has set aside its folder ([^,]+),.*|$work/\1/\2|" | xargs -r rm -rf
    sleep 1
  done
  well && says 0 refunds topic list
  ask consume payments --group audit --json --idle 10s >"$work/audit"
  (($(lacking audit) == 0)) || broken "a new group lacks $(lacking audit) acknowledged messages"
  begin_load && end_load # Order is not promised across a rollback, so there is no judge.
}

[[ " ${procedures[*]} " == *" $case "* ]] || give_up "the procedures are: ${procedures[*]}"
"$braid" --version >/dev/null || give_up "no build"
"do_$case" || broken "a step of '$case' failed"
say "$case: all held"
