import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import java.nio.charset.StandardCharsets;

/** Sends an outbox's rows from FIRST to LAST. Arguments: SEEDS FIRST LAST [replaying]. */
public class Replay {
  public static void main(String[] args) throws Exception {
    ProducerOptions options = ProducerOptions.DEFAULT.withReplaying(args.length > 3);
    try (Braid braid = Braid.connect(args[0]);
        NamedProducer producer = braid.namedProducer("payments", "outbox", options)) {
      for (long n = Long.parseLong(args[1]); n <= Long.parseLong(args[2]); n++) {
        byte[] value = ("row-" + n).getBytes(StandardCharsets.UTF_8);
        producer.send(n, Message.of("merchant-" + n % 10, "order-" + n % 30, value));
      }
      producer.flush();
      System.out.println("flushed");
    } catch (SendException e) {
      System.out.println(e.getClass().getSimpleName() + ": " + e.getMessage());
    }
  }
}
