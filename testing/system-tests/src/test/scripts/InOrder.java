import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * SEEDS TOPIC RATE SECONDS BYTES [CREDENTIALS]: sends, and ends with 0 if all comes back in order.
 */
public final class InOrder {
  private static final int KEYS = 500;
  private static final int[] next = new int[KEYS];
  private static final Semaphore inOrder = new Semaphore(0);
  private static final AtomicInteger gaps = new AtomicInteger();

  public static void main(String[] arguments) throws InterruptedException {
    int rate = Integer.parseInt(arguments[2]);
    int count = rate * Integer.parseInt(arguments[3]);
    int bytes = Integer.parseInt(arguments[4]);
    Braid.Builder builder = Braid.builder().seeds(Address.parseAll(arguments[0]));
    if (arguments.length > 5) {
      builder.credentials(Path.of(arguments[5]));
    }
    boolean isWhole;
    try (Braid braid = builder.build()) {
      braid.worker(arguments[1], "ledger", InOrder::check).ready().join();
      Producer producer = braid.producer(arguments[1]);
      long began = System.nanoTime();
      for (int i = 0; i < count; i++) {
        LockSupport.parkNanos(began + i * (1_000_000_000L / rate) - System.nanoTime());
        producer.send(
            Message.of("k" + i % KEYS, "s", ByteBuffer.allocate(bytes).putInt(i).array()));
      }
      producer.flush();
      isWhole = inOrder.tryAcquire(count, 20, TimeUnit.SECONDS);
    }
    System.out.printf(
        "Java %d: all %d in order: %b; %d gaps%n",
        Runtime.version().feature(), count, isWhole, gaps.get());
    System.exit(isWhole && gaps.get() == 0 ? 0 : 1);
  }

  private static void check(Delivery delivery) {
    int number = ByteBuffer.wrap(delivery.message().value()).getInt();
    if (number / KEYS == next[number % KEYS]) {
      next[number % KEYS]++;
      inOrder.release();
    } else if (number / KEYS > next[number % KEYS]) {
      gaps.incrementAndGet();
    }
  }
}
