package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ConnectionSlotsTest {
  private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
  private final ConnectionSlots slots =
      new ConnectionSlots(1, Duration.ZERO, Duration.ofSeconds(1), thread);
  private final Channel socket =
      new EmbeddedChannel() {
        @Override
        public SocketAddress remoteAddress() {
          return new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
        }
      };

  @AfterEach
  void stop() {
    thread.shutdownNow();
  }

  @Test
  void aSocketIsNotCutOffForTheTimeThatItsThreadWasBusy() throws Exception {
    CompletableFuture<Void> closed = new CompletableFuture<>();
    socket.closeFuture().addListener(done -> closed.complete(null));

    Future<Future<Boolean>> isOpenAtItsTurn =
        thread.submit(
            () -> {
              slots.seat(socket);
              Thread.sleep(1_500);
              return thread.submit(socket::isOpen); // Behind the sweep, which is overdue.
            });

    assertThat(isOpenAtItsTurn.get().get()).isTrue();
    closed.get();
  }
}
