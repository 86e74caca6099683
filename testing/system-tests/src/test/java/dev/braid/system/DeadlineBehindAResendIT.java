package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A send is retried until its deadline, and then fails.
 *
 * <p>Trigger: in an outage, another order's send ends as unknown, and the application resends it
 * after a pause. A send that was made during that pause has its own, earlier, deadline.
 */
@Tag("slow")
class DeadlineBehindAResendIT {
  private static final long DEADLINE_MILLIS = 6_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Without the resend it is the control. */
  @ParameterizedTest(name = "the other order is resent: {0}")
  @ValueSource(booleans = {false, true})
  void aSendFailsAtItsOwnDeadline(boolean resent) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofMillis(DEADLINE_MILLIS));
    try (Producer producer = cluster.braid.producer("payments", options)) {
      producer.send(event("order-0")).join();
      cluster.processes.node(1).pause();
      SendException unknown = failureOf(producer.send(event("order-1")));

      long start = System.nanoTime();
      var later = producer.send(event("order-2"));
      Wait.millis(DEADLINE_MILLIS - 1_000);
      var _ = resent ? producer.resend(unknown) : null;
      var _ = failureOf(later);
      long millis = (System.nanoTime() - start) / 1_000_000;
      cluster.processes.node(1).resume();

      assertThat(millis).as("ms until it failed").isLessThan(DEADLINE_MILLIS + 2_000);
    }
  }

  private static SendException failureOf(CompletableFuture<?> sent) {
    return (SendException) sent.handle((_, failure) -> failure).join();
  }

  private static Message event(String order) {
    return Message.of("merchant", order, new byte[1]);
  }
}
