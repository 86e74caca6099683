#!/usr/bin/env bash
# Checks that some commands do not answer wrongly.
#
#   more-small-false-answers.sh CHECKOUT key|mark|hot|copy|control
#
#   key   produce --json stores half a surrogate pair in a key or sub-key as '?', and ends with 0
#   mark  a file that begins with a byte order mark is saved if its values are text; if they are objects,
#         the command ends with an exception
#   hot   one who is denied the reports is told that no key is hot, and the command ends with 0
#   copy  'cluster down --dir COPY', of a copy made with hard links, stops the original
#
# The control does all four without their triggers. Ends with 1 if the answer is wrong, 0 if not, and 2 if
# it could not tell. It uses the port PORT (24500).
source "$(dirname "${BASH_SOURCE[0]}")/output.bash"
source "$(dirname "${BASH_SOURCE[0]}")/signals.bash"
set -u
braid=$(readlink -f "${1:?give the checkout}")/braid case=${2:?give the case} port=${PORT:-24500} load=
work=$(mktemp -d) && cd "$work" || exit 2
trap 'kill $load 2>/dev/null; "$braid" cluster down >/dev/null; rm -rf "$work"' EXIT
"$braid" cluster up --secure --nodes 1 --port "$port" --set http=off >/dev/null || exit 2
"$braid" topic create pay --lanes 1 || exit 2

key() {
  printf '{"key":"shop%s","sub_key":"order%s","value":"1"}\n' "$1" "$1" | "$braid" produce pay --json || return 0
  ! filed "$braid" consume pay --group g --json --idle 3s | grep -F '?'
}
mark() { printf '%s{"key":"shop","value":{"cents":1}}\n{"key":"shop","value":"2"}\n' "$1" | "$braid" produce pay --json; }
hot() {
  local all=.braid/cluster/credentials
  "$braid" credentials --dir $all --token shop --allow "shop $1" >/dev/null || exit 2
  for _ in $(seq 600); do seq 100 && sleep 0.1; done | "$braid" produce pay --key busy >/dev/null &
  load=$!
  for _ in $(seq 20); do "$braid" key hot pay | grep busy && break || sleep 1; done
  "$braid" key hot pay --credentials $all/shop >answer || return 0
  "$braid" key hot pay | grep -q busy || exit 2
  cat answer && grep -q busy answer
}
copy() { cp "$1" .braid/cluster backup && "$braid" cluster down --dir backup || exit 2; "$braid" topic list --timeout 5s; }
case $case in
  key) key '\ud83d' ;;
  mark) mark $'\xef\xbb\xbf' ;;
  hot) hot "observe pay" ;;
  copy) copy -al ;;
  *) key '\ud83d\ude00' && mark '' && hot "observe *" && copy -a ;;
esac || exit 1
