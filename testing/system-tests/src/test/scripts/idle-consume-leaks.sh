#!/usr/bin/env bash
# An idle `braid consume` asks its worker for stopped() every 20 ms, and the worker keeps every
# future that it has handed out. So its heap grows with its age, with no message at all.
# Cases: trigger; control, which measures an idle `braid produce` in the same way.
first_port=24610
source "$(dirname "$0")/cluster.bash"
found 3
jcmd=$(dirname "$(readlink -f "/proc/${pid[1]}/exe")")/jcmd
mkfifo "$work/in" && exec 8<>"$work/in"
if [[ $case == control ]]; then command=(produce payments); else command=(consume payments --group g); fi
"$braid" "${command[@]}" --seeds "$seeds" <&8 >/dev/null 2>&1 &
pid[9]=$!
futures() { "$jcmd" "${pid[9]}" GC.class_histogram | awk '$4 == "java.util.concurrent.CompletableFuture" { print $2 }'; }
sleep 10 && before=$(futures) && sleep 20 && after=$(futures)
[[ $before && $after ]] || give_up "no histogram"
say "live futures: $before, and 20 s later $after"
((after - before < 100))
