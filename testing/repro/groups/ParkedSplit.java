import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A lane with 100 parked sub-keys (none in the control) splits in a sale of 50,000 messages a
 * second. It gives other keys' p99 to delivery in the next 2 s, three times, after two rounds to
 * warm up.
 */
public class ParkedSplit {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    round(kit, "cold", 0);
    long plain = round(kit, "warm", 0);
    if (plain > 40) Kit.giveUp("the machine is too busy: " + plain + " ms with nothing parked");
    List<Long> p99s = new ArrayList<>();
    for (int i = 0; i < 3; i++)
      p99s.add(round(kit, "sale" + i, args[1].equals("control") ? 0 : 100));
    Kit.end(
        p99s.stream().filter(it -> it > 50).count() >= 2,
        "other keys' p99 after each split, in ms: "
            + p99s
            + "; just before, with nothing parked, "
            + plain);
  }

  static long round(Kit kit, String name, int parked) throws Exception {
    kit.admin.createTopic(name, 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup(name, name, GroupSettings.DEFAULT);
    kit.admin.setDeadLetters(name, name, "dead", 2);
    Map<Long, Long> waits = new ConcurrentHashMap<>();
    Handler handler =
        it -> {
          String key = it.message().key();
          if (key.startsWith("poison")) throw new PoisonMessageException("unknown currency");
          if (key.startsWith("shop"))
            waits.computeIfAbsent(
                Long.valueOf(it.message().subKey()), at -> System.nanoTime() - at);
        };
    try (Worker _ = kit.braid.worker(name, name, handler);
        Worker _ = kit.braid.worker(name, name, handler);
        Producer sale = kit.braid.producer(name);
        Producer shops = kit.braid.producer(name)) {
      long lane = kit.openLanes(name).getFirst().id();
      for (int i = 0; i < parked; i++) shops.send(Message.of("poison-" + i, "order", new byte[1]));
      if (!Kit.within(40, () -> kit.cursors(name).get(lane).parked().size() == parked))
        Kit.giveUp("not all were parked");
      Kit.sleep(2_000);
      long began = System.nanoTime(), end = began + 5_000_000_000L;
      Thread.ofPlatform()
          .start(
              () -> {
                for (long n = 0; System.nanoTime() < end; Kit.sleep(1))
                  for (; n < (System.nanoTime() - began) / 20_000; n++)
                    sale.send(Message.of("sale", "order-" + n, new byte[100]));
              });
      Thread.ofPlatform()
          .start(
              () -> {
                for (int n = 0; System.nanoTime() < end; Kit.sleep(4))
                  shops.send(Message.of("shop-" + n++, "" + System.nanoTime(), new byte[100]));
              });
      Kit.sleep(3_000);
      long splitAt = System.nanoTime();
      kit.admin.splitLane(lane, 4);
      Kit.sleep(3_000);
      long[] after =
          waits.keySet().stream()
              .filter(at -> at >= splitAt)
              .mapToLong(waits::get)
              .sorted()
              .toArray();
      return after.length == 0 ? 3_000 : after[after.length * 99 / 100] / 1_000_000;
    } finally {
      kit.admin.deleteTopic(name);
    }
  }
}
