import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.concurrent.CompletionException;

/**
 * Sends one row, and another once the file 'cut' exists. Or splits the lane. Arguments: seeds,
 * "send" or "split".
 */
public class Patient {
  public static void main(String[] args) throws Exception {
    Braid braid = Braid.connect(args[0]);
    if (args[1].equals("split")) {
      braid.admin().splitLane(braid.admin().cluster().lanes().get(0).id(), 2);
      return;
    }
    ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofMinutes(10));
    NamedProducer producer = braid.namedProducer("payments", "outbox", options);
    producer.send(1, Message.of("merchant", "order", new byte[1])).join();
    Files.createFile(Path.of("ready"));
    while (!Files.exists(Path.of("cut"))) Thread.sleep(50);
    long began = System.nanoTime();
    try {
      System.out.println(
          producer.send(2, Message.of("merchant", "order", new byte[2])).join().status());
    } catch (CompletionException e) {
      System.out.printf(
          "failed after %d s of 600: %s%n",
          (System.nanoTime() - began) / 1_000_000_000, e.getCause().getMessage());
      System.exit(3);
    }
  }
}
