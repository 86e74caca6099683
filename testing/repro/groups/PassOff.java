import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.concurrent.atomic.*;

/**
 * A lane with a stuck payment splits while its group passes. Passing is turned off, and only then
 * do the children get their first messages. In the control it is turned off before the split.
 */
public class PassOff {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    kit.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    kit.admin.passStuck("payments", "ledger", true);
    AtomicInteger handled = new AtomicInteger();
    kit.braid.worker(
        "payments",
        "ledger",
        it -> {
          if (it.message().key().equals("bad")) throw new IllegalStateException("no such account");
          handled.incrementAndGet();
        });
    Producer producer = kit.braid.producer("payments");
    producer.send(Message.of("bad", "order", new byte[1])).join();
    if (args[1].equals("control")) kit.admin.passStuck("payments", "ledger", false);
    kit.admin.splitLane(kit.openLanes("payments").getFirst().id(), 2);
    Kit.sleep(5_000);
    String off = kit.cli("group", "pass", "payments", "ledger", "--off");
    Kit.say(off);
    if (!off.startsWith("0")) Kit.giveUp("passing is still on");
    Kit.sleep(5_000);
    for (int i = 0; i < 20; i++) producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();
    Kit.sleep(5_000);
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    Kit.end(handled.get() > 0, handled + " of the children's 20 came before the parent's last");
  }
}
