#!/usr/bin/env bash
# 'node vouch 1' vouches for node 1 of another cluster, which has taken the address of this cluster's.
#
#   vouch-reaches-another-cluster.sh CHECKOUT [control]
#
# In the control the stranger is node 7. Ends with 1 if the stranger takes the vouch, 0 if not, and 2 if
# it could not tell. It uses 3 ports after PORT (24400).
first_port=24400
source "$(dirname "$0")/cluster.bash"

found 3
stop 1 KILL
[[ $case == control ]] && id=7 || id=1
"$braid" server --id $id --format 1 --listen "127.0.0.1:$((port + 1))" --http off --data "$work/other" \
  >"$work/other.log" 2>&1 &
pid[1]=$!
seeds=127.0.0.1:$((port + 1)) healthy || give_up "no other cluster"
seeds=127.0.0.1:$((port + 2))
ask node vouch 1 --reason "its disk is not a copy"
tail -n 1 "$work/client.log"
! grep "vouched for" "$work/other.log"
