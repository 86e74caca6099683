package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that would wait for an hour, on a node that never answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterruptedClientTest {
  private ServerSocket mute;
  private Braid braid;

  @BeforeEach
  void start() throws IOException {
    mute = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    Address address = new Address(mute.getInetAddress().getHostAddress(), mute.getLocalPort());
    braid = Braid.builder().seeds(List.of(address)).timeout(Duration.ofHours(1)).build();
  }

  @AfterEach
  void stop() throws IOException {
    braid.close();
    mute.close();
  }

  @Test
  void anInterruptEndsAnOperation() throws Exception {
    interrupt(() -> braid.admin().deleteTopic("pay"));
  }

  @Test
  void anInterruptEndsTheStartOfANamedProducer() throws Exception {
    interrupt(() -> braid.namedProducer("pay", "outbox"));
  }

  @Test
  void anInterruptedThreadBeginsNoOperation() {
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> braid.admin().deleteTopic("pay")).hasMessageContaining("before");
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void anInterruptThatACallbackLeavesBehindDoesNotReachTheNext() throws Exception {
    Producer producer =
        braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Duration.ofHours(1)));
    BlockingQueue<Boolean> interrupted = new LinkedBlockingQueue<>();
    for (int i = 0; i < 2; i++) {
      var unused =
          producer
              .send(Message.of("shop", "order", new byte[1]))
              .whenComplete(
                  (id, failure) -> {
                    interrupted.add(Thread.currentThread().isInterrupted());
                    Thread.currentThread().interrupt();
                  });
    }
    producer.abort();

    assertThat(List.of(interrupted.take(), interrupted.take())).containsOnly(false);
  }

  private void interrupt(ThrowingCallable call) throws Exception {
    FutureTask<Boolean> staysInterrupted =
        new FutureTask<>(
            () -> {
              assertThatThrownBy(call)
                  .isInstanceOf(BraidException.class)
                  .hasMessageContaining("may have been carried out");
              return Thread.currentThread().isInterrupted();
            });
    Thread caller = new Thread(staysInterrupted);
    caller.start();
    try (Socket unanswered = mute.accept()) {
      caller.interrupt();
      assertThat(staysInterrupted.get()).isTrue();
    }
  }
}
