package dev.braid.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;

/** Without TLS, bounds the connections that the broker has yet to answer, and so to count. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class PlainAcceptor {
  private static final Duration DEADLINE = Duration.ofMinutes(1);
  private static final Duration CHANCE = Duration.ofSeconds(1);

  private final ConnectionSlots slots;

  PlainAcceptor(int strangers, ScheduledExecutorService sweeper) {
    slots = new ConnectionSlots(strangers, CHANCE, DEADLINE, sweeper);
  }

  void enter(Channel socket, Runnable through) {
    if (!slots.seat(socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    socket
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise done) {
                slots.leave(socket);
                context.write(bytes, done);
                context.pipeline().remove(this);
              }
            });
    through.run();
    socket.closeFuture().addListener(closed -> slots.leave(socket));
  }
}
