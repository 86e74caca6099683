#!/usr/bin/env bash
# Several threads send to one sub-key through a full buffer.
# chain: the nodes pause once, and a thread whose send is refused calls resume(). Sends must succeed
#   again once the nodes are back. chain-control has no pause.
# order: no fault. Each send is numbered under the producer's monitor, and must be stored in that
#   order. order-control has room in the buffer.
first_port=24750
source "$(dirname "$0")/cluster.bash"
found 3
cat >"$work/Waiting.java" <<'JAVA'
import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;

final LongAdder saved = new LongAdder();
final LongAdder failed = new LongAdder();
volatile boolean done;
int calls;

void signal(String name, String pids) throws Exception {
  new ProcessBuilder("bash", "-c", "kill -" + name + " " + pids).start().waitFor();
}

boolean chain(Braid braid, boolean pause, String pids) throws Exception {
  Producer producer = braid.producer("payments",
      ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(2)).withBufferBytes(32 << 10));
  producer.ready().join();
  for (int i = 0; i < 32; i++) {
    Thread.ofPlatform().daemon().start(() -> {
      while (!done) {
        try {
          producer.send(Message.of("shop", "", new byte[8_000]))
              .whenComplete((id, e) -> (e == null ? saved : failed).increment());
        } catch (SendException e) {
          failed.increment();
          producer.resume("shop", "");
        }
      }
    });
  }
  long last = 0;
  for (int second = 1; second <= 18; second++) {
    if (pause && second == 3) signal("STOP", pids);
    if (pause && second == 6) signal("CONT", pids);
    Thread.sleep(1_000);
    last = failed.sumThenReset();
    IO.println(second + " s: saved " + saved.sumThenReset() + ", failed " + last);
  }
  done = true;
  return last == 0;
}

boolean order(Braid braid, boolean full) throws Exception {
  Producer producer = braid.producer("payments",
      full ? ProducerOptions.DEFAULT.withBufferBytes(32 << 10) : ProducerOptions.DEFAULT);
  try (var threads = Executors.newFixedThreadPool(4)) {
    for (int i = 0; i < 2_000; i++) {
      threads.execute(() -> {
        synchronized (producer) {
          producer.send(Message.of("shop", "order", ByteBuffer.allocate(2_000).putInt(calls++).array()));
        }
      });
    }
  }
  producer.close();
  var stored = new LinkedBlockingQueue<Integer>();
  braid.worker("payments", "ledger", it -> stored.add(ByteBuffer.wrap(it.message().value()).getInt()));
  int highest = -1, overtaken = 0, furthest = 0;
  for (int i = 0; i < 2_000; i++) {
    int call = stored.take();
    overtaken += call < highest ? 1 : 0;
    furthest = Math.max(furthest, highest - call);
    highest = Math.max(highest, call);
  }
  IO.println(overtaken + " of 2,000 were overtaken, one by " + furthest + " later calls");
  return overtaken == 0;
}

void main(String[] args) throws Exception {
  Braid braid = Braid.connect(args[0]);
  boolean trigger = !args[1].endsWith("control");
  System.exit((args[1].startsWith("order") ? order(braid, trigger) : chain(braid, trigger, args[2])) ? 0 : 1);
}
JAVA
timeout 60 "$braid" java "$work/Waiting.java" "$seeds" "$case" "${pid[*]}"
