package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a TLS connection waits until it has shaken hands and sent its hello. It has threads of its
 * own and a fixed number of {@link ConnectionSlots}, so strangers can take nothing from those who
 * are inside.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class TlsAcceptor implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Duration CHANCE = Duration.ofSeconds(1);

  /** Only accepts, so that the kernel's queue drains however slow the handshakes are. */
  final SingleThreadIoEventLoop acceptThread = Transport.newThread("braid-accept");

  private final ConnectionSlots slots;
  private final SslContext tls;
  private final List<HandshakeThread> handshakers = new ArrayList<>();
  private int turn;

  TlsAcceptor(Tls tls, int threadCount, int strangers) {
    this.slots =
        new ConnectionSlots(
            Math.min(strangers, NodeThreads.STRANGERS), CHANCE, DEADLINE, acceptThread);
    this.tls = tls.accepting();
    for (int i = 0; i < threadCount; i++) {
      handshakers.add(new HandshakeThread("braid-handshake-" + i, slots));
    }
  }

  /**
   * On the accepting thread. If the socket gets through, it belongs to no thread when that is
   * announced.
   */
  void enter(Channel socket, Runnable through) {
    if (!slots.seat(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    Runnable onHello =
        () -> {
          if (slots.leave(socket)) {
            socket.deregister().addListener(left -> through.run());
          }
        };
    turn = (turn + 1) % handshakers.size();
    HandshakeThread handshaker = handshakers.get(turn);
    socket.pipeline().addLast(new HelloGate.Sniffer(tls, handshaker), new HelloGate(onHello));
    handshaker.thread.register(socket);
    socket.closeFuture().addListener(closed -> slots.leave(socket));
  }

  @Override
  public void close() {
    Transport.stop(acceptThread);
    handshakers.forEach(handshaker -> Transport.stop(handshaker.thread));
  }
}
