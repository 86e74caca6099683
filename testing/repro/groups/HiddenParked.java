import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;

/**
 * Two lanes merge while a group is behind in one, and stuck on a payment in the other. The operator
 * passes (not in the control), dead-letters the payment, and then wants to release it.
 */
public class HiddenParked {
  static volatile boolean mended, booked;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters("payments", "ledger", "dead", DeadLetterPolicy.MANUAL);
    kit.admin.splitLane(kit.openLanes("payments").getFirst().id(), 2);
    Kit.within(10, () -> kit.openLanes("payments").size() == 2);
    List<LaneInfo> lanes = kit.openLanes("payments");
    String bad = keyIn(lanes.get(0)), busy = keyIn(lanes.get(1));
    Producer producer = kit.braid.producer("payments");
    MessageId id = producer.send(Message.of(bad, "order", new byte[1])).join();
    for (int i = 0; i < 20_000; i++) producer.send(Message.of(busy, "order-" + i, new byte[1]));
    producer.flush();
    kit.braid
        .worker(
            "payments",
            "ledger",
            it -> {
              Thread.sleep(10);
              if (it.id().equals(id) && !(booked = mended))
                throw new IllegalStateException("no such account");
            })
        .ready()
        .join();
    Kit.say(kit.cli("lane", "merge", "" + lanes.get(0).id(), "" + lanes.get(1).id()));
    if (!args[1].equals("control")) Kit.say(kit.cli("group", "pass", "payments", "ledger"));
    Kit.sleep(3_000);
    String parked = kit.cli("group", "dead-letter", "payments", "ledger", "" + id);
    Kit.say(parked);
    if (!parked.startsWith("0")) Kit.giveUp("nothing was parked");
    mended = true;
    Kit.sleep(30_000);
    String described = kit.cli("group", "describe", "payments", "ledger");
    String released = kit.cli("group", "release", "payments", "ledger", bad, "order");
    Kit.say(described);
    Kit.within(10, () -> booked);
    Kit.end(
        !booked,
        "30 s after it was parked, 'describe' "
            + (described.contains(bad + " ") ? "lists" : "does not list")
            + " the sub-key, and 'release' answers: "
            + released);
  }

  static String keyIn(LaneInfo lane) {
    for (int i = 0; ; i++)
      if (lane.range().contains(Position.of("shop-" + i, ""))) return "shop-" + i;
  }
}
