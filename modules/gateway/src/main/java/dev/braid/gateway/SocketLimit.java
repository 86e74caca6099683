package dev.braid.gateway;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Network;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Optional;
import java.util.concurrent.Semaphore;

/**
 * Keeps a gateway's sockets, accepted and dialled, within its part of the node's open files.
 * Accepted ones may have only half, since each needs some to the nodes.
 */
@ChannelHandler.Sharable
final class SocketLimit extends ChannelInboundHandlerAdapter {
  private final Semaphore free;
  private final Semaphore acceptable;
  private final int reserve;

  SocketLimit(int sockets, MeterRegistry meters) {
    this.free = new Semaphore(sockets);
    this.acceptable = new Semaphore(sockets / 2);
    this.reserve = sockets / 8;
    Gauge.builder("braid.gateway.free.sockets", free::availablePermits)
        .description("How many more sockets the gateway may open, to clients and to nodes.")
        .register(meters);
  }

  /** The last few are for the clients that it has, when leaders move. */
  boolean hasRoomForAClient() {
    return free.availablePermits() > reserve;
  }

  /** In the pipeline of a listening socket. */
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel socket = (Channel) message;
    if (!hasRoomForAClient() || !acceptable.tryAcquire()) {
      socket.unsafe().closeForcibly();
    } else if (!free.tryAcquire()) {
      acceptable.release();
      socket.unsafe().closeForcibly();
    } else {
      context.fireChannelRead(socket);
      if (socket.isOpen()) {
        socket.closeFuture().addListener(_ -> onAcceptedClosed());
      } else { // A later handler has refused it, and so it has no thread.
        onAcceptedClosed();
      }
    }
  }

  private void onAcceptedClosed() {
    acceptable.release();
    free.release();
  }

  /** The same host, but that a dial beyond the limit fails. */
  Host limit(Host host) {
    Network network =
        (address, listener) -> {
          if (free.tryAcquire()) {
            return host.network().connect(address, new Counted(listener, free));
          }
          Connection refused = new Refused();
          host.loop().execute(() -> listener.onClosed(refused));
          return refused;
        };
    return new Host(host.loop(), network, host.random());
  }

  private record Counted(Connection.Listener listener, Semaphore free)
      implements Connection.Listener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {
      listener.onFrame(connection, frame);
    }

    @Override
    public void onReceiving(Connection connection) {
      listener.onReceiving(connection);
    }

    @Override
    public void onClosed(Connection connection) {
      free.release();
      listener.onClosed(connection);
    }
  }

  private static final class Refused implements Connection {
    @Override
    public Optional<String> dialFailure() {
      return Optional.of("the gateway has used its share of the node's open files");
    }

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public void send(byte[] frame) {}

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }
}
