import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Message;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;

/** Sends rows one by one under one name, and counts the answers. Arguments: SEEDS FROM TO */
public class Replay {
  public static void main(String[] args) {
    Map<String, Integer> answers = new TreeMap<>();
    int row = Integer.parseInt(args[1]);
    try (Braid braid = Braid.connect(args[0]);
        NamedProducer producer = braid.namedProducer("payments", "outbox", replaying())) {
      for (; row < Integer.parseInt(args[2]); row++) {
        var message = Message.of("m" + row % 20, "o" + row % 100, ("row-" + row).getBytes());
        answers.merge(producer.send(row, message).join().status().name(), 1, Integer::sum);
      }
      System.out.println(answers);
    } catch (CompletionException e) {
      System.out.println(answers + ", and row " + row + " failed: " + e.getCause().getMessage());
    }
  }

  /** Release a5a6928b has no such option, and always behaves as if it were set. */
  private static ProducerOptions replaying() {
    try {
      var setter = ProducerOptions.class.getMethod("withReplaying", boolean.class);
      return (ProducerOptions) setter.invoke(ProducerOptions.DEFAULT, true);
    } catch (ReflectiveOperationException e) {
      return ProducerOptions.DEFAULT;
    }
  }
}
