package dev.braid.gateway;

import static java.util.Objects.requireNonNull;

import dev.braid.net.ConnectionSlots;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the port's connections. One with an open stream is paid for from its principal's memory.
 * Any other holds one of a fixed number of {@link ConnectionSlots}, for a limited time.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
public final class Connections {
  private static final int IDLE_CONNECTIONS = 512;
  private static final Duration CHANCE = Duration.ofSeconds(1);
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(10);

  /** Used on its socket's thread. */
  public final class Connection extends ChannelInboundHandlerAdapter {
    private final Channel socket;
    private int streams;
    private long heardAt = System.nanoTime();

    private Connection(Channel socket) {
      this.socket = socket;
      socket.pipeline().addFirst(this);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      heardAt = System.nanoTime();
      context.fireChannelRead(bytes);
    }

    /** If only by a ping. With several streams it may be a proxy's, and speaks for none of them. */
    public boolean hasHeardItsOnlyClientWithin(long nanos) {
      return streams == 1 && System.nanoTime() - heardAt <= nanos;
    }

    public void onStreamOpened() {
      if (streams++ == 0) {
        slots.leave(socket);
      }
    }

    /** The close is queued, so that the stream's status is written first. */
    public void onStreamClosed() {
      if (--streams == 0 && socket.isActive() && !slots.seat(socket)) {
        socket.eventLoop().execute(socket::close);
      }
    }
  }

  private final ConnectionSlots slots;
  private final Map<SocketAddress, Connection> byClient = new ConcurrentHashMap<>();

  public Connections(EventLoop acceptor) {
    this.slots = new ConnectionSlots(IDLE_CONNECTIONS, CHANCE, IDLE_LIMIT, acceptor);
  }

  public Connection from(SocketAddress client) {
    return requireNonNull(byClient.get(client));
  }

  public ServerChannel newServerChannel(Gateway gateway) {
    ServerChannel listener = gateway.newServerChannel();
    listener.pipeline().addLast(new Admission());
    return listener;
  }

  private final class Admission extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      Channel socket = (Channel) message;
      SocketAddress client = socket.remoteAddress();
      if (byClient.containsKey(client) || !slots.seat(socket)) {
        socket.unsafe().closeForcibly();
        return;
      }
      byClient.put(client, new Connection(socket));
      context.fireChannelRead(socket);
      socket
          .closeFuture()
          .addListener(
              _ -> {
                byClient.remove(client);
                slots.leave(socket);
              });
    }
  }
}
