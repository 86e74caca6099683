package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * A producer starts while no node answers, and the outage outlasts its deadline.
 *
 * <p>The retry that {@link Producer} documents must not spin on the shared thread, and {@link
 * Producer#ready} must end.
 */
@Timeout(60)
class StoppedProducerTest {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[100]);
  private static final int MOST_ATTEMPTS = 200_000;

  private final ServerSocket silentNode =
      new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
  private final Braid braid = Braid.connect("127.0.0.1:" + silentNode.getLocalPort());
  private final AtomicInteger attempts = new AtomicInteger();

  StoppedProducerTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    braid.close();
    silentNode.close();
  }

  @Test
  void theDocumentedRetryDoesNotSpinWhenAnOutageOutlastsTheDeadline() throws Exception {
    assertThat(attemptsInThreeSeconds(Duration.ofSeconds(1))).isLessThan(1_000);
  }

  @Test
  void controlTheDeadlineOutlastsTheOutage() throws Exception {
    assertThat(attemptsInThreeSeconds(Duration.ofSeconds(60))).isLessThan(1_000);
  }

  @Test
  void readyEndsWhenTheClientIsClosed() throws Exception {
    Producer producer =
        braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)));

    braid.close();
    Thread.sleep(3_000);

    assertThat(producer.ready()).isDone();
  }

  @Test
  void controlReadyEndsAtTheDeadlineIfTheClientStaysOpen() throws Exception {
    Producer producer =
        braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)));

    Thread.sleep(3_000);

    assertThat(producer.ready()).isDone();
  }

  private int attemptsInThreeSeconds(Duration deadline) throws InterruptedException {
    Producer producer = braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(deadline));
    var unused = sendUntilSaved(producer);
    Thread.sleep(3_000);
    producer.abort();
    return attempts.get();
  }

  /** As in the Javadoc of {@link Producer}, but for a bound that spares this test's heap. */
  private CompletableFuture<MessageId> sendUntilSaved(Producer producer) {
    return FakeProducers.untilSaved(
        producer,
        producer.send(MESSAGE),
        () -> assertThat(attempts.incrementAndGet()).isLessThan(MOST_ATTEMPTS));
  }
}
