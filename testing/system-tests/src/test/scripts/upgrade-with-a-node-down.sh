#!/usr/bin/env bash
# An ordinary upgrade from c79de7e, of folders whose directories have no terms, and are of different versions.
# Node 3 was down when node 4 was added. Node 2 is down during the upgrade, and returns after it.
#
#   upgrade-with-a-node-down.sh CHECKOUT trigger OLD_CHECKOUT
#
# Ends with 0 if all four are healthy and deliver every message, 1 if not, and 2 if it could not tell.
# It uses 4 ports after PORT (26530).
first_port=26530
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
new=$braid braid=$(readlink -f "${3:?give a checkout of c79de7e}")/braid

found 3
send 1 1000 >/dev/null || give_up "no messages"
stop 3 && start 4 && sleep 15
ask topic create refunds --lanes 8 >/dev/null && sleep 3 || give_up "no second topic"
for n in 4 2 1; do stop $n; done

braid=$new
for n in 4 3 1; do start $n; done
sleep 15
start 2
healthy || { cat "$work/health" && grep -E 'stopping at once|^braid' "$work"/?.log; exit 1; }
send 1001 2000 >/dev/null || exit 1
kill -0 "${pid[@]}" && ! grep -E 'stopping at once|^braid' "$work"/?.log || exit 1
read=$(ask consume payments --group check --idle 5s --timeout 15s | sort -u | wc -l)
say "upgraded and healthy. A new group reads $read of 2000"
((read == 2000))
