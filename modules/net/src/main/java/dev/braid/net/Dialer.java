package dev.braid.net;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Dials connections that live on the loop's own thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Dialer implements Network {
  private static final int CONNECT_MILLIS = 3_000;

  private final NettyLoop loop;
  private final Bootstrap sockets;
  private final Optional<Tls> tls;
  private final Map<Address, HandshakeLimiter> limiters = new HashMap<>();

  Dialer(NettyLoop loop, Optional<Tls> tls) {
    this.tls = tls;
    this.loop = loop;
    this.sockets =
        new Bootstrap()
            .group(loop.thread)
            .channelFactory(Transport.sockets())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.RECVBUF_ALLOCATOR, Transport.READS);
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    NettyConnection connection = NettyConnection.dialling(loop, listener);
    var unused =
        Lookups.of(address.host())
            .whenComplete(
                (found, failure) ->
                    later(
                        failure != null
                            ? connection::onClosed
                            : () ->
                                dial(
                                    address,
                                    new InetSocketAddress(found, address.port()),
                                    connection)));
    return connection;
  }

  private void dial(Address address, InetSocketAddress found, NettyConnection connection) {
    if (tls.isPresent()) {
      CompletableFuture<Boolean> shaken = connection.awaitHandshake();
      limiters
          .computeIfAbsent(address, unused -> new HandshakeLimiter(this::later))
          .enter(() -> dialTls(address, found, connection, shaken), shaken);
      return;
    }
    ChannelFuture dialled = sockets.clone().handler(new FrameReader(connection)).connect(found);
    dialled.addListener(
        done -> {
          if (done.isSuccess()) {
            connection.attach(dialled.channel());
          } else {
            later(connection::onClosed);
          }
        });
  }

  private void dialTls(
      Address address,
      InetSocketAddress found,
      NettyConnection connection,
      CompletableFuture<Boolean> shaken) {
    ChannelInitializer<Channel> pipeline =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            socket
                .pipeline()
                .addLast(
                    tls.get().dial(address),
                    new Handshake(address, connection),
                    new FrameReader(connection));
          }
        };
    ChannelFuture dialled = sockets.clone().handler(pipeline).connect(found);
    dialled.addListener(
        done -> {
          if (done.isSuccess()) {
            dialled.channel().closeFuture().addListener(closed -> later(connection::onClosed));
          } else {
            later(connection::onClosed);
          }
        });
    shaken.thenAccept(
        inTime -> {
          if (!inTime && dialled.channel().isOpen()) {
            dialled.channel().close();
          }
        });
  }

  private void later(Runnable task) {
    if (!loop.thread.isShuttingDown()) {
      loop.execute(task);
    }
  }
}
