import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * One default worker. Two payments fail after 6 s each (one payment, in the control); others take
 * no time.
 */
public class SlowRetries {
  public static void main(String[] args) throws Exception {
    Kit kit = new Kit(args[0], 3);
    kit.admin.createTopic("payments", 8, TopicSettings.DEFAULT.withSplitting(false));
    Set<String> handled = ConcurrentHashMap.newKeySet();
    kit.braid
        .worker(
            "payments",
            "ledger",
            it -> {
              if (it.message().key().startsWith("bad")) {
                Thread.sleep(6_000);
                throw new IllegalStateException("lock wait timeout");
              }
              handled.add(it.message().key());
            })
        .ready()
        .join();
    Producer producer = kit.braid.producer("payments");
    for (int i = args[1].equals("control") ? 1 : 2; i > 0; i--)
      producer.send(Message.of("bad-" + i, "order", new byte[1])).join();
    Kit.sleep(15_000);
    for (int i = 0; i < 1_000; i++) producer.send(Message.of("shop-" + i, "order", new byte[1]));
    producer.flush();
    long sentAt = System.nanoTime();
    Kit.within(130, () -> handled.size() == 1_000);
    long seconds = (System.nanoTime() - sentAt) / 1_000_000_000;
    Kit.say(kit.cli("group", "describe", "payments", "ledger"));
    Kit.end(
        handled.size() < 1_000,
        handled.size() + " of 1000 other merchants' payments were handled in " + seconds + " s");
  }
}
