package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * Where a TLS connection waits until it has shaken hands and sent its hello. It has threads of its
 * own and a fixed number of {@link ConnectionSlots}, so strangers can take nothing from those who
 * are inside.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class TlsAcceptor implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Duration CHANCE = Duration.ofSeconds(1);

  /** Small, since what is read past the hello must be kept until that is answered. */
  private static final RecvByteBufAllocator READS = new FixedRecvByteBufAllocator(4 << 10);

  private final ConnectionSlots slots;
  private final Tls tls;
  private final List<HandshakeThread> handshakers = new ArrayList<>();
  private int turn;

  TlsAcceptor(Tls tls, int threadCount, int strangers, ScheduledExecutorService sweeper) {
    this.slots =
        new ConnectionSlots(Math.min(strangers, NodeThreads.STRANGERS), CHANCE, DEADLINE, sweeper);
    this.tls = tls;
    for (int i = 0; i < threadCount; i++) {
      handshakers.add(new HandshakeThread("braid-handshake-" + i, slots));
    }
  }

  /** On the accepting thread. */
  void enter(Channel socket, Consumer<Arrival> through) {
    if (!slots.seat(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    socket.config().setRecvByteBufAllocator(READS);
    Runnable onHello = () -> letThrough(socket, through);
    turn = (turn + 1) % handshakers.size();
    HandshakeThread handshaker = handshakers.get(turn);
    socket
        .pipeline()
        .addLast(new HelloGate.Sniffer(tls.accepting(), handshaker), new HelloGate(onHello));
    handshaker.thread.register(socket);
    socket.closeFuture().addListener(closed -> slots.leave(socket));
  }

  private void letThrough(Channel socket, Consumer<Arrival> through) {
    Optional<String> name = tls.peerName(socket);
    Takeover.start(
        socket,
        stream -> {
          if (slots.leave(socket)) {
            through.accept(
                new Arrival(
                    stream,
                    socket.remoteAddress(),
                    name,
                    true,
                    new CompletableFuture<>(),
                    () -> {}));
          } else {
            stream.close();
          }
        });
  }

  @Override
  public void close() {
    handshakers.forEach(handshaker -> Transport.stop(handshaker.thread));
  }
}
