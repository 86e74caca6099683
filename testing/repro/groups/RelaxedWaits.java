import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.atomic.*;

/**
 * A group that is not strict, with one worker (two in the control), has a minute's backlog of one
 * key in a sealed lane. Other keys write to a child whose range has nothing in that parent.
 */
public class RelaxedWaits {
  public static void main(String[] args) throws Exception {
    boolean oneSubKey =
        args.length > 2; // Then there are four workers, and the backlog is one sub-key's.
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT.withStrict(false));
    AtomicInteger hot = new AtomicInteger(), others = new AtomicInteger();
    for (int i = oneSubKey ? 4 : args[1].equals("control") ? 2 : 1; i > 0; i--)
      kit.braid
          .worker(
              "payments",
              "ledger",
              WorkerOptions.DEFAULT.withConcurrency(8),
              it -> {
                Thread.sleep(8);
                (it.message().key().equals("sale") ? hot : others).incrementAndGet();
              })
          .ready()
          .join();
    Producer producer = kit.braid.producer("payments");
    int backlog = oneSubKey ? 7_500 : 60_000;
    for (int i = 0; i < backlog; i++)
      producer.send(Message.of("sale", oneSubKey ? "" : "order-" + i, new byte[100]));
    producer.flush();
    kit.admin.splitLane(kit.openLanes("payments").getFirst().id(), 4);
    Kit.within(10, () -> kit.openLanes("payments").size() > 1);
    Range quiet =
        kit.openLanes("payments").stream()
            .map(LaneInfo::range)
            .filter(it -> !it.overlaps(Range.ofKey("sale")))
            .max(Comparator.comparingLong(Range::width))
            .orElseThrow();
    for (int i = 0, sent = 0; sent < 100; i++)
      if (quiet.contains(Position.of("shop-" + i, "order")) && ++sent > 0)
        producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();
    long sentAt = System.nanoTime();
    Kit.within(120, () -> others.get() >= 100);
    long millis = (System.nanoTime() - sentAt) / 1_000_000;
    Kit.end(
        millis > 10_000,
        others
            + " of 100 other keys' payments were handled after "
            + millis
            + " ms, behind "
            + hot
            + " of the sale's "
            + backlog);
  }
}
