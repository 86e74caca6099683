import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * The example of docs/named-producers.md. Arguments: the seeds, and the numbers of the outbox's
 * rows.
 */
public class Relay {
  public static void main(String[] args) throws Exception {
    Map<String, Integer> answers = new ConcurrentSkipListMap<>();
    try (Braid braid = Braid.connect(args[0]);
        NamedProducer producer = braid.namedProducer("payments", "outbox")) {
      for (String row : List.of(args).subList(1, args.length)) {
        producer
            .send(
                Long.parseLong(row),
                Message.of("merchant", "order-" + row, ("row-" + row).getBytes()))
            .whenComplete(
                (it, e) -> answers.merge(e == null ? "" + it.status() : "failed", 1, Integer::sum));
      }
      producer.flush();
      System.out.print("flushed, so the rows are deleted ");
    } catch (RuntimeException e) {
      System.out.print("threw " + e + " ");
    }
    System.out.println(answers);
  }
}
