# A recorded load on the topic 'payments', and its judge. Source this after cluster.bash.
#
# The load comes in rounds. A round's producer sends the numbers from round * 1,000,000, some 200 a
# second, to 64 orders in turn. So each order's numbers only rise, and within a round by 64.
producer=100 worker=101 round=0 orders=64
touch "$work"/{owed,ledger,audit}

broken() { say "BROKEN: $1" && tail -n 5 "$work/client.log" && exit 1; }

numbers() {
  local n=$((round * 1000000)) last=$((round * 1000000 + 200000)) i
  while [[ -e $work/sending ]] && ((n < last)); do
    for ((i = 0; i < 20; i++, n++)); do
      echo "{\"key\":\"shop-$((n % 16))\",\"sub_key\":\"order-$((n % orders))\",\"value\":\"$n\"}"
    done
    sleep 0.1
  done
}

# Returns once the worker has been given a message of the new round.
begin_load() {
  round=$((round + 1)) && touch "$work/sending"
  "$braid" produce payments --json --deadline 3m --seeds "$seeds" < <(numbers) >"$work/sent" 2>>"$work/client.log" &
  pid[producer]=$!
  "$braid" consume payments --group ledger --json --seeds "$seeds" >>"$work/ledger" 2>>"$work/client.log" &
  pid[worker]=$!
  for _ in {1..60}; do grep -q "\"value\":\"${round}000000\"" "$work/ledger" && return || sleep 1; done
  broken "round $round's first message is not delivered"
}

# Stops both clients. The round is owed from now on, unless it is called 'forfeit'.
end_load() {
  local saved
  rm "$work/sending"
  wait "${pid[producer]}" || broken "a send failed: $(head -c 300 "$work/sent")"
  unset "pid[producer]"
  saved=$(grep -oP '"saved":\K\d+' "$work/sent")
  [[ ${1:-} == forfeit ]] || seq $((round * 1000000)) $((round * 1000000 + saved - 1)) >>"$work/owed"
  await_owed ledger || broken "the ledger lacks $(lacking ledger) acknowledged messages"
  kill -0 "${pid[worker]}" || broken "the worker has stopped"
  stop $worker
  say "round $round: $saved messages were acknowledged"
}

lacking() { grep -oP '"value":"\K\d+' "$work/$1" | sort -u | comm -13 - <(sort "$work/owed") | wc -l; }
await_owed() { for _ in {1..60}; do (($(lacking "$1") == 0)) && return || sleep 1; done; false; }

# Prints what is wrong with a group's deliveries. One may come again, but only with the same ID and
# from the same place.
faults_of() {
  sed -E 's/^\{"id":"([^"]+)","lane":([0-9]+),"offset":([0-9]+),.*"value":"([0-9]+)"\}$/\4 \1@\2:\3/' "$work/$1" |
    awk -v orders=$orders '
      NF != 2 { print "not a message that was sent: " $0; next }
      $1 in copy { if (copy[$1] != $2) print $1 " is both " copy[$1] " and " $2; next }
      $1 < last[$1 % orders] { print $1 " came after " last[$1 % orders] }
      $1 % 1000000 >= orders && !(($1 - orders) in copy) { print $1 " came after a gap" }
      { copy[$1] = $2; last[$1 % orders] = $1 }'
}

# Judges what the ledger was given, and what a new group reads from the beginning.
judge() {
  local group faults
  "$braid" consume payments --group audit --json --seeds "$seeds" >"$work/audit" 2>>"$work/client.log" &
  pid[worker]=$!
  await_owed audit || broken "a new group lacks $(lacking audit) acknowledged messages"
  sleep 2 && stop $worker # A second copy may come last.
  for group in ledger audit; do
    faults=$(faults_of $group | head -n 5)
    [[ -z $faults ]] || broken "group $group: $faults"
  done
  say "both groups have all $(wc -l <"$work/owed") messages, stored once and in order"
}
