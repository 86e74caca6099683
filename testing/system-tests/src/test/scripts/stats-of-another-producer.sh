#!/usr/bin/env bash
# An application sends within its producer's monitor, as the documented retry does, and there reads
# the stats of a second producer. That waits for their shared thread, which waits for the monitor.
# Cases: trigger; control, which reads the first producer's own stats.
first_port=24660
source "$(dirname "$0")/cluster.bash"
found 3
cat >"$work/Stats.java" <<'JAVA'
import dev.braid.client.*;
import dev.braid.protocol.model.*;

void main(String[] args) throws Exception {
  Braid braid = Braid.connect(args[0]);
  Producer first = braid.producer("payments");
  Producer asked = args[1].equals("control") ? first : braid.producer("payments");
  var sent = new AtomicInteger();
  Thread sender = Thread.ofPlatform().daemon().start(() -> {
    for (; sent.get() < 20_000; sent.incrementAndGet()) {
      synchronized (first) {
        first.send(Message.of("shop", "order", new byte[8]));
        asked.stats();
      }
    }
    first.flush();
  });
  boolean ended = sender.join(Duration.ofSeconds(30));
  IO.println(sent + " of 20000 were sent; the sender is " + sender.getState());
  Thread.getAllStackTraces().forEach((thread, stack) -> {
    if (thread.getState() == Thread.State.BLOCKED) IO.println(thread.getName() + " is blocked at " + stack[0]);
  });
  System.exit(ended ? 0 : 1);
}
JAVA
"$braid" java "$work/Stats.java" "$seeds" "$case"
