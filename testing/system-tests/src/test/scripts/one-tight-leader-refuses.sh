#!/usr/bin/env bash
# Default settings. One node has 400 MiB free beyond its reserve, and the two others nearly 4 GiB. A topic of
# one lane, beside an empty one, is sent 250 MB, which fits even the small disk.
#
#   one-tight-leader-refuses.sh CHECKOUT [1|2|3|full|nearly]
#
# A number says which node has the small disk: node 1 leads the lane, so 2 and 3 are controls. So is full, in
# which node 1 has no room at all; in nearly it has 20 MiB. Ends with 0 if all is saved, 1 if some is refused by a quota,
# and 2 if it could not tell. It needs root, for a mount namespace of its own, and 3 ports after PORT (26460).
[[ ${INSIDE:-} ]] || INSIDE=1 exec unshare --mount bash "$0" "$@"
first_port=26460
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'
trap 'exec 2>/dev/null; kill -9 "${pid[@]}"; wait; umount "$work"/[123]; rm -rf "$work"' EXIT
small=1 size=656 rounds=0
case $case in [23]) small=$case ;; full) size=250 ;; nearly) size=276 ;; esac
for n in 1 2 3; do
  mkdir "$work/$n" && mount -t tmpfs -o size=$((n == small ? size : 4096))m disk "$work/$n" || exit 2
  start $n --format 3
done
ask topic create idle --lanes 3 --timeout 60s >/dev/null && sleep 28 || give_up "no cluster"
ask topic create payments --lanes 1 >/dev/null || give_up "no topic"
for _ in {1..10}; do
  awk 'BEGIN { p = "x"; while (length(p) < 50000) p = p p; for (i = 0; i < 380; i++) print p }' |
    ask produce payments --key k --deadline 15s >"$work/out" || break
  ((++rounds))
done
say "$rounds of 10 rounds of 25 MB were saved"
(($rounds == 10)) && exit 0
df -m "$work"/[123]; ask cluster health; ask topic describe payments
cat "$work/out" "$work/client.log" | grep -o -m 1 'topic payments is at its quota[a-z0-9 ]*' | head -n 1 | grep . && exit 1
exit 2
