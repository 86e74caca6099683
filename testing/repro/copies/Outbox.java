import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.protocol.model.Message;

/** Sends rows under one name, and fails unless each is confirmed. Arguments: SEEDS FROM TO */
public class Outbox {
  public static void main(String[] args) {
    try (Braid braid = Braid.connect(args[0]);
        NamedProducer producer = braid.namedProducer("payments", "outbox")) {
      for (int row = Integer.parseInt(args[1]); row < Integer.parseInt(args[2]); row++) {
        producer.send(row, Message.of("m" + row % 20, "o" + row, ("row-" + row).getBytes()));
      }
      producer.flush();
    }
  }
}
