import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.util.concurrent.atomic.*;

/**
 * A relay runs the guide's loop, with a producer for each batch, beside an ordinary producer.
 * Another thread closes their Braid. The control lets the relay end first. Arguments: seeds, case.
 */
public class Late {
  public static void main(String[] args) throws Exception {
    int rounds = 10, hung = 0;
    AtomicLong unanswered = new AtomicLong();
    for (int round = 0; round < rounds; round++) {
      Braid braid = Braid.connect(args[0]);
      String name = "outbox-" + round;
      AtomicBoolean stopping = new AtomicBoolean();
      Thread relay =
          Thread.ofPlatform()
              .start(
                  () -> {
                    try {
                      for (long n = 0; !stopping.get(); n += 100) {
                        try (NamedProducer producer = braid.namedProducer("payments", name)) {
                          for (long row = n; row < n + 100; row++) {
                            producer
                                .send(row, message(row))
                                .whenComplete((receipt, failure) -> unanswered.decrementAndGet());
                            unanswered.incrementAndGet();
                          }
                          producer.flush();
                        } catch (SendException failed) {
                          n -= 100; // "Start a new producer, and replay."
                        }
                      }
                    } catch (RuntimeException closed) {
                      // Any error will do.
                    }
                  });
      Producer other = braid.producer("payments");
      Thread.sleep(300);
      if (args[1].equals("control")) {
        stopping.set(true);
        relay.join();
      }
      for (int n = 0; n < 30_000; n++) other.send(message(n));
      braid.close();
      stopping.set(true);
      relay.join(hung == 0 ? 65_000 : 3_000); // Once, for longer than any deadline.
      hung += relay.isAlive() ? 1 : 0;
      if (relay.isAlive()) System.out.println("round " + round + " hangs in " + where(relay));
    }
    System.out.printf(
        "the relay hung in %d of %d rounds; %d sends were never answered%n",
        hung, rounds, unanswered.get());
    System.exit(hung > 0 || unanswered.get() > 0 ? 3 : 0);
  }

  static Message message(long n) {
    return Message.of("merchant-" + n % 1_000, "order-" + n, new byte[40]);
  }

  static String where(Thread thread) {
    String outermost = "";
    for (StackTraceElement frame : thread.getStackTrace()) {
      if (frame.getClassName().startsWith("dev.braid")) outermost = frame.toString();
    }
    return outermost;
  }
}
