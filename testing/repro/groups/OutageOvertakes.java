import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Five nodes. A group with a limit on lag keeps up, and has one parked order. Nodes 4 and 5 are
 * paused for 45 s: that stops the dead-letter topic's log, but not the topic's, nor the controller.
 * In the control the parked order has no events during the outage.
 */
public class OutageOvertakes {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 5);
    Duration limit = Duration.ofSeconds(10);
    TopicSettings plain = TopicSettings.DEFAULT.withSplitting(false);
    String topic = place(kit, "payments", plain.withRetention(limit), false);
    String dead = place(kit, "dead", plain.withRetention(Duration.ofMillis(Long.MAX_VALUE)), true);
    kit.admin.ensureGroup(topic, "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters(topic, "ledger", dead, 2);
    kit.admin.limitGroup(topic, "ledger", Optional.of(limit));
    Set<MessageId> saved = ConcurrentHashMap.newKeySet(), handled = ConcurrentHashMap.newKeySet();
    AtomicLong longest = new AtomicLong();
    Handler handler =
        it -> {
          if (it.message().key().equals("bad")) throw new PoisonMessageException("no such account");
          longest.accumulateAndGet(System.currentTimeMillis() - it.timeMillis(), Math::max);
          handled.add(it.id());
        };
    Worker worker = kit.braid.worker(topic, "ledger", handler);
    worker.ready().join();
    Kit.sleep(16_000); // A lone worker dead-letters nothing until it has been alone for 15 s.
    Producer producer = kit.braid.producer(topic);
    Thread sender =
        Thread.ofPlatform()
            .start(
                () -> {
                  for (int i = 0; i < 600; i++, Kit.sleep(100)) {
                    producer
                        .send(Message.of("shop-" + i, "order", new byte[1]))
                        .thenAccept(saved::add);
                    if (i % 10 == 5 && (i < 20 || !args[1].equals("control")))
                      producer.send(Message.of("bad", "order", new byte[1]));
                  }
                });
    Kit.sleep(8_000);
    if (kit.cursors("ledger").values().stream().allMatch(it -> it.parked().isEmpty()))
      Kit.giveUp("nothing was parked");
    signal(kit, "-STOP");
    Kit.sleep(45_000);
    signal(kit, "-CONT");
    sender.join();
    Kit.sleep(3_000);
    String fate = worker.isStopped() ? worker.stopped().handle((_, e) -> "" + e).join() : "it runs";
    long lagMillis = longest.get();
    if (worker.isStopped()) {
      Kit.say(kit.cli("group", "seek", topic, "ledger", "--to", "beginning"));
      kit.braid.worker(topic, "ledger", handler);
    }
    Kit.within(15, () -> handled.containsAll(saved));
    long lost = saved.stream().filter(it -> !handled.contains(it)).count();
    Kit.end(
        worker.isStopped() || lost > 0,
        "the worker was at most "
            + lagMillis
            + " ms behind; "
            + lost
            + " of "
            + saved.size()
            + " sound payments never came; its fate: "
            + fate);
  }

  static void signal(Kit kit, String signal) throws Exception {
    new ProcessBuilder("kill", signal, "" + kit.nodes.get(4).pid(), "" + kit.nodes.get(5).pid())
        .start()
        .waitFor();
  }

  /** Creates topics of one lane, until one is, or is not, in a log that has both nodes. */
  static String place(Kit kit, String name, TopicSettings settings, boolean onBoth) {
    for (int i = 0; i < 15; i++) {
      kit.admin.createTopic(name + i, 1, settings);
      LogInfo log = kit.admin.cluster().log(kit.openLanes(name + i).getFirst().log()).orElseThrow();
      if (onBoth == (log.voters().stream().filter(it -> it.node() > 3).count() == 2))
        return name + i;
    }
    throw new IllegalStateException("no such log");
  }
}
