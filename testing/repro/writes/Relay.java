import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** An outbox relay with default options. Arguments: seeds, and "sale PID", "merged" or "replay". */
public class Relay {
  static final int PER_SECOND = 80_000;
  static final Path OUTBOX = Path.of("outbox");

  static Message row(long n) {
    return Message.of(
        n % 100 == 0 ? "other-" + n % 7_000 : "brightmarrow", "order-" + n, new byte[40]);
  }

  static int lanes(Braid braid) {
    ClusterView view = braid.admin().cluster();
    return view.openLanes(view.topic("payments").orElseThrow().id()).size();
  }

  public static void main(String[] args) throws Exception {
    Braid braid = Braid.connect(args[0]);
    switch (args[1]) {
      case "sale" -> sale(braid, args[2]);
      case "replay" -> replay(braid);
      default -> {
        while (lanes(braid) > 1) Thread.sleep(500);
      }
    }
    System.exit(0);
  }

  /** A node freezes in the sale, and 0.7 s later the relay crashes. */
  static void sale(Braid braid, String node) throws Exception {
    NamedProducer producer = braid.namedProducer("payments", "outbox");
    BitSet confirmed = new BitSet();
    long began = System.nanoTime();
    int rows = PER_SECOND * 107 / 10;
    for (int n = 0; n < rows; n++) {
      while (n > (System.nanoTime() - began) / 1e9 * PER_SECOND) Thread.sleep(1);
      if (n == PER_SECOND * 10) new ProcessBuilder("bash", "-c", "kill -STOP " + node).start();
      int number = n;
      producer
          .send(n, row(n))
          .thenRun(
              () -> {
                synchronized (confirmed) {
                  confirmed.set(number);
                }
              });
    }
    synchronized (confirmed) {
      Files.writeString(OUTBOX, confirmed.nextClearBit(0) + " " + rows);
    }
    Runtime.getRuntime().halt(0);
  }

  /** From the oldest unconfirmed row, as the guide says. */
  static void replay(Braid braid) throws Exception {
    long[] span =
        Arrays.stream(Files.readString(OUTBOX).split(" ")).mapToLong(Long::parseLong).toArray();
    int lanes = lanes(braid);
    NamedProducer producer = braid.namedProducer("payments", "outbox");
    Map<String, Integer> answers = new ConcurrentSkipListMap<>();
    AtomicLong longest = new AtomicLong(), late = new AtomicLong();
    for (long n = span[0]; n < span[1]; n++) {
      long sent = System.nanoTime();
      producer
          .send(n, row(n))
          .whenComplete(
              (receipt, failure) -> {
                long millis = (System.nanoTime() - sent) / 1_000_000;
                longest.accumulateAndGet(millis, Math::max);
                late.addAndGet(millis > 5_000 ? 1 : 0);
                answers.merge(
                    failure == null ? receipt.status().name() : failure.getMessage(),
                    1,
                    Integer::sum);
              });
    }
    producer.close();
    System.out.printf("replayed %d rows into %d lanes: %s%n", span[1] - span[0], lanes, answers);
    System.out.printf("%d waited over 5 s, and the longest %d ms%n", late.get(), longest.get());
    System.exit(late.get() > 0 ? 3 : 0);
  }
}
