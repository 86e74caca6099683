import dev.braid.client.*;
import dev.braid.protocol.model.*;

/** Sends rows of one order under one name. Arguments: SEEDS TOPIC REPLAYING NUMBER... */
public class Rows {
  public static void main(String[] a) throws Exception {
    ProducerOptions options = ProducerOptions.DEFAULT.withReplaying(Boolean.parseBoolean(a[2]));
    try (Braid braid = Braid.connect(a[0]);
        NamedProducer producer = braid.namedProducer(a[1], "outbox", options)) {
      for (int i = 3; i < a.length; i++) {
        String number = a[i];
        producer
            .send(Long.parseLong(number), Message.of("k", "order", ("row" + number).getBytes()))
            .whenComplete(
                (it, e) -> System.out.println(number + " " + (e == null ? it.status() : e)));
      }
      producer.flush();
      System.out.println("flushed");
    } catch (SendException e) {
      System.out.println("flush threw");
    }
  }
}
