package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.Test;

/** Netty silently ignores an option that belongs to another transport. */
class KeepAliveTest {
  @Test
  void itIsSetOnAnEpollSocket() {
    assumeTrue(Epoll.isAvailable());
    assertEnabled(new EpollSocketChannel(), EpollChannelOption.TCP_KEEPIDLE);
  }

  @Test
  void itIsSetOnANioSocket() {
    assertEnabled(new NioSocketChannel(), NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE));
  }

  private static void assertEnabled(Channel socket, ChannelOption<Integer> idleSeconds) {
    try {
      KeepAlive.enable(socket);
      assertThat(socket.config().getOption(ChannelOption.SO_KEEPALIVE)).isTrue();
      assertThat(socket.config().getOption(idleSeconds)).isEqualTo(20);
    } finally {
      socket.unsafe().closeForcibly();
    }
  }
}
