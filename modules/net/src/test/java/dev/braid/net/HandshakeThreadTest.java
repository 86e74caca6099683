package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakeThreadTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final ConnectionSlots slots =
      new ConnectionSlots(100, DAY, DAY, GlobalEventExecutor.INSTANCE);
  private final HandshakeThread handshaker = new HandshakeThread("handshakes", slots);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AfterEach
  void stop() {
    Transport.stop(handshaker.thread);
  }

  @Test
  void beginsOneATurnTheNewestOfTheLeastCrowdedFirst() throws Exception {
    Channel lone = seat("10.0.0.1");
    Channel older = seat("10.0.0.2");
    Channel newer = seat("10.0.0.2");
    Channel gone = seat("10.0.0.2");
    handshaker.thread.execute(
        () -> {
          queue(lone, "lone");
          queue(older, "older");
          queue(newer, "newer");
          queue(gone, "gone");
          gone.close().syncUninterruptibly();
        });
    for (String name : new String[] {"lone", "newer", "older"}) {
      assertThat(events.take()).isEqualTo(name);
      assertThat(events.take()).isEqualTo("other work");
    }
  }

  private void queue(Channel socket, String name) {
    handshaker.queue(
        socket,
        () -> {
          events.add(name);
          handshaker.thread.execute(() -> events.add("other work"));
        });
  }

  private Channel seat(String host) {
    Channel socket =
        new EmbeddedChannel() {
          @Override
          public SocketAddress remoteAddress() {
            return new InetSocketAddress(host, 1);
          }
        };
    assertThat(slots.seat(socket)).isTrue();
    return socket;
  }
}
