package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import jdk.net.ExtendedSocketOptions;

/**
 * Has the kernel break an accepted socket whose other end has not answered for 45 s. A client whose
 * machine loses power closes nothing, and on Linux's defaults would keep its seat for two hours.
 */
final class KeepAlive {
  private static final int IDLE_SECONDS = 20;
  private static final int INTERVAL_SECONDS = 5;
  private static final int PROBES = 5;
  private static final int SILENT_MILLIS = 1_000 * (IDLE_SECONDS + PROBES * INTERVAL_SECONDS);

  private KeepAlive() {}

  static void enable(Channel socket) {
    ChannelConfig config = socket.config();
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    if (socket instanceof NioSocketChannel) {
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), IDLE_SECONDS);
      config.setOption(
          NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), INTERVAL_SECONDS);
      config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), PROBES);
    } else {
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, IDLE_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, INTERVAL_SECONDS);
      config.setOption(EpollChannelOption.TCP_KEEPCNT, PROBES);
      // No probe is sent while a reply is unacknowledged, and that is resent for 15 minutes.
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENT_MILLIS);
    }
  }
}
