import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Twenty names each send rows 0 to 99 but for one. Then each sends that one, and reuses number 95.
 */
public class Numbers {
  static Braid braid;

  public static void main(String[] args) {
    braid = Braid.connect(args[0]);
    Map<String, Integer> skipped = new TreeMap<>(), reused = new TreeMap<>();
    for (int name = 0; name < 20; name++) {
      try (NamedProducer producer = braid.namedProducer("payments", "outbox-" + name)) {
        for (int n = 0; n < 100; n++) {
          if (n != 50) producer.send(n, row(name, n)).join();
        }
      }
      skipped.merge(answer(name, 50, row(name, 50)), 1, Integer::sum);
      reused.merge(answer(name, 95, row(name, -95)), 1, Integer::sum);
    }
    ClusterView view = braid.admin().cluster();
    long stored = 0;
    for (LaneInfo lane : view.lanes()) {
      long offset = 0;
      for (Page page;
          (page = braid.admin().readLane(lane.id(), lane.range(), offset)).to() > offset; )
        offset = page.to();
      stored += offset;
    }
    System.out.printf(
        "%d seals; %d messages are stored beyond the first 1,980%n",
        view.seals().size(), stored - 1_980);
    System.out.println("skipped numbers: " + skipped + "\nreused numbers: " + reused);
    // A log that has not passed 95 stores it, and says so: see number-reused-across-logs.
    int confirmed = 20 - reused.getOrDefault("conflict", 0);
    boolean isTrue = confirmed == stored - 1_980 && confirmed == reused.getOrDefault("STORED", 0);
    System.exit(skipped.equals(Map.of("conflict", 20)) && isTrue ? 0 : 3);
  }

  static Message row(int name, int n) {
    return Message.of("merchant-" + name + "-" + n, "order", new byte[10]);
  }

  static String answer(int name, int number, Message message) {
    try (NamedProducer producer = braid.namedProducer("payments", "outbox-" + name)) {
      return producer.send(number, message).join().status().name();
    } catch (CompletionException e) {
      if (e.getCause() instanceof NumberConflictException) return "conflict";
      throw e;
    }
  }
}
