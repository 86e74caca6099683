import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A lane with 80 parked orders (20 in the control) and one stuck payment is split. The operator
 * releases the orders, and then passes the stuck payment.
 */
public class ManyReleases {
  static volatile boolean mended;

  public static void main(String[] args) throws Exception {
    int orders = args[1].equals("control") ? 20 : 80;
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters("payments", "ledger", "dead", 2);
    Set<String> replayed = ConcurrentHashMap.newKeySet(), others = ConcurrentHashMap.newKeySet();
    for (int i = 0; i < 2; i++)
      kit.braid
          .worker(
              "payments",
              "ledger",
              it -> {
                String key = it.message().key();
                if (key.equals("stuck")) throw new IllegalStateException("no such account");
                if (key.startsWith("poison") && !mended)
                  throw new PoisonMessageException("unknown currency");
                (key.startsWith("poison") ? replayed : others).add(key);
              })
          .ready()
          .join();
    Producer producer = kit.braid.producer("payments");
    long lane = kit.openLanes("payments").getFirst().id();
    for (int i = 0; i < orders; i++) producer.send(Message.of("poison-" + i, "order", new byte[1]));
    if (!Kit.within(90, () -> kit.cursors("ledger").get(lane).parked().size() == orders))
      Kit.giveUp("not all were parked");
    producer.send(Message.of("stuck", "order", new byte[1])).join();
    Kit.sleep(3_000);
    Kit.say(kit.cli("lane", "split", "" + lane));
    for (int i = 0; i < 500; i++) producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();

    mended = true;
    NodeReport.OfCursor cursor = kit.cursors("ledger").get(lane);
    cursor.parked().forEach(it -> kit.admin.releaseSubKey(lane, cursor.group(), it.id(), 0));
    Kit.say(kit.cli("group", "pass", "payments", "ledger"));
    Kit.within(45, () -> replayed.size() == orders && others.size() == 500);
    Kit.end(
        replayed.size() < orders || others.size() < 500,
        "within 45 s, "
            + replayed.size()
            + " of "
            + orders
            + " released orders were replayed, and 'group pass' freed "
            + others.size()
            + " of 500 payments in the children");
  }
}
