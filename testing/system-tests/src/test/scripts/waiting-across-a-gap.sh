#!/usr/bin/env bash
# An order's first event fails as "not written", and its callback gives it up with resume(). The
# second was sent before that, and must fail too. But if it is waiting for room, it is stored.
# Cases: trigger, where it comes while the sub-key is paused; earlier, where it comes before the
# failure; control and control-earlier, which are those with room in the buffer.
first_port=24650
source "$(dirname "$0")/cluster.bash"
found 3
cat >"$work/Gap.java" <<'JAVA'
import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;

Message event(String step) {
  return Message.of("shop", "order", step.getBytes());
}

void main(String[] args) throws Exception {
  Braid braid = Braid.connect(args[0]);
  braid.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withQuotaBytes(1));
  ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(5));
  Producer producer =
      braid.producer("orders", args[1].startsWith("control") ? options : options.withBufferBytes(100));
  producer.send(Message.of("other", "", "filler".getBytes())).join();
  Thread.sleep(2_000);

  var second = new CompletableFuture<Object>();
  Thread sender = new Thread(() -> {
    try {
      second.complete(producer.send(event("captured")).handle((id, e) -> e == null ? "saved" : e).join());
    } catch (SendException e) {
      second.complete(e);
    }
  });
  boolean earlier = args[1].endsWith("earlier");
  var first = producer.send(event("authorized")).handle((id, failure) -> {
    if (!earlier) sender.start();
    while (sender.getState() == Thread.State.RUNNABLE) Thread.onSpinWait();
    producer.resume("shop", "order");
    return failure;
  });
  if (earlier) sender.start();
  IO.println("first: " + first.join());
  braid.admin().alterTopic("orders", TopicSettings.DEFAULT);
  IO.println("second: " + second.join());
  System.exit(first.join() == null ? 2 : 0);
}
JAVA
"$braid" java "$work/Gap.java" "$seeds" "$case" || give_up "the first did not fail"
stored=$(ask consume orders --group g --idle 3s | xargs)
say "stored: $stored"
[[ $stored != *captured* ]]
