package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.ssl.SslContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a TLS connection waits until it has shaken hands and sent its hello. The lobby has threads
 * of its own and a fixed number of {@link Places}, so strangers can take nothing from those who are
 * inside.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Lobby implements AutoCloseable {
  private static final Duration DEADLINE = Duration.ofSeconds(5);
  private static final Duration CHANCE = Duration.ofSeconds(1);

  /** Only accepts, so that the kernel's queue drains however slow the handshakes are. */
  final SingleThreadIoEventLoop door = Transport.newThread("braid-door");

  private final Places places = new Places(NodeThreads.STRANGERS, CHANCE, DEADLINE, door);
  private final SslContext tls;
  private final List<Usher> ushers = new ArrayList<>();
  private int turn;

  Lobby(Tls tls, int threadCount) {
    this.tls = tls.accepting();
    for (int i = 0; i < threadCount; i++) {
      ushers.add(new Usher("braid-lobby-" + i, places));
    }
  }

  /** From the door. If the socket gets through, it belongs to no thread when that is announced. */
  void enter(Channel socket, Runnable through) {
    if (!places.seat(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    Runnable onHello =
        () -> {
          if (places.leave(socket)) {
            socket.deregister().addListener(left -> through.run());
          }
        };
    turn = (turn + 1) % ushers.size();
    Usher usher = ushers.get(turn);
    socket.pipeline().addLast(new Stranger.Sniffer(tls, usher), new Stranger(onHello));
    usher.thread.register(socket);
    socket.closeFuture().addListener(closed -> places.leave(socket));
  }

  @Override
  public void close() {
    Transport.stop(door);
    ushers.forEach(usher -> Transport.stop(usher.thread));
  }
}
