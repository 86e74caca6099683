import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * A lane with a backlog splits during an outage of a passing group's database. The control has no
 * outage. Once nothing is stuck any more, the children get their first messages.
 */
public class PassedOutage {
  static volatile boolean down;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.passStuck("payments", "ledger", true);
    long parent = kit.openLanes("payments").getFirst().id();
    Producer producer = kit.braid.producer("payments");
    Set<String> untried = ConcurrentHashMap.newKeySet(), failing = ConcurrentHashMap.newKeySet();
    for (int i = 0; i < 3_000; i++) {
      untried.add("shop-" + i);
      producer.send(Message.of("shop-" + i, "order", new byte[1]));
    }
    producer.flush();
    down = !args[1].equals("control");
    AtomicInteger early = new AtomicInteger(), ahead = new AtomicInteger();
    AtomicInteger handled = new AtomicInteger();
    kit.braid.worker(
        "payments",
        "ledger",
        it -> {
          untried.remove(it.message().key());
          if (down) {
            failing.add(it.message().key());
            throw new IllegalStateException("the database is down");
          }
          failing.remove(it.message().key());
          if (it.lane() != parent && !untried.isEmpty()) {
            early.incrementAndGet();
            ahead.accumulateAndGet(untried.size(), Math::max);
          }
          Thread.sleep(10);
          handled.incrementAndGet();
        });
    kit.admin.splitLane(parent, 2);
    Kit.sleep(down ? 30_000 : 5_000);
    Kit.say(failing.size() + " sub-keys have failed");
    down = false;
    if (!Kit.within(
        20, () -> kit.cursors("ledger").values().stream().allMatch(it -> it.stuck().isEmpty())))
      Kit.giveUp("messages are still stuck");
    for (int i = 0; i < 200; i++) producer.send(Message.of("later-" + i, "order", new byte[1]));
    if (!Kit.within(90, () -> handled.get() >= 3_200)) Kit.giveUp("only " + handled + " came");
    Kit.end(
        early.get() > 0,
        "with nothing stuck, %s of the children's 200 came before up to %s of the parent's"
            .formatted(early, ahead));
  }
}
