package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Handler;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * {@code group describe} shows true lag.
 *
 * <p>Trigger: one order has a backlog of 3,000 messages, each of which takes its handler a second,
 * and none of which fails. The lane's other orders go on at about 500 a second.
 */
@Tag("slow")
class SlowSliceLagIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** A handler that throws is the control, since that slice is counted. */
  @ParameterizedTest(name = "its handler {0}")
  @ValueSource(strings = {"throws", "is slow"})
  void lagIsWithinAFactorOfFour(String how) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    AtomicInteger owed = new AtomicInteger();
    Handler handler =
        it -> {
          if (it.message().subKey().equals("large") && how.equals("throws")) {
            throw new IllegalStateException("on purpose");
          } else if (it.message().subKey().equals("large")) {
            Thread.sleep(1_000);
          }
          owed.decrementAndGet();
        };
    cluster.braid.worker("payments", "ledger", handler).ready().join();
    cluster.braid.worker("payments", "ledger", handler).ready().join();
    Producer producer = cluster.braid.producer("payments");
    for (int i = 0; i < 33_000; i++) {
      owed.incrementAndGet();
      String key = i < 3_000 ? "merchant" : "merchant-" + i % 5;
      var _ = producer.send(Message.of(key, i < 3_000 ? "large" : "order-" + i % 499, new byte[1]));
      if (i >= 3_000 && i % 5 == 0) {
        Wait.millis(10);
      }
    }
    producer.flush();
    Wait.millis(3_000);

    long shown =
        cluster.admin.inspect(cluster.admin.cluster()).stream()
            .flatMap(it -> it.lanes().stream())
            .flatMap(it -> it.cursors().stream())
            .mapToLong(NodeReport.OfCursor::lagMessages)
            .sum();
    System.out.println(how + ": " + owed + " owed, " + shown + " shown");
    assertThat(shown).isBetween(owed.get() / 4L, owed.get() * 4L);
  }
}
