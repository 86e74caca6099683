import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.concurrent.*;

/**
 * Sends one message as the guide's PatientSender does, and prints each answer. Arguments: SEEDS
 * TOPIC
 */
public class Patient {
  static CompletableFuture<MessageId> untilSaved(
      Producer producer, CompletableFuture<MessageId> sent) {
    return sent.exceptionallyCompose(
        failure -> {
          System.out.println(failure);
          return failure instanceof SendException it && it.isRetriable()
              ? untilSaved(producer, producer.resend(it))
              : CompletableFuture.failedFuture(failure);
        });
  }

  public static void main(String[] a) {
    try (Braid braid = Braid.connect(a[0])) {
      Producer producer = braid.producer(a[1]);
      producer.ready().join();
      CompletableFuture<MessageId> sent;
      synchronized (producer) {
        sent = untilSaved(producer, producer.send(Message.of("k", "order", "patient".getBytes())));
      }
      System.out.println("sent");
      System.out.println(sent.handle((id, e) -> e == null ? "saved" : "failed for good").join());
    }
  }
}
