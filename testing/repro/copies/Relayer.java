import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Sends rows under one name, about 4,000 a second, until one fails. It prints the oldest row that
 * is unconfirmed, the first that it did not send, and the answers. Arguments: SEEDS FROM TO
 * [replaying]
 */
public class Relayer {
  public static void main(String[] args) throws Exception {
    ProducerOptions options = ProducerOptions.DEFAULT.withReplaying(args.length > 3);
    int row = Integer.parseInt(args[1]);
    int oldest = row;
    List<CompletableFuture<NamedProducer.Receipt>> receipts = new ArrayList<>();
    NamedProducer producer = Braid.connect(args[0]).namedProducer("payments", "outbox", options);
    try {
      for (; row < Integer.parseInt(args[2]); row++) {
        var message = Message.of("m" + row % 97, "o" + row % 1000, ("row-" + row).getBytes());
        receipts.add(producer.send(row, message));
        if (receipts.getLast().isCompletedExceptionally()) {
          break;
        }
        Thread.sleep(row % 4 == 0 ? 1 : 0);
      }
    } catch (SendException e) {
      // The producer has stopped.
    }
    Map<String, Integer> answers = new TreeMap<>();
    String failure = "";
    try {
      for (var receipt : receipts) {
        answers.merge(receipt.join().status().name(), 1, Integer::sum);
        oldest++;
      }
    } catch (CompletionException e) {
      failure = e.getCause().getMessage();
    }
    System.out.println(oldest + " " + row + " " + answers + " " + failure);
    System.exit(0);
  }
}
