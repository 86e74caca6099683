#!/usr/bin/env bash
# Node 4 takes the place of node 3 in a log, whose other two disks then go back. Node 4 sets its replica
# aside, and is later given a new one of the same log.
#
#   set-aside-replica.sh CHECKOUT
#
# Ends with 0 if an export of all folders names that replica, and the two exports together have every
# message; 1 if not; and 2 if it could not tell. It uses 4 ports after PORT (26760).
# shellcheck disable=SC2034,SC2154 source=/dev/null
first_port=26760
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

broken() { say "BROKEN: $1" && exit 1; }

for n in 1 2 3 4; do start $n --format 4; done
ask topic create payments --lanes 8 --splitting off --timeout 60s >/dev/null || give_up "no topic"
healthy || give_up "no cluster"
stop 3 KILL
mkdir "$work/old"
for n in 1 2; do kill -STOP "${pid[n]}" && cp -a "$work/$n" "$work/old" && kill -CONT "${pid[n]}"; done
ask node drain 3 --wait 2m >/dev/null || give_up "node 3 was not replaced"
send 1 200 >/dev/null || give_up "no messages"

for n in 1 2 4; do stop $n KILL; done
rm -r "${work:?}"/[12] && mv "$work"/old/* "$work"
for n in 1 2 3; do start $n; done
for _ in {1..40}; do ! ask cluster health | grep -qE '^1 +[123] +1,2,3 ' || break; sleep 1; done
start 4
healthy || give_up "node 4 did not return: $(<"$work/health")"
grep -q 'log 1 .*has reopened without this node' "$work/4.log" || give_up "nothing was set aside"
send 201 400 >/dev/null || give_up "no later messages"
ask node drain 3 --wait 2m >/dev/null || give_up "node 4 has no new replica"
for n in 1 2 3 4; do stop $n KILL; done

! "$braid" node export payments "$work"/[1234] >"$work/lines" 2>"$work/said" || broken "it lacks nothing"
aside=$(grep -oP '^missing: \K\S+(?= was set aside)' "$work/said") || broken "it said $(<"$work/said")"
"$braid" node export payments "$aside" >>"$work/lines" 2>"$work/said"
grep -oP '"value":"\K\d+' "$work/lines" | sort -n | cmp - <(seq 400) || broken "other messages were given"
say "the two exports have every message"
