package dev.braid.net;

import dev.braid.api.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Dials connections that live on the loop's own thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Dialer implements Network {
  private static final int CONNECT_MILLIS = 3_000;
  private static final int LOOKUP_THREADS = 4;
  private static final int WAITING_LOOKUPS = 32_768;

  /** Looking up a name blocks, which a loop must never do. */
  private static final Executor LOOKUPS = lookups();

  private final NettyLoop loop;
  private final Bootstrap sockets;
  private final Optional<Tls> tls;
  private final Map<Address, HandshakeLimiter> limiters = new HashMap<>();
  private OptionalInt localAddress = OptionalInt.empty();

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
    Runnable lookUp =
        () -> {
          InetSocketAddress found = new InetSocketAddress(address.host(), address.port());
          later(
              found.isUnresolved() ? connection::onClosed : () -> dial(address, found, connection));
        };
    if (NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host())) {
      lookUp.run();
    } else {
      try {
        LOOKUPS.execute(lookUp);
      } catch (RejectedExecutionException tooMany) {
        loop.execute(connection::onClosed);
      }
    }
    return connection;
  }

  private void dial(Address address, InetSocketAddress found, NettyConnection connection) {
    if (tls.isPresent()) {
      CompletableFuture<Boolean> handshake = connection.awaitHandshake();
      limiters
          .computeIfAbsent(address, unused -> new HandshakeLimiter(this::later))
          .enter(() -> dialTls(address, found, connection, handshake), handshake);
      return;
    }
    ChannelFuture dialled = connect(found, new FrameReader(connection));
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
      CompletableFuture<Boolean> handshake) {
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
    ChannelFuture dialled = connect(found, pipeline);
    dialled.addListener(
        done -> {
          if (done.isSuccess()) {
            dialled.channel().closeFuture().addListener(closed -> later(connection::onClosed));
          } else {
            later(connection::onClosed);
          }
        });
    handshake.thenAccept(
        inTime -> {
          if (!inTime && dialled.channel().isOpen()) {
            dialled.channel().close();
          }
        });
  }

  private ChannelFuture connect(InetSocketAddress address, ChannelHandler handler) {
    ChannelFuture dialled = sockets.clone().handler(handler).connect(address);
    return dialled.addListener(
        done -> {
          if (done.isSuccess()
              && dialled.channel().localAddress() instanceof InetSocketAddress local
              && !local.getAddress().isLoopbackAddress()) {
            byte[] bytes = local.getAddress().getAddress();
            localAddress =
                OptionalInt.of(ByteBuffer.wrap(bytes).getInt(bytes.length - Integer.BYTES));
          }
        });
  }

  @Override
  public OptionalInt localAddress() {
    return localAddress;
  }

  private void later(Runnable task) {
    if (!loop.thread.isShuttingDown()) {
      loop.execute(task);
    }
  }

  private static Executor lookups() {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            LOOKUP_THREADS,
            LOOKUP_THREADS,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(WAITING_LOOKUPS),
            new DefaultThreadFactory("braid-lookup", true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
