import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Three workers with a handlerTimeout of 3 s. One has lost its database: each of its calls throws
 * after 4 s, or at once in the control. Payments come one at a time.
 */
public class SlowFailures {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 9, TopicSettings.DEFAULT);
    Set<MessageId> handled = ConcurrentHashMap.newKeySet();
    Map<MessageId, Integer> lost = new ConcurrentHashMap<>();
    WorkerOptions options =
        WorkerOptions.DEFAULT.withHandlerTimeout(Duration.ofSeconds(3)).withConcurrency(128);
    for (int i = 0; i < 2; i++)
      kit.braid
          .worker("payments", "ledger", options.withName("sound"), it -> handled.add(it.id()))
          .ready()
          .join();
    kit.braid
        .worker(
            "payments",
            "ledger",
            options.withName("no database"),
            it -> {
              if (!args[1].equals("control")) {
                Thread.sleep(4_000);
                lost.merge(it.id(), 1, Integer::sum);
              }
              throw new IllegalStateException("cannot reach the database");
            })
        .ready()
        .join();
    Producer producer = kit.braid.producer("payments");
    for (int i = 0; i < 40; i++) {
      Kit.sleep(1_000);
      MessageId id = producer.send(Message.of("shop-" + i, "order", new byte[1])).join();
      if (!Kit.within(60, () -> handled.contains(id))) {
        Kit.say(kit.cli("group", "describe", "payments", "ledger"));
        Kit.end(
            true,
            "payment "
                + (i + 1)
                + " was unhandled after 60 s: it had timed out "
                + lost.get(id)
                + " times on the same worker, beside two sound and idle ones");
      }
    }
    Kit.end(false, "all 40 payments were handled");
  }
}
