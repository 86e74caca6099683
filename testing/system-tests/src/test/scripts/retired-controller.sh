#!/usr/bin/env bash
# Three founders are copied, and then retired in favour of nodes 4 to 6. They are started on the copies, while a
# producer whose seeds still name them waits to send.
#
#   retired-controller.sh CHECKOUT
#
# Ends with 0 if they acknowledge nothing and the later cluster has every message, 1 if not, and 2 if it could
# not tell. It uses 6 ports after PORT (26930).
first_port=26930
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 3
send 1 100 >/dev/null || give_up "no messages"
for n in 1 2 3; do stop $n; done
mkdir "$work/backup" && cp -a "$work"/[123] "$work/backup"
for n in 1 2 3 4 5 6; do start $n; done
for n in 4 5 6; do healthy 40 --node $n || give_up "node $n did not join"; done
old=$seeds later=127.0.0.1:$((port + 4)),127.0.0.1:$((port + 5)),127.0.0.1:$((port + 6))
for n in 1 2 3; do seeds=$later ask node drain $n --wait 2m >/dev/null || give_up "no drain of node $n"; done
for n in 1 2 3; do stop $n; done
seeds=$later send 101 200 >/dev/null || give_up "no later messages"

rm -rf "$work"/[123] && cp -a "$work"/backup/* "$work"
for n in 1 2 3; do seeds=$old start $n; done
if send 1001 1001 --timeout 30s >/dev/null; then say "the old copies have acknowledged a send" && exit 1; fi
grep -Ho 'second cluster.*\|before the controller moved.*' "$work"/[123].log | sed "s,$work/,," | cut -c -160
read=$(seeds=$later ask consume payments --group check --idle 8s --timeout 20s | sort -u | wc -l)
say "a new group of the later cluster reads $read of 200"
((read == 200))
