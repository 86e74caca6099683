package dev.braid.net;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/** Without TLS, bounds the connections that the broker has yet to answer, and so to count. */
@SuppressWarnings("FutureReturnValueIgnored") // These stages cannot fail.
final class PlainAcceptor {
  private static final Duration DEADLINE = Duration.ofMinutes(1);
  private static final Duration CHANCE = Duration.ofSeconds(1);

  private final ConnectionSlots slots;

  PlainAcceptor(int strangers, ScheduledExecutorService sweeper) {
    slots = new ConnectionSlots(strangers, CHANCE, DEADLINE, sweeper);
  }

  void enter(Channel socket, Consumer<Arrival> through) {
    CompletableFuture<Void> evicted = new CompletableFuture<>();
    CompletableFuture<Void> settled = new CompletableFuture<>();
    ConnectionSlots.Closer closer =
        onClosed -> {
          settled.thenRun(onClosed);
          evicted.complete(null);
        };
    if (!slots.seat(socket, closer)) {
      socket.unsafe().closeForcibly();
      return;
    }
    settled.thenRun(() -> slots.leave(socket));
    through.accept(
        new Arrival(
            new SocketStream(RawSocket.of(socket)),
            socket.remoteAddress(),
            Optional.empty(),
            false,
            evicted,
            () -> settled.complete(null)));
  }
}
