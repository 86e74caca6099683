import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.concurrent.atomic.*;

/**
 * 500 payments a second. Calls take 5 ms, but one in 100 takes 1 s (none, in the control). Default
 * timeouts. A Java worker with a backlog is paused, and in a 'consume --exec' group a sub-key is
 * released.
 */
public class EndlessDrain {
  static final String PROGRAM =
      """
      import json, os, sys, threading
      def answer(m):
          bad = m["key"] == "bad"
          if bad and os.path.exists("mended"): open("booked", "w").close()
          os.write(1, (m["id"] + (" poison" if bad and not os.path.exists("mended") else "") + "\\n").encode())
      for line in sys.stdin:
          m = json.loads(line)
          threading.Timer(int(m["value"]) / 1000, answer, [m]).start()
      """;

  public static void main(String[] args) throws Exception {
    int slowMillis = args[1].equals("control") ? 5 : 1_000;
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters("payments", "ledger", "dead", 3);
    Files.writeString(Path.of("program.py"), PROGRAM);
    Producer producer = kit.braid.producer("payments");
    producer.send(Message.of("shop", "order", "5".getBytes())).join();
    producer.send(Message.of("bad", "order", "5".getBytes())).join();
    kit.spawn(
        "consume", "consume", "payments", "--group", "ledger", "--exec", "python3 program.py");
    if (!Kit.within(
        40, () -> kit.cursors("ledger").values().stream().anyMatch(it -> !it.parked().isEmpty())))
      Kit.giveUp("nothing was parked");
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              for (int i = 0; ; i++) {
                producer.send(
                    Message.of(
                        "shop-" + i, "order", ("" + (i % 100 == 0 ? slowMillis : 5)).getBytes()));
                if (i % 5 == 0) Kit.sleep(10);
              }
            });
    Kit.sleep(8_000);
    Files.writeString(Path.of("mended"), "");
    Kit.say(kit.cli("group", "release", "payments", "ledger", "bad", "order"));
    long releasedAt = System.nanoTime();
    boolean replayed = Kit.within(100, () -> Files.exists(Path.of("booked")));
    long replayMillis = (System.nanoTime() - releasedAt) / 1_000_000;
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));

    for (int i = 0; i < 100_000; i++)
      producer.send(
          Message.of("more-" + i, "order", ("" + (i % 100 == 0 ? slowMillis : 5)).getBytes()));
    producer.flush();
    AtomicLong calls = new AtomicLong(), lastAt = new AtomicLong();
    Worker worker =
        kit.braid.worker(
            "payments",
            "fraud",
            WorkerOptions.DEFAULT.withConcurrency(16),
            it -> {
              calls.incrementAndGet();
              lastAt.set(System.nanoTime());
              Thread.sleep(Integer.parseInt(new String(it.message().value())));
            });
    if (!Kit.within(30, () -> calls.get() > 5_000)) Kit.giveUp("no deliveries");
    worker.pause();
    long before = calls.get(), pausedAt = System.nanoTime();
    Kit.within(40, () -> System.nanoTime() - lastAt.get() > 3e9);
    long after = calls.get() - before;
    Kit.end(
        !replayed || after > 1_000,
        "the dead letter was "
            + (replayed ? "" : "NOT ")
            + "replayed within "
            + replayMillis
            + " ms of its release; "
            + after
            + " calls began after pause(), the last after "
            + (lastAt.get() - pausedAt) / 1_000_000
            + " ms");
  }
}
