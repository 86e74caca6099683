#!/usr/bin/env bash
# A rolling restart as docs/operations.md says: restart one node, wait until 'cluster health --node ID'
# ends with 0, go on. The new settings have a typing mistake, so each node ends with 2 as it starts.
#
# Some 30 s later the node is replaced and unlisted, and the script must not go on to the next.
#
#   healthy-after-a-failed-restart.sh CHECKOUT [control]
#
# The control's settings are right. Ends with 1 if health lets the script pass a dead node, 0 if not,
# and 2 if it could not tell. It uses 5 ports after PORT (22210).
first_port=22210
source "$(dirname "$0")/cluster.bash"

found 5
send 1 5000 >/dev/null || give_up "nothing was saved"
[[ $case == control ]] && setting=--io-threads || setting=--io-thread
passed=0
for n in 5 4; do
  stop $n
  start $n $setting 2
  healthy 60 --node $n || { say "health stops the script at node $n"; [[ $case != control ]] || exit 2; break; }
  if kill -0 "${pid[n]}" 2>/dev/null; then state=runs; else state="is dead" passed=1; fi
  say "node $n $state. Health ends with 0, lists $(grep -c '127\.0' "$work/health") nodes, and says: $(sed '/^$/,$d' "$work/health")"
done
((!passed))
