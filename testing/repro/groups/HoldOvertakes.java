import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * A group passes, and has a limit on lag. Its one dead letter is released too soon, and keeps
 * failing. It handles every message of the topic at once. Then the lane splits (not in the
 * control).
 */
public class HoldOvertakes {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    Duration limit = Duration.ofSeconds(10);
    kit.admin.createTopic(
        "payments", 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(limit));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters("payments", "ledger", "dead", DeadLetterPolicy.MANUAL);
    kit.admin.limitGroup("payments", "ledger", Optional.of(limit));
    kit.admin.passStuck("payments", "ledger", true);
    Set<MessageId> saved = ConcurrentHashMap.newKeySet(), handled = ConcurrentHashMap.newKeySet();
    Handler handler =
        it -> {
          if (it.message().key().equals("bad")) throw new IllegalStateException("no such account");
          handled.add(it.id());
        };
    Worker worker = kit.braid.worker("payments", "ledger", handler);
    Producer producer = kit.braid.producer("payments");
    MessageId bad = producer.send(Message.of("bad", "order", new byte[1])).join();
    long lane = kit.openLanes("payments").getFirst().id();
    Kit.within(8, () -> !kit.cursors("ledger").get(lane).stuck().isEmpty());
    Kit.say(kit.cli("group", "dead-letter", "payments", "ledger", "" + bad));
    Kit.sleep(2_000);
    String released = kit.cli("group", "release", "payments", "ledger", "bad", "order");
    if (!released.startsWith("0")) Kit.giveUp(released);
    if (!args[1].equals("control")) Kit.say(kit.cli("lane", "split", "" + lane));
    for (int i = 0; i < 500; i++, Kit.sleep(100))
      producer.send(Message.of("shop-" + i, "order", new byte[1])).thenAccept(saved::add);
    String fate =
        worker.isStopped()
            ? worker.stopped().handle((_, e) -> e.getCause().getMessage()).join()
            : "it runs";
    if (worker.isStopped()) {
      Kit.say(kit.cli("group", "seek", "payments", "ledger", "--to", "beginning"));
      kit.braid.worker("payments", "ledger", handler);
    }
    Kit.within(10, () -> handled.containsAll(saved));
    long lost = saved.stream().filter(it -> !handled.contains(it)).count();
    Kit.end(
        worker.isStopped() || lost > 0,
        lost + " of " + saved.size() + " sound payments never came; the worker: " + fate);
  }
}
