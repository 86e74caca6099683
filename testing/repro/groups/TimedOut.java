import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Six workers with a handlerTimeout of 3 s. One payment's call waits 4 s and then throws, as at a
 * database's own timeout. In the control it throws after 1 s. A third argument is the concurrency.
 */
public class TimedOut {
  public static void main(String[] args) throws Exception {
    long waitMillis = args[1].equals("control") ? 1_000 : 4_000;
    int concurrency = args.length > 2 ? Integer.parseInt(args[2]) : 1;
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    Set<String> handled = ConcurrentHashMap.newKeySet();
    WorkerOptions options =
        WorkerOptions.DEFAULT
            .withHandlerTimeout(Duration.ofSeconds(3))
            .withConcurrency(concurrency);
    for (int i = 0; i < 6; i++) {
      Braid.connect(Kit.SEEDS)
          .worker(
              "payments",
              "ledger",
              options,
              it -> {
                if (it.message().key().equals("bad")) {
                  Thread.sleep(waitMillis);
                  throw new IllegalStateException("lock wait timeout");
                }
                handled.add(it.message().key());
              })
          .ready()
          .join();
    }
    Producer producer = kit.braid.producer("payments");
    send(producer, 0, 500);
    if (!Kit.within(20, () -> handled.size() == 500)) Kit.giveUp("no deliveries");

    producer.send(Message.of("bad", "order", new byte[1])).join();
    send(producer, 500, 1_000);
    Kit.within(45, () -> handled.size() == 1_000);
    int open = handled.size() - 500;
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));

    Kit.say(kit.cli("lane", "split", "" + kit.openLanes("payments").getFirst().id()));
    Kit.say(kit.cli("group", "pass", "payments", "ledger"));
    int before = handled.size();
    send(producer, 1_000, 1_500);
    Kit.within(45, () -> handled.size() == 1_500);
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    Kit.end(
        open < 500 || handled.size() < 1_500,
        "other merchants' payments handled within 45 s: "
            + open
            + " of 500 in the open lane, and "
            + (handled.size() - before)
            + " of 500 in its children after 'group pass'");
  }

  static void send(Producer producer, int from, int to) {
    for (int i = from; i < to; i++) producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();
  }
}
