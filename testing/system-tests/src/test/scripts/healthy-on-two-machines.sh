#!/usr/bin/env bash
# Machine 3 of three fails, and its node is started with an empty folder on machine 2 ("The same goes for a
# new machine"), with a truthful 'machine' setting, as a scheduler of pods would.
#
#   healthy-on-two-machines.sh CHECKOUT [control]
#
# The control uses a machine of its own. Ends with 1 if health ends with 0 and says nothing of machines, 0 if
# not, and 2 if it could not tell. It uses 3 ports after PORT (22280).
first_port=22280
source "$(dirname "$0")/cluster.bash"

found 3
stop 3 KILL; rm -rf "$work/3"
[[ $case == control ]] && machine=m4 || machine=m2
"$braid" server --id 3 --listen "127.0.0.1:$((port + 3))" --http off --machine $machine --seeds "$seeds" \
  --data "$work/3" >>"$work/3.log" 2>&1 &
pid[3]=$!
sleep 10
healthy 15 || { say "health does not end with 0"; [[ $case == control ]] && exit 2 || exit 0; }
machines=$(ask cluster health --json | grep -o '"machine":"[^"]*"' | sort -u | wc -l)
say "the nodes are on $machines machines, and health says: $(sed '/^$/,$d' "$work/health")"
stop 1 KILL
say "with machine 1 off: $(send 1 1000 --deadline 15s | cut -c1-60)"
((machines == 3)) || sed '/^$/,$d' "$work/health" | grep -q machine
