#!/usr/bin/env bash
# A cluster of c79de7e is upgraded, as CHANGELOG.md says. It is then stopped, and the old release is
# started again by mistake, or to try going back, on two of its three nodes. It ends at once, but has by
# then deleted each replica's file 'epochs'. When the new release is started again on all three, both
# nodes count as having lost data, and no log opens.
#
#   old-release-on-a-new-folder.sh CHECKOUT trigger|all|control OLD_CHECKOUT
#
#   all      four nodes, one of which has been down for some seconds; the old release is started on all four
#   control  the old release is started on one node only
#
# Ends with 0 if the cluster heals with all its messages, 1 if not, and 2 if it could not tell.
# It uses 4 ports after PORT (26500).
first_port=26500
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
new=$braid old=$(readlink -f "${3:?give a checkout of c79de7e}")/braid
case $case in
  all) nodes=(1 2 3 4) mistaken=(1 2 3 4) ;;
  control) nodes=(1 2 3) mistaken=(1) ;;
  *) nodes=(1 2 3) mistaken=(1 2) ;;
esac

braid=$old
found ${#nodes[@]}
send 1 1000 >/dev/null || give_up "no messages"
for n in "${nodes[@]}"; do stop "$n"; done

braid=$new
for n in "${nodes[@]}"; do start "$n"; done
healthy && send 1001 2000 >/dev/null || give_up "no upgrade"
[[ $case != all ]] || { stop 4 && sleep 5 && start 4 && healthy 40 --node 4; } || give_up "no restart"
for n in "${nodes[@]}"; do stop "$n"; done

for n in "${mistaken[@]}"; do
  braid=$old start "$n" && sleep 5 && stop "$n"
  say "the old release has run on node $n, and left $(find "$work/$n" -name epochs | wc -l) files 'epochs'"
done

for n in "${nodes[@]}"; do start "$n"; done
if ! healthy 3; then
  for n in "${nodes[@]}"; do ask node vouch "$n" --reason "never restored" >/dev/null; done
  healthy 3 || { say "not healthy, even after a vouch for each node:" && grep -E 'cluster is|  !' "$work/health" | head -n 12; }
fi
read=$(ask consume payments --group check --idle 5s --timeout 15s | sort -u | wc -l)
say "a group reads $read of 2000"
((read == 2000))
