import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.concurrent.atomic.*;

/**
 * Sends 10 messages a second, and prints its counts each second. Arguments: seeds,
 * directConnections.
 */
public class Steady {
  public static void main(String[] args) throws Exception {
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDirectConnections(Integer.parseInt(args[1]));
    Producer producer = Braid.connect(args[0]).producer("payments", options);
    AtomicInteger saved = new AtomicInteger(), failed = new AtomicInteger();
    for (int n = 1; ; n++) {
      producer
          .send(Message.of("merchant-" + n, "order", new byte[40]))
          .whenComplete((id, failure) -> (failure == null ? saved : failed).incrementAndGet());
      Thread.sleep(100);
      if (n % 10 == 0) {
        System.out.printf(
            "sent %d saved %s failed %s connections %d%n",
            n, saved, failed, producer.stats().connections());
      }
    }
  }
}
