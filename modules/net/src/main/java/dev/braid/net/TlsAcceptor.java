package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds new TLS connections until they have completed the handshake and sent a hello. It has its
 * own threads and a fixed number of {@link ConnectionSlots}, so unauthenticated clients cannot take
 * resources from established connections.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class TlsAcceptor implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Duration GRACE = Duration.ofSeconds(1);

  /** Only accepts, so that the kernel's queue drains however slow the handshakes are. */
  final SingleThreadIoEventLoop acceptThread = Transport.newThread("braid-accept");

  private final ConnectionSlots slots =
      new ConnectionSlots(NodeThreads.MAX_UNAUTHENTICATED, GRACE, DEADLINE, acceptThread);
  private final Tls tls;
  private final List<HandshakeThread> handshakers = new ArrayList<>();
  private int turn;

  TlsAcceptor(Tls tls, int threadCount) {
    this.tls = tls;
    tls.accepting(); // Unusable credentials stop the node now, and not at its first client.
    for (int i = 0; i < threadCount; i++) {
      handshakers.add(new HandshakeThread("braid-handshake-" + i, slots));
    }
  }

  /**
   * Call on the accepting thread. Runs {@code onAdmitted} after the hello, with the socket
   * registered with no thread.
   */
  void enter(Channel socket, Runnable onAdmitted) {
    if (!slots.tryAcquire(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    Runnable onHello =
        () -> {
          if (slots.release(socket)) {
            socket.deregister().addListener(left -> onAdmitted.run());
          }
        };
    turn = (turn + 1) % handshakers.size();
    HandshakeThread handshaker = handshakers.get(turn);
    socket
        .pipeline()
        .addLast(new HelloGate.Sniffer(tls.accepting(), handshaker), new HelloGate(onHello));
    handshaker.thread.register(socket);
    socket.closeFuture().addListener(closed -> slots.release(socket));
  }

  @Override
  public void close() {
    Transport.stop(acceptThread);
    handshakers.forEach(handshaker -> Transport.stop(handshaker.thread));
  }
}
