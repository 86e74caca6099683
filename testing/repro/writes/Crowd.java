import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Producers with default options each send one message. Arguments: seeds, producers, how many at
 * once, bytes.
 */
public class Crowd {
  public static void main(String[] args) throws Exception {
    Braid braid = Braid.connect(args[0]);
    int count = Integer.parseInt(args[1]), atOnce = Integer.parseInt(args[2]);
    List<Producer> producers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      producers.add(braid.producer("payments"));
      producers.get(i).send(Message.of("merchant-" + i, "first", new byte[1])).join();
    }
    byte[] value = new byte[Integer.parseInt(args[3])];
    Map<String, Integer> answers = new ConcurrentSkipListMap<>();
    Semaphore room = new Semaphore(atOnce);
    long began = System.nanoTime();
    for (int i = 0; i < count; i++) {
      room.acquire();
      producers
          .get(i)
          .send(Message.of("merchant-" + i, "statement", value))
          .whenComplete(
              (id, failure) -> {
                answers.merge(
                    failure == null
                        ? "saved"
                        : failure.getMessage().replaceAll(" (node|log) \\d.*", " $1 N"),
                    1,
                    Integer::sum);
                room.release();
              });
    }
    room.acquire(atOnce);
    long millis = (System.nanoTime() - began) / 1_000_000;
    System.out.printf("%s in %d ms%n", answers, millis);
    System.exit(answers.keySet().equals(Set.of("saved")) ? 0 : 3);
  }
}
