import dev.braid.client.Braid;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Fills a topic of as many lanes as are allowed, and reads it with one worker. */
public class ManyLanes {
  private static final int MESSAGES = 40_000;

  public static void main(String[] args) {
    Braid braid = Braid.connect(args[0]);
    braid.admin().createTopic("payments", 20_000, TopicSettings.DEFAULT);
    Kit.fill(
        braid, "payments", MESSAGES, it -> Message.of("merchant-" + it, "order", new byte[10]));
    Set<MessageId> handled = ConcurrentHashMap.newKeySet();
    long began = Kit.millis();
    braid.worker("payments", "ledger", it -> handled.add(it.id()));
    Kit.await(60, () -> handled.size() == MESSAGES);
    Kit.report("handled", handled.size(), "took_s", (Kit.millis() - began) / 1000);
    Runtime.getRuntime().halt(0);
  }
}
