#!/usr/bin/env bash
# Node 4 takes the place of node 3 in a log, whose other two disks then go back and reopen it with node 3.
#
#   log-reopens-without-a-node.sh CHECKOUT
#
# Ends with 0 if node 4 runs on, health names its folder, and a new group and an export each get every
# message once; 1 if not; and 2 if it could not tell. It uses 4 ports after PORT (26760).
# shellcheck disable=SC2034,SC2154 source=/dev/null
first_port=26760
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

broken() { say "BROKEN: $1" && exit 1; }

for n in 1 2 3 4; do start $n --format 4; done
# A topic's lanes go to the logs that have formed, and only log 1 is sure to reopen.
healthy 60 || give_up "no cluster"
ask topic create payments --lanes 8 --splitting off --timeout 60s >/dev/null || give_up "no topic"
stop 3 KILL
mkdir "$work/old"
for n in 1 2; do kill -STOP "${pid[n]}" && cp -a "$work/$n" "$work/old" && kill -CONT "${pid[n]}"; done
ask node drain 3 --wait 2m >/dev/null || give_up "node 3 was not replaced"
send 1 200 >/dev/null || give_up "no messages"

for n in 1 2 4; do stop $n KILL; done
rm -r "${work:?}"/[12] && mv "$work"/old/* "$work"
for n in 1 2 3; do start $n; done
for _ in {1..40}; do ! ask cluster health | grep -qE '^1 +[123] +1,2,3 ' || break; sleep 1; done
send 201 400 --timeout 5s >"$work/later"
start 4
for _ in {1..60}; do ! ask cluster health | grep -q 'set aside its folder log-1-.*braid node export' || break; sleep 1; done
! healthy 1 || broken "the cluster calls itself healthy"
grep -q '! node 4 .*braid node export' "$work/health" || broken "health hides the loss"
kill -0 "${pid[4]}" || broken "node 4 stopped: $(tail -n 1 "$work/4.log")"
ask consume payments --group ledger --idle 10s | sort -n >"$work/values"
for n in 1 2 3 4; do stop $n KILL; done

exported() { "$braid" node export payments "$@" 2>"$work/said" | grep -oP '"value":"\K\d+' | sort -n; }
head -n 200 "$work/values" | cmp - <(seq 200) || broken "earlier messages differ"
later=$(grep -oP '"saved":\K[1-9]\d*' "$work/later") || give_up "no later messages"
[[ $(wc -l <"$work/values") == $((200 + later)) && -z $(uniq -d "$work/values") ]] || broken "later ones differ"
exported "$work"/[1234] | cmp - "$work/values" || broken "the export differs: $(<"$work/said")"
mkdir "$work/aside"
grep -oP '! node 4 has set aside its folder \K[^,]+' "$work/health" | xargs -I{} mv "$work/4/{}" "$work/aside"
[[ $(exported "$work/aside") ]] || broken "the folders cannot be exported: $(<"$work/said")"
say "the group and the export have every message"
