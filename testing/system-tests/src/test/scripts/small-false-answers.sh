#!/usr/bin/env bash
# Looks for commands that end with 0, having said or done something false. Each line that begins FALSE is one.
#
#   count    'topic list' counts a lane whose leader is silent as empty, with no "or more" (TopicRow.of)
#   down     'cluster down' stops nothing if the folder is named through a link (LocalNode.findProcess)
#   json     'produce --json' stores other text than it was given (JsonMessages.bytes)
#   seek     'group seek' to the future says that the group reads from then; it reads from now (GroupCommand.seek)
#
#   small-false-answers.sh CHECKOUT [control]
#
# The control leaves out each trigger. Ends with 1 if any is false, 0 if none, and 2 if it could not tell.
# It uses 4 ports after PORT (22290).
first_port=22290
source "$(dirname "$0")/cluster.bash"

wrong=0
false_answer() { say "FALSE $*"; wrong=1; }
pick() { [[ $case == control ]] && echo "$2" || echo "$1"; }
found 3
send 1 1000 >/dev/null || give_up "nothing was saved"

ask topic create json --lanes 1 >/dev/null
value=$(pick '{"btc":0.00000010}' '{"btc":0.10}')
if echo "{\"value\":$value}" | ask produce json --json >/dev/null; then
  got=$(ask consume json --group check --count 1)
  [[ $got == "$value" ]] || false_answer "json: $value is stored as $got"
fi
if printf '{"value":"%s"}\n' "$(pick 'cut \ud83d' 'cut')" | ask produce json --json >/dev/null; then
  got=$(ask consume json --group check --count 1)
  [[ $got != 'cut ?' ]] || false_answer "json: half a surrogate pair is stored as '$got'"
fi

said=$(ask group seek json check --to "$(pick 2099-01-01T00:00:00Z end)")
echo now | ask produce json >/dev/null
[[ $said != *"reads from 2099"* || $(ask consume json --group check --count 1 --idle 5s) != now ]] ||
  false_answer "seek: '$said', yet it gets today's messages"

[[ $case == control ]] || { stop 2 KILL; stop 3 KILL; sleep 3; }
row=$(ask topic list | grep '^payments')
[[ $(awk '{ print $4 }' <<<"$row") != 0 || $row == *"or more"* ]] || false_answer "count: of 1,000 messages, '$row'"

cd "$work" && mkdir real && ln -s real link
"$braid" cluster up --nodes 1 --port $((port + 4)) --set http=off --dir real >/dev/null || give_up "no local cluster"
pid[8]=$(<real/node-1/pid)
said=$("$braid" cluster down --dir "$(pick link real)") &&
  "$braid" cluster health --seeds 127.0.0.1:$((port + 4)) --timeout 3s >/dev/null 2>&1 &&
  false_answer "down: '$said', yet it is running"
exit $wrong
