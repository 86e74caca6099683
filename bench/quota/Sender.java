import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * SEEDS CREDENTIALS TOPIC START-EPOCH-SECOND RATE...: sends messages of 1,000 bytes at each rate in
 * turn, from new producers, and prints how many were saved and how soon.
 */
public final class Sender {
  private static final int PHASE_SECONDS = 10;
  private static final int PAUSE_SECONDS = 3;
  private static final int PRODUCERS = 4;

  public static void main(String[] arguments) {
    long second = Long.parseLong(arguments[3]);
    try (Braid braid =
        Braid.builder()
            .seeds(Address.parseAll(arguments[0]))
            .credentials(Path.of(arguments[1]))
            .build()) {
      for (int phase = 4; phase < arguments.length; phase++) {
        List<Producer> producers =
            Stream.generate(() -> braid.producer(arguments[2], ProducerOptions.DEFAULT))
                .limit(PRODUCERS)
                .toList();
        producers.forEach(it -> it.ready().join());
        while (System.currentTimeMillis() < second * 1_000) {
          LockSupport.parkUntil(second * 1_000);
        }
        Histogram waits = send(producers, Integer.parseInt(arguments[phase]));
        producers.forEach(Producer::abort);
        System.out.printf(
            "%s offered %5s/s saved %5d/s median %6.1f ms p99 %6.1f ms%n",
            arguments[2],
            arguments[phase],
            waits.getTotalCount() / PHASE_SECONDS,
            waits.getValueAtPercentile(50) / 1e6,
            waits.getValueAtPercentile(99) / 1e6);
        second += PHASE_SECONDS + PAUSE_SECONDS;
      }
    }
  }

  private static Histogram send(List<Producer> producers, int rate) {
    Histogram waits = new ConcurrentHistogram(3);
    long began = System.nanoTime();
    for (int i = 0; i < rate * PHASE_SECONDS; i++) {
      long due = began + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      producers
          .get(i % PRODUCERS)
          .send(Message.of("key-" + i, "", new byte[1_000]))
          .thenRun(() -> waits.recordValue(Math.max(0, System.nanoTime() - due)));
    }
    LockSupport.parkNanos(500_000_000);
    return waits;
  }
}
