#!/usr/bin/env bash
# As released-pledge-returns.sh, but a topic is created just before the power goes. The controller
# loses it, and only node 4 has it and its messages.
#
#   gives-way-with-a-lost-topic.sh CHECKOUT [stops|reused|control]
#
#   stops    node 4 just returns
#   reused   an operator has tried to create another topic by then, which must not get the lost one's ID
#   control  as reused, but node 4 has had 3 s to save its directory
#
# Ends with 1 if a node stops, a message on node 4 cannot be read, or the new topic has a message; 0 if
# not; and 2 if it could not tell. It uses 4 ports after PORT (26500).
first_port=26500
source "$(dirname "$0")/cluster.bash"
export JAVA_OPTS='-Xmx600m -XX:TieredStopAtLevel=1'

found 4
sleep 12 && healthy || give_up "no cluster: $(<"$work/health")" # Lanes are spread over the logs.
grep -qE '^0 \(controller\) +[123] +1,2,3' "$work/health" || give_up "another placement"
stop 4 KILL && sleep 8
kill -STOP "${pid[1]}" "${pid[2]}"
mkdir "$work/snapshot" && cp -a "$work"/[12] "$work/snapshot"
kill -CONT "${pid[1]}" "${pid[2]}"
sleep 2 && stop 3 KILL && start 4
send 1 100 >/dev/null || give_up "node 4 did not stand in for node 3"
sleep 3

ask topic create lost --lanes 10 >/dev/null &
for _ in 1 2 3 4; do # One of these starts just after the topic is there.
  seq 100 | awk '{ print "{\"key\":\"k" $1 "\",\"value\":\"secret-" $1 "-\"}" }' |
    ask produce lost --json --deadline 2s >/dev/null &
  sleep 0.2
done
for _ in $(seq 500); do grep -rqa secret- "$work"/4/log-* && break || sleep 0.02; done
sleep 0.1
[[ $case != control ]] || sleep 3
kill -KILL "${pid[4]}" "${pid[1]}" "${pid[2]}"
for n in 4 1 2; do stop $n KILL; done
grep -rqa secret- "$work"/4/log-* || give_up "no message was sent in time"
grep -rhaoP 'secret-\d+-' "$work"/4/log-* | sort -u >"$work/owed"
sleep 10 # Those producers give up.

rm -r "$work"/[12] && cp -a "$work"/snapshot/* "$work"
start 1; start 2; start 3
sleep 10
[[ $case == stops ]] || ask topic create other --lanes 10 >/dev/null || say "$(tail -n 3 "$work/client.log")"
start 4
sleep 15
grep -E 'ERROR|goes back|^braid' "$work"/?.log | sed "s|$work/||" | cut -c -200 | head -n 8
stopped=$(for n in 1 2 3 4; do kill -0 "${pid[n]}" 2>/dev/null || echo $n; done | xargs)
say "these nodes have stopped: ${stopped:-none}"
[[ -z $stopped ]] || exit 1
lacking=$(ask consume lost --group check --idle 5s --timeout 20s | sort -u | comm -13 - "$work/owed" | wc -l)
say "of the lost topic's $(wc -l <"$work/owed") messages on node 4, $lacking cannot be read"
((lacking == 0)) || exit 1
[[ $case != stops ]] || exit 0
ask topic create other --lanes 10 >/dev/null || exit 1
read=$(ask consume other --group check --idle 5s --timeout 20s | grep -c secret-)
say "nothing was sent to the new topic, and it delivers $read messages of the lost one"
((read == 0))
