package dev.braid.net;

import dev.braid.protocol.port.Clock;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Where a TLS connection waits until it has shaken hands and sent its hello. The lobby has threads
 * of its own and a fixed number of places, so strangers can take nothing from those who are inside.
 *
 * <p>When it is full, the address that has the most places gives up its oldest. If that is the
 * newcomer's own address, the newcomer is turned away unless the oldest has had its chance: in a
 * crowd of honest clients, some then get through, instead of all being cut off half way.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
final class Lobby implements AutoCloseable {
  private static final long DEADLINE_NANOS = 5 * Clock.SECOND;
  private static final long CHANCE_NANOS = Clock.SECOND;
  private static final long SWEEP_MILLIS = 500;

  /** An evicted socket still takes a file, until its thread gets round to closing it. */
  private static final int MOST_CLOSING = NodeThreads.STRANGERS / 2;

  /** Only accepts, so that the kernel's queue drains however slow the handshakes are. */
  final SingleThreadIoEventLoop door = Transport.newThread("braid-door");

  private final SslContext tls;
  private final List<SingleThreadIoEventLoop> threads = new ArrayList<>();
  private int turn;

  // Guarded by this. For each address, when each of its sockets came, oldest first.
  private final Map<InetAddress, Map<Channel, Long>> waiting = new HashMap<>();
  private int count;
  private int closing;

  Lobby(Tls tls, int threadCount) {
    this.tls = tls.accepting();
    for (int i = 0; i < threadCount; i++) {
      threads.add(Transport.newThread("braid-lobby-" + i));
    }
    door.scheduleWithFixedDelay(this::sweep, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** From the door. If the socket gets through, it belongs to no thread when that is announced. */
  void enter(Channel socket, Runnable through) {
    InetAddress from = ((InetSocketAddress) socket.remoteAddress()).getAddress();
    if (!seat(from, socket)) {
      socket.unsafe().closeForcibly();
      return;
    }
    Runnable onHello =
        () -> {
          if (leave(from, socket)) {
            socket.deregister().addListener(left -> through.run());
          }
        };
    socket.pipeline().addLast(new Stranger.Sniffer(tls), new Stranger(onHello));
    turn = (turn + 1) % threads.size();
    threads.get(turn).register(socket);
    socket.closeFuture().addListener(closed -> leave(from, socket));
  }

  private synchronized boolean seat(InetAddress from, Channel socket) {
    long now = System.nanoTime();
    if (count >= NodeThreads.STRANGERS) {
      var crowd =
          Collections.max(
              waiting.entrySet(), Comparator.comparingInt(each -> each.getValue().size()));
      var oldest = crowd.getValue().entrySet().iterator().next();
      boolean isOwn = waiting.getOrDefault(from, Map.of()).size() >= crowd.getValue().size();
      if (closing >= MOST_CLOSING || (isOwn && now - oldest.getValue() < CHANCE_NANOS)) {
        return false;
      }
      evict(crowd.getKey(), oldest.getKey());
    }
    waiting.computeIfAbsent(from, address -> new LinkedHashMap<>()).put(socket, now);
    count++;
    return true;
  }

  private synchronized void sweep() {
    long now = System.nanoTime();
    List<Runnable> evictions = new ArrayList<>();
    waiting.forEach(
        (from, sockets) ->
            sockets.entrySet().stream()
                .takeWhile(each -> now - each.getValue() > DEADLINE_NANOS)
                .map(Map.Entry::getKey)
                .forEach(socket -> evictions.add(() -> evict(from, socket))));
    evictions.forEach(Runnable::run);
  }

  private void evict(InetAddress from, Channel socket) {
    leave(from, socket);
    closing++;
    socket.closeFuture().addListener(closed -> onEvicted());
    socket.close();
  }

  private synchronized void onEvicted() {
    closing--;
  }

  /** False if it has left already. */
  private synchronized boolean leave(InetAddress from, Channel socket) {
    Map<Channel, Long> sockets = waiting.get(from);
    if (sockets == null || sockets.remove(socket) == null) {
      return false;
    }
    count--;
    if (sockets.isEmpty()) {
      waiting.remove(from);
    }
    return true;
  }

  @Override
  public void close() {
    Transport.stop(door);
    threads.forEach(Transport::stop);
  }
}
