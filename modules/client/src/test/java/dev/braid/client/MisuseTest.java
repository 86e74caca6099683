package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an application may well do by mistake. The only node accepts, and never answers. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MisuseTest {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[0]);
  private static final ProducerOptions ONE_AT_A_TIME =
      ProducerOptions.DEFAULT
          .withBufferBytes(1)
          .withMaxBlock(Duration.ofHours(1))
          .withDeadline(Duration.ofHours(1));

  private final ServerSocket node = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
  private final Braid braid = Braid.connect("127.0.0.1:" + node.getLocalPort());

  MisuseTest() throws IOException {}

  @AfterEach
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void close() throws IOException {
    braid.close();
    node.close();
  }

  @Test
  void aSendFromACallbackDoesNotWaitForRoomThatOnlyItsThreadCanMake() {
    Producer full = braid.producer("payments", ONE_AT_A_TIME);
    var unused = full.send(MESSAGE);

    assertThatThrownBy(() -> inACallback(() -> full.send(MESSAGE).join()))
        .cause()
        .isInstanceOf(SendException.class)
        .hasMessage("not written: the producer's buffer is full");
    full.abort();
  }

  @Test
  void aCallbackIsRefusedWhateverWouldWaitForItsOwnThread() {
    Producer producer = braid.producer("payments", ONE_AT_A_TIME);
    var unused = producer.send(MESSAGE);

    for (Runnable wait : new Runnable[] {producer::flush, braid.admin()::cluster}) {
      assertThatThrownBy(() -> inACallback(wait)).hasCauseInstanceOf(IllegalStateException.class);
    }
    inACallback(producer::stats);
    producer.abort();
  }

  @Test
  void aDeadlineTooFarOffToCountIsNeverReached() {
    Duration forEver = Duration.ofMillis(Long.MAX_VALUE);
    Producer producer =
        braid.producer(
            "payments", ProducerOptions.DEFAULT.withDeadline(forEver).withMaxBlock(forEver));
    var sent = producer.send(MESSAGE);

    assertThatThrownBy(() -> sent.get(500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    assertThat(producer.ready()).isNotDone();
    producer.abort();
  }

  /** It would be given no slices, and never say why. */
  @Test
  void aWorkerWithNoTimeForItsHandlerIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> WorkerOptions.DEFAULT.withHandlerTimeout(Duration.ZERO));
  }

  /** What it committed would never reach the copy. */
  @Test
  void aWorkerMayNotJoinThePartitionCopiers() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> braid.worker("payments", ".partitions", delivery -> {}))
        .withMessageContaining("partitioned copy");
  }

  /** Runs it on the client's thread, as a send fails. */
  private void inACallback(Runnable action) {
    Producer bait = braid.producer("payments", ONE_AT_A_TIME);
    CompletableFuture<?> done =
        bait.send(MESSAGE)
            .exceptionally(
                failure -> {
                  action.run();
                  return null;
                });
    bait.abort();
    done.join();
  }
}
