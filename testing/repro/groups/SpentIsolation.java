import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A group that passes drains a sealed lane. 40 payments fail four times each and then succeed. Then
 * one payment fails for good. In the control only 10 fail at first.
 */
public class SpentIsolation {
  public static void main(String[] args) throws Exception {
    int hiccups = args[1].equals("control") ? 10 : 40;
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    Kit.say(kit.cli("group", "pass", "payments", "ledger"));
    Producer producer = kit.braid.producer("payments");
    for (int i = 0; i < 4_000; i++)
      producer.send(
          Message.of(
              "old-" + i, i % 10 == 0 && i / 10 < hiccups ? "hiccup" : "order", new byte[1]));
    // Its merchant has 1,000 before it, so that the group comes to it last.
    for (int i = 0; i < 1_000; i++) producer.send(Message.of("old-7", "order-" + i, new byte[1]));
    MessageId bad = producer.send(Message.of("old-7", "bad", new byte[1])).join();
    Kit.say(kit.cli("lane", "split", "" + kit.openLanes("payments").getFirst().id()));
    for (int i = 0; i < 1_000; i++) producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();

    Set<String> backlog = ConcurrentHashMap.newKeySet(), others = ConcurrentHashMap.newKeySet();
    Map<String, Integer> calls = new ConcurrentHashMap<>();
    kit.braid
        .worker(
            "payments",
            "ledger",
            it -> {
              String key = it.message().key();
              Thread.sleep(3);
              if (it.id().equals(bad)
                  || (it.message().subKey().equals("hiccup")
                      && calls.merge(key, 1, Integer::sum) <= 4))
                throw new IllegalStateException("no such account");
              (key.startsWith("old") ? backlog : others).add(key);
            })
        .ready()
        .join();
    if (!Kit.within(90, () -> backlog.size() == 4_000)) Kit.giveUp("the backlog was not read");
    Kit.within(45, () -> others.size() == 1_000);
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    int stuck = kit.cursors("ledger").values().stream().mapToInt(it -> it.stuck().size()).sum();
    Kit.end(
        others.size() < 1_000,
        "with "
            + stuck
            + " stuck message, "
            + others.size()
            + " of 1000 other merchants' payments in the children were handled within 45 s");
  }
}
