package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that would wait for an hour, on a node that never answers. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class InterruptedAdminTest {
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
