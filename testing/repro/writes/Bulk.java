import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Sends one statement for each of many merchants. Arguments: seeds, buffer in MiB, messages, bytes.
 */
public class Bulk {
  public static void main(String[] args) throws Exception {
    Braid braid = Braid.connect(args[0]);
    Producer producer =
        braid.producer(
            "payments",
            ProducerOptions.DEFAULT
                .withBufferBytes(Long.parseLong(args[1]) << 20)
                .withDirectConnections(Integer.getInteger("dc", 32)));
    Map<String, Integer> answers = new ConcurrentSkipListMap<>();
    AtomicLong longest = new AtomicLong();
    byte[] value = new byte[Integer.parseInt(args[3])];
    long began = System.nanoTime();
    for (int i = 0; i < Integer.parseInt(args[2]); i++) {
      var future = producer.send(Message.of("merchant-" + i, "statement", value));
      long sent = System.nanoTime();
      future.whenComplete(
          (id, failure) -> {
            longest.accumulateAndGet((System.nanoTime() - sent) / 1_000_000, Math::max);
            answers.merge(
                failure == null
                    ? "saved"
                    : failure.getMessage().replaceAll(" (node|log) \\d.*", " $1 N"),
                1,
                Integer::sum);
          });
    }
    producer.flush();
    System.out.printf(
        "%s in %d ms; the longest wait was %d ms; %d resends%n",
        answers,
        (System.nanoTime() - began) / 1_000_000,
        longest.get(),
        producer.stats().resends());
    System.exit(answers.keySet().equals(Set.of("saved")) ? 0 : 3);
  }
}
