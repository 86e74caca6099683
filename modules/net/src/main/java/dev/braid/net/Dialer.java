package dev.braid.net;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Network;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials connections that live on the loop's own thread. With TLS, another thread shakes hands:
 * after the loss of a zone, a thousand handshakes would hold up every other connection of the loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Dialer implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(Dialer.class);

  /** One for the process, however many clients it has. */
  private static final Unreachable UNREACHABLE = new Unreachable();

  private static final int CONNECT_MILLIS = 3_000;

  private final NettyLoop loop;

  /** Has each socket until it is connected and trusted. Without TLS, it is the loop's. */
  private final SingleThreadIoEventLoop thread;

  private final Bootstrap sockets;
  private final Optional<Tls> tls;
  private final Map<Address, HandshakeLimiter> limiters = new HashMap<>();
  private final DialTurns turns = new DialTurns();
  private OptionalInt machineNumber = OptionalInt.empty();

  Dialer(NettyLoop loop, Optional<Tls> tls, Consumer<Error> onError) {
    this.tls = tls;
    this.loop = loop;
    this.thread = tls.isPresent() ? new Transport.NettyThread("braid-dial", onError) : loop.thread;
    this.sockets =
        new Bootstrap()
            .group(thread)
            .channelFactory(Transport.sockets())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .option(ChannelOption.SO_KEEPALIVE, true)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS);
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    NettyConnection connection = NettyConnection.dialling(loop, listener);
    var unused =
        Lookups.of(address.bareHost())
            .whenComplete(
                (found, failure) ->
                    loop.later(
                        failure != null
                            ? () -> fail(address, connection, failure)
                            : () -> dial(address, found, connection)));
    return connection;
  }

  private void dial(Address address, List<InetAddress> found, NettyConnection connection) {
    HandshakeLimiter limiter =
        limiters.computeIfAbsent(address, unused -> new HandshakeLimiter(loop::later));
    if (tls.isPresent()) {
      Dial dial = connection.dial;
      long began = loop.nanos();
      dial.isCostly = true;
      dial.onSettled = () -> turns.onSettled(address, dial.connectNanos, loop.nanos() - began);
      CompletableFuture<Boolean> shaken = connection.awaitHandshake();
      limiter.enter(() -> onThread(() -> dialTls(address, found, connection, shaken)), shaken);
      return;
    }
    CompletableFuture<Void> over = new CompletableFuture<>();
    connection.dial.onSettled = () -> over.complete(null);
    if (limiter.isFull()) {
      // While it waits, a close ends it.
      connection.awaitHandshake().thenAccept(begun -> settleUnless(begun, connection));
    }
    limiter.enter(() -> dialPlain(address, found, connection, over), over);
  }

  private static void settleUnless(boolean begun, NettyConnection connection) {
    if (!begun) {
      connection.dial.settle();
    }
  }

  /** It keeps its turn until its hello can leave: a node soon turns a silent socket away. */
  private void dialPlain(
      Address address,
      List<InetAddress> found,
      NettyConnection connection,
      CompletableFuture<Void> over) {
    connection.dial.endHandshake(true);
    open(
        address,
        found,
        connection,
        socket -> {
          UNREACHABLE.onReached(address);
          SocketAddress to = socket.remoteAddress();
          Takeover.start(
              socket,
              stream -> {
                connection.attach(stream, to, null);
                over.complete(null);
              });
        });
  }

  private void onThread(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException stopped) {
      // It has closed all of its sockets.
    }
  }

  /** After the loop has stopped. */
  void stop() {
    Transport.stop(thread);
  }

  private void dialTls(
      Address address,
      List<InetAddress> found,
      NettyConnection connection,
      CompletableFuture<Boolean> shaken) {
    Handshake handshake =
        new Handshake(
            tls.get(), address, loop, connection, why -> report(address, connection, why));
    long began = System.nanoTime();
    connection.dial.isCostly = false;
    Future<Channel> opened =
        open(
            address,
            found,
            connection,
            socket -> {
              connection.dial.connectNanos = System.nanoTime() - began;
              connection.dial.isCostly = true;
              socket.pipeline().addLast(handshake).addFirst(tls.get().dial(address));
            });
    shaken.thenAcceptAsync(
        inTime -> {
          if (inTime) {
            UNREACHABLE.onReached(address);
          } else if (opened.cancel(false)) {
            report(address, connection, "connection timed out");
          } else if (opened.isSuccess() && !handshake.hasHandedOver()) {
            opened.getNow().close();
          }
        },
        this::onThread);
  }

  private Future<Channel> open(
      Address address, List<InetAddress> found, NettyConnection connection, Consumer<Channel> use) {
    Future<Channel> opened = AddressRace.start(sockets, thread, found, address.port());
    return opened.addListener(
        done -> {
          if (done.isSuccess()) {
            Channel socket = opened.getNow();
            connection.dial.from = socket.localAddress();
            socket.closeFuture().addListener(closed -> loop.later(connection::onClosed));
            use.accept(socket);
          } else if (!done.isCancelled()) {
            loop.later(() -> fail(address, connection, done.cause()));
          }
        });
  }

  @Override
  public boolean shakesHands() {
    return tls.isPresent();
  }

  @Override
  public boolean takeTurnToDial(Address address) {
    return tls.isEmpty() || turns.take(address, loop.nanos());
  }

  @Override
  public OptionalInt machineNumber() {
    return machineNumber;
  }

  @Override
  public void onSeenAs(Connection dialled, long end) {
    machineNumber = MachineNumber.of(((NettyConnection) dialled).dial.from, end);
  }

  private static void fail(Address address, NettyConnection connection, Throwable cause) {
    String why =
        cause instanceof UnknownHostException ? "unknown host" : String.valueOf(cause.getMessage());
    report(address, connection, why);
    connection.dial.failure = Optional.of(why);
    connection.onClosed();
  }

  private static void report(Address address, NettyConnection connection, String why) {
    if (connection.listener.expectsAnAnswer() && UNREACHABLE.onFailed(address, System.nanoTime())) {
      LOG.warn("cannot reach {}: {}", address, why);
    }
  }
}
