#!/usr/bin/env bash
# A producer sends steadily to one sub-key of a topic that is at its quota, and gives up each send
# that fails, with resume() in its callback. When the deadline passes, each of those resumes goes
# through every send that is held, while more are held. That stops the client's thread, and so a
# second producer, of a sound topic.
# Cases: trigger; control, whose callbacks resend instead.
first_port=24630
source "$(dirname "$0")/cluster.bash"
found 3
cat >"$work/Resume.java" <<'JAVA'
import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;

void main(String[] args) throws Exception {
  Braid braid = Braid.connect(args[0]);
  braid.admin().createTopic("clicks", 1, TopicSettings.DEFAULT.withQuotaBytes(1));
  Producer clicks = braid.producer("clicks", ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(20)));
  Producer payments = braid.producer("payments");
  Message message = Message.of("shop", "", new byte[8]);
  payments.send(message).join();
  long start = System.nanoTime();
  Thread.ofPlatform().daemon().start(() -> {
    for (long sent = 0; ; sent++) { // 5,000 a second.
      LockSupport.parkNanos(start + sent * 200_000 - System.nanoTime());
      try {
        clicks.send(message).exceptionally(failure -> {
          if (args[1].equals("control")) clicks.resend((SendException) failure); else clicks.resume("shop", "");
          return null;
        });
      } catch (SendException refused) {
        clicks.resume("shop", "");
      }
    }
  });
  long worst = 0;
  while (System.nanoTime() - start < 35e9) {
    long began = System.nanoTime();
    CompletableFuture.supplyAsync(() -> payments.send(message).join())
        .completeOnTimeout(null, 20, TimeUnit.SECONDS)
        .join();
    worst = Math.max(worst, (System.nanoTime() - began) / 1_000_000);
    Thread.sleep(10);
  }
  IO.println("the longest wait of a payment (cut off at 20 s) was " + worst + " ms");
  Thread.getAllStackTraces().forEach((thread, stack) -> {
    if (thread.getName().startsWith("braid-0")) Stream.of(stack).limit(9).forEach(IO::println);
  });
  System.exit(worst < 5_000 ? 0 : 1);
}
JAVA
"$braid" java "$work/Resume.java" "$seeds" "$case"
