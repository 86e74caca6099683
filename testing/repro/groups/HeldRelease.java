import dev.braid.client.*;
import dev.braid.protocol.model.*;

/**
 * A group has one parked and one stuck sub-key, and passes a split and a merge. Passing is turned
 * off, and the merged lane splits while it is empty. In the control it has one message. The
 * operator then releases the parked sub-key.
 */
public class HeldRelease {
  static volatile boolean mended, booked;

  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.setDeadLetters("payments", "ledger", "dead", DeadLetterPolicy.MANUAL);
    kit.admin.passStuck("payments", "ledger", true);
    kit.braid.worker(
        "payments",
        "ledger",
        it -> {
          String key = it.message().key();
          if (key.equals("stuck") || (key.equals("parked") && !(booked = mended)))
            throw new IllegalStateException("no such account");
        });
    Producer producer = kit.braid.producer("payments");
    String id = "" + producer.send(Message.of("parked", "order", new byte[1])).join();
    if (!Kit.within(
        30, () -> kit.cli("group", "dead-letter", "payments", "ledger", id).startsWith("0")))
      Kit.giveUp("nothing was parked");
    producer.send(Message.of("stuck", "order", new byte[1])).join();
    kit.admin.splitLane(kit.openLanes("payments").getFirst().id(), 2);
    Kit.within(10, () -> kit.openLanes("payments").size() == 2);
    kit.admin.mergeLanes(kit.openLanes("payments").stream().map(LaneInfo::id).toList());
    Kit.sleep(8_000);
    kit.admin.passStuck("payments", "ledger", false);
    if (args[1].equals("control")) producer.send(Message.of("sound", "order", new byte[1])).join();
    kit.admin.splitLane(kit.openLanes("payments").getFirst().id(), 2);
    mended = true;
    String answer = "";
    for (int i = 0; i < 4 && !booked; i++) {
      answer = kit.cli("group", "release", "payments", "ledger", "parked", "order");
      Kit.within(5, () -> booked);
    }
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    Kit.end(!booked, "'release' answers: " + answer);
  }
}
