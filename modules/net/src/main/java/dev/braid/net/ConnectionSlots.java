package dev.braid.net;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * A fixed number of slots for sockets, each held for a limited time. Any thread may use it.
 *
 * <p>When it is full, the address that has the most slots gives up its oldest. If that is the
 * newcomer's own address, the newcomer is turned away unless the oldest has had its chance: in a
 * crowd of honest clients, some then get through, instead of all being cut off half way.
 *
 * <p>Time for which the sweeper's thread is behind does not count against a socket, which may be
 * waiting for that thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
public final class ConnectionSlots {
  private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Comparator<Map<Channel, Seat>> LARGEST_THEN_OLDEST =
      Comparator.<Map<Channel, Seat>>comparingInt(Map::size)
          .thenComparingLong(sockets -> -sockets.values().iterator().next().takenAt);

  /** Closes a socket that has lost its slot, on whichever thread has it. */
  interface Closer {
    void close(Runnable onClosed);
  }

  private record Seat(long takenAt, Closer closer) {}

  private final int slots;
  private final long chanceNanos;
  private final long stayNanos;
  private final ScheduledExecutorService sweeper;

  /** For each address, when each of its sockets came, oldest first. */
  private final Map<InetAddress, Map<Channel, Seat>> seated = new HashMap<>();

  private int count;
  private boolean sweepDue;
  private long sweepAt;
  private long lateNanos;

  /** An evicted socket still takes a file, until its thread gets round to closing it. */
  private int closing;

  public ConnectionSlots(
      int slots, Duration chance, Duration stay, ScheduledExecutorService sweeper) {
    this.slots = slots;
    this.chanceNanos = chance.toNanos();
    this.stayNanos = stay.toNanos();
    this.sweeper = sweeper;
  }

  /** False if it is turned away. Otherwise it must {@link #leave}, at the latest when it closes. */
  public boolean seat(Channel socket) {
    return seat(
        socket,
        onClosed -> {
          socket.closeFuture().addListener(closed -> onClosed.run());
          socket.close();
        });
  }

  synchronized boolean seat(Channel socket, Closer closer) {
    InetAddress from = addressOf(socket);
    long now = nanos();
    if (count >= slots) {
      Map<Channel, Seat> crowd = Collections.max(seated.values(), LARGEST_THEN_OLDEST);
      Map.Entry<Channel, Seat> oldest = crowd.entrySet().iterator().next();
      boolean isOwn = seated.getOrDefault(from, Map.of()).size() >= crowd.size();
      int mostClosing = isOwn ? slots / 4 : slots / 2; // A crowd cannot use them all up.
      if (closing >= mostClosing || (isOwn && now - oldest.getValue().takenAt < chanceNanos)) {
        return false;
      }
      evict(oldest.getKey());
    }
    seated
        .computeIfAbsent(from, address -> new LinkedHashMap<>())
        .put(socket, new Seat(now, closer));
    count++;
    sweepSoon();
    return true;
  }

  /** False if it has no slot. */
  public synchronized boolean leave(Channel socket) {
    InetAddress from = addressOf(socket);
    Map<Channel, Seat> sockets = seated.get(from);
    if (sockets == null || sockets.remove(socket) == null) {
      return false;
    }
    count--;
    if (sockets.isEmpty()) {
      seated.remove(from);
    }
    return true;
  }

  /** How many slots its address holds. */
  synchronized int heldLike(Channel socket) {
    return seated.getOrDefault(addressOf(socket), Map.of()).size();
  }

  /** Only while a slot is taken: an idle node sleeps. */
  private void sweepSoon() {
    if (!sweepDue && count > 0 && !sweeper.isShutdown()) {
      sweepDue = true;
      sweepAt = System.nanoTime() + SWEEP_NANOS;
      sweeper.schedule(this::sweep, SWEEP_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** It stands still while a sweep is late. */
  private long nanos() {
    return (sweepDue ? Math.min(System.nanoTime(), sweepAt) : System.nanoTime()) - lateNanos;
  }

  private synchronized void sweep() {
    long now = nanos();
    List<Channel> overdue = new ArrayList<>();
    for (Map<Channel, Seat> sockets : seated.values()) {
      sockets.entrySet().stream()
          .takeWhile(each -> now - each.getValue().takenAt > stayNanos)
          .forEach(each -> overdue.add(each.getKey()));
    }
    overdue.forEach(this::evict);
    lateNanos = System.nanoTime() - now;
    sweepDue = false;
    sweepSoon();
  }

  private void evict(Channel socket) {
    Seat seat = seated.getOrDefault(addressOf(socket), Map.of()).get(socket);
    if (leave(socket)) {
      closing++;
      seat.closer.close(this::onEvicted);
    }
  }

  private synchronized void onEvicted() {
    closing--;
  }

  /** A channel remembers its address from the first time that it is asked, even once closed. */
  private static InetAddress addressOf(Channel socket) {
    return ((InetSocketAddress) socket.remoteAddress()).getAddress();
  }
}
