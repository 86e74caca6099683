package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * One producer's callback sends to another, whose buffer is full. {@link Producer#send} promises
 * that a send made in a callback does not wait for room.
 *
 * <p>With {@code threads(2)} the callback runs on another thread than that producer's. If it
 * waited, every producer and worker on that thread would stand still.
 */
@Timeout(60)
class CallbackAcrossThreadsTest {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[0]);
  private static final ProducerOptions ONE_AT_A_TIME =
      ProducerOptions.DEFAULT.withBufferBytes(1).withMaxBlock(Duration.ofSeconds(8));

  @Test
  void aSendFromACallbackDoesNotWaitForRoom() throws Exception {
    assertThat(millisInTheCallback(2)).isLessThan(2_000);
  }

  @Test
  void controlBothProducersShareOneThread() throws Exception {
    assertThat(millisInTheCallback(1)).isLessThan(2_000);
  }

  private static long millisInTheCallback(int threads) throws IOException {
    try (var silentNode = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
        Braid braid =
            Braid.builder()
                .seeds(Address.parseAll("127.0.0.1:" + silentNode.getLocalPort()))
                .threads(threads)
                .build()) {
      Producer payments = braid.producer("payments");
      Producer audit = braid.producer("audit", ONE_AT_A_TIME);
      var unused = audit.send(MESSAGE);

      CompletableFuture<Long> took =
          payments.send(MESSAGE).handle((id, failure) -> millisToSend(audit));
      payments.abort();

      long millis = took.join();
      audit.abort();
      return millis;
    }
  }

  private static long millisToSend(Producer producer) {
    long start = System.nanoTime();
    try {
      var unused = producer.send(MESSAGE);
    } catch (SendException full) {
      // As promised.
    }
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
  }
}
