import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Sends rows one by one under one name, and counts the answers. Arguments: SEEDS FROM TO [KEYS] */
public class Replay {
  public static void main(String[] args) {
    Map<String, Integer> answers = new TreeMap<>();
    int row = Integer.parseInt(args[1]);
    var builder = Braid.builder().seeds(Address.parseAll(args[0]));
    try (Braid braid = (args.length > 3 ? builder.credentials(Path.of(args[3])) : builder).build();
        NamedProducer producer =
            braid.namedProducer(
                "payments", "outbox", ProducerOptions.DEFAULT.withReplaying(true))) {
      for (; row < Integer.parseInt(args[2]); row++) {
        var message = Message.of("m" + row % 20, "o" + row % 100, ("row-" + row).getBytes());
        answers.merge(answer(producer.send(row, message)), 1, Integer::sum);
      }
      System.out.println(answers);
    } catch (CompletionException e) {
      System.out.println(answers + ", and row " + row + " failed: " + e.getCause().getMessage());
    }
  }

  /** By its name, so that this compiles with the last release too. */
  private static String answer(CompletableFuture<NamedProducer.Receipt> sent) {
    try {
      return sent.join().status().name();
    } catch (CompletionException e) {
      if (e.getCause().getClass().getSimpleName().equals("UnprovedException")) {
        return "UNPROVED";
      }
      throw e;
    }
  }
}
