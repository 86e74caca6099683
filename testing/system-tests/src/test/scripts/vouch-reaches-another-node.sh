#!/usr/bin/env bash
# After a power cut node 3 stays down, and nodes 1 and 2 come back with each other's addresses (DHCP, or
# pods). The operator knows that node 1's disk was never restored, and runs 'braid node vouch 1'.
#
#   vouch-reaches-another-node.sh CHECKOUT [control]
#
# In the control they keep their addresses. Ends with 1 if node 2 takes the vouch, 0 if not, and 2 if it
# could not tell. It uses 3 ports after PORT (22260).
first_port=22260
source "$(dirname "$0")/cluster.bash"

found 3
send 1 1000 >/dev/null || give_up "nothing was saved"
sleep 3
for n in 1 2 3; do stop $n KILL; done
if [[ $case == control ]]; then start 1; start 2; else at=2 start 1; at=1 start 2; fi
for _ in {1..30}; do ask cluster health >"$work/health"; grep -q "node 2's.*waiting" "$work/health" && grep -q "node 1's.*waiting" "$work/health" && break; done
grep -q waiting "$work/health" || give_up "nobody waits"
said=$(ask node vouch 1 --reason 'node 1 was never restored')
say "status $?: $said"
grep -h 'AUDIT: an operator vouched' "$work"/[12].log
! grep -q 'AUDIT: an operator vouched' "$work/2.log"
