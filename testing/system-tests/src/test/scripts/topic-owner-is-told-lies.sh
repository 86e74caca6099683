#!/usr/bin/env bash
# A principal with 'administer payments' and 'observe payments', and no rule on '*', follows
# docs/failing-messages.md, whose commands need only the right to administer the topic.
#
#   topic-owner-is-told-lies.sh CHECKOUT [control]
#
# The control also has 'observe *'. Ends with 1 if an answer is false or the skip fails, 0 if not, and 2
# if it could not tell. It uses 3 ports after PORT (22220).
first_port=22220
source "$(dirname "$0")/cluster.bash"

keys=$work/keys rules=(--allow 'owner administer payments' --allow 'owner observe payments')
[[ $case != control ]] || rules+=(--allow 'owner observe *')
"$braid" credentials --dir "$keys" --node 1=127.0.0.1 --node 2=127.0.0.1 --node 3=127.0.0.1 \
  --token owner "${rules[@]}" >/dev/null || exit 2
for n in 1 2 3; do start $n --format 3 --credentials "$keys/node-$n" --access "$keys/access.rules"; done
export BRAID_CREDENTIALS=$keys/admin
owner() { "$braid" "$@" --seeds "$seeds" --credentials "$keys/owner" 2>&1; }
ask topic create payments --timeout 60s >/dev/null && healthy && send 1 100 >/dev/null || give_up "no cluster"
cat >"$work/Ledger.java" <<'JAVA'
import dev.braid.client.Braid;
import dev.braid.protocol.model.Address;
import java.nio.file.Path;

public class Ledger {
  public static void main(String[] args) {
    Braid braid = Braid.builder().seeds(Address.parseAll(args[0])).credentials(Path.of(args[1])).build();
    braid.worker("payments", "ledger", delivery -> {
      if (delivery.message().key().equals("k50")) throw new IllegalStateException("a bad order");
    }).stopped().join();
  }
}
JAVA
"$braid" java "$work/Ledger.java" "$seeds" "$keys/admin" 2>/dev/null &
pid[9]=$!
for _ in {1..40}; do
  id=$(ask group describe payments ledger | awk '/a bad order/ { print $1 }')
  [[ -z $id ]] && sleep 1 || break
done
[[ $id ]] || give_up "no message is stuck"
say "the cluster's admin sees that $id is stuck. The topic's owner is told:"
wrong=0
owner group describe payments ledger | tee "$work/out" | head -2
grep -q "$id" "$work/out" || wrong=1
owner topic describe payments | tee "$work/out" | head -2
awk '$1 == "payments" && $4 == 0 { exit 1 }' "$work/out" || wrong=1
owner cluster health | tee "$work/out" | head -3
! grep -q 'does not answer' "$work/out" || wrong=1
owner group skip payments ledger "$id" || wrong=1
exit $wrong
