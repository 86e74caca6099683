package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No fault is injected: one call of the handler is slow, and well within its 30 s timeout. */
@Tag("slow")
class SlowCallIT {
  private static final int SLOW_SECONDS = 10;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private record Call(int worker, int step, double began, double ended) {}

  /** With {@code always} false, only the first call for that message is slow, as on a row lock. */
  @ParameterizedTest(name = "{0} lanes, {1} workers, always slow: {2}")
  @CsvSource({"8, 2, false", "40, 4, false", "40, 4, true"})
  void aSlowCallKeepsItsSliceUntilTheHandlerTimeout(int lanes, int workers, boolean always) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("payments", lanes, TopicSettings.DEFAULT);
    List<Call> calls = new CopyOnWriteArrayList<>();
    AtomicLong slowCalls = new AtomicLong();
    AtomicLong longestOfOthers = new AtomicLong();
    long zero = System.nanoTime();
    for (int i = 0; i < workers; i++) {
      int worker = i;
      cluster.braid.worker(
          "payments",
          "ledger",
          delivery -> {
            long began = System.nanoTime();
            long value = ByteBuffer.wrap(delivery.message().value()).getLong();
            if (!delivery.message().key().equals("slow")) {
              longestOfOthers.accumulateAndGet(began - value, Math::max);
              Thread.sleep(2);
              return;
            }
            boolean slow = value == 1 && (slowCalls.getAndIncrement() == 0 || always);
            Thread.sleep(slow ? 1_000 * SLOW_SECONDS : 2);
            calls.add(
                new Call(
                    worker, (int) value, (began - zero) / 1e9, (System.nanoTime() - zero) / 1e9));
          });
    }
    Producer producer = cluster.braid.producer("payments");
    for (int i = 0; i < 100 * 50; i++) {
      var _ = producer.send(Message.of("merchant" + i % 997, "order" + i, of(System.nanoTime())));
      if (i == 100 * 8) {
        longestOfOthers.set(0);
        for (int step = 1; step <= 3; step++) {
          var _ = producer.send(Message.of("slow", "order", of(step)));
        }
      }
      Wait.millis(10);
    }
    calls.forEach(call -> System.out.printf("%s%n", call));
    System.out.printf(
        "slow calls begun %d; other keys' longest wait %.1f s%n",
        slowCalls.get(), longestOfOthers.get() / 1e9);

    assertThat(calls.stream().map(Call::step)).as("in order of ending").containsExactly(1, 2, 3);
  }

  private static byte[] of(long value) {
    return ByteBuffer.allocate(8).putLong(value).array();
  }
}
