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
 * A fixed number of slots for sockets, each held for a limited time. Thread-safe.
 *
 * <p>When all slots are taken, the oldest socket of the address with the most slots is evicted. If
 * that is the new socket's own address, the new socket is rejected instead, unless the oldest has
 * had its grace period. So in a burst of legitimate clients some finish, rather than all being
 * evicted half way.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure ends in a close, which is watched.
public final class ConnectionSlots {
  private static final long SWEEP_MILLIS = 500;
  private static final Comparator<Map<Channel, Long>> LARGEST_THEN_OLDEST =
      Comparator.<Map<Channel, Long>>comparingInt(Map::size)
          .thenComparingLong(sockets -> -sockets.values().iterator().next());

  private final int slots;
  private final long graceNanos;
  private final long timeoutNanos;
  private final ScheduledExecutorService sweeper;

  /** For each address, when each of its sockets arrived, oldest first. */
  private final Map<InetAddress, Map<Channel, Long>> byAddress = new HashMap<>();

  private int count;
  private boolean sweepDue;

  /**
   * Evicted sockets that still hold a file descriptor, because their threads have yet to close
   * them.
   */
  private int closing;

  public ConnectionSlots(
      int slots, Duration grace, Duration timeout, ScheduledExecutorService sweeper) {
    this.slots = slots;
    this.graceNanos = grace.toNanos();
    this.timeoutNanos = timeout.toNanos();
    this.sweeper = sweeper;
  }

  /**
   * Returns false if the socket is rejected. Otherwise call {@link #release}, at the latest when it
   * closes.
   */
  public synchronized boolean tryAcquire(Channel socket) {
    InetAddress from = addressOf(socket);
    long now = System.nanoTime();
    if (count >= slots) {
      Map<Channel, Long> largest = Collections.max(byAddress.values(), LARGEST_THEN_OLDEST);
      Map.Entry<Channel, Long> oldest = largest.entrySet().iterator().next();
      boolean isOwn = byAddress.getOrDefault(from, Map.of()).size() >= largest.size();
      int maxClosing = isOwn ? slots / 4 : slots / 2; // One address cannot use them all.
      if (closing >= maxClosing || (isOwn && now - oldest.getValue() < graceNanos)) {
        return false;
      }
      evict(oldest.getKey());
    }
    byAddress.computeIfAbsent(from, address -> new LinkedHashMap<>()).put(socket, now);
    count++;
    sweepSoon();
    return true;
  }

  /** Frees the socket's slot. Returns false if it had none. */
  public synchronized boolean release(Channel socket) {
    InetAddress from = addressOf(socket);
    Map<Channel, Long> sockets = byAddress.get(from);
    if (sockets == null || sockets.remove(socket) == null) {
      return false;
    }
    count--;
    if (sockets.isEmpty()) {
      byAddress.remove(from);
    }
    return true;
  }

  /** How many slots the socket's remote address holds. */
  synchronized int heldByAddressOf(Channel socket) {
    return byAddress.getOrDefault(addressOf(socket), Map.of()).size();
  }

  /** Schedules a sweep only while a slot is taken, so that an idle node does not wake. */
  private void sweepSoon() {
    if (!sweepDue && count > 0 && !sweeper.isShutdown()) {
      sweepDue = true;
      sweeper.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private synchronized void sweep() {
    long now = System.nanoTime();
    List<Channel> overdue = new ArrayList<>();
    for (Map<Channel, Long> sockets : byAddress.values()) {
      sockets.entrySet().stream()
          .takeWhile(each -> now - each.getValue() > timeoutNanos)
          .forEach(each -> overdue.add(each.getKey()));
    }
    overdue.forEach(this::evict);
    sweepDue = false;
    sweepSoon();
  }

  private void evict(Channel socket) {
    release(socket);
    closing++;
    socket.closeFuture().addListener(closed -> onEvicted());
    socket.close();
  }

  private synchronized void onEvicted() {
    closing--;
  }

  /** A channel remembers its address from the first time that it is asked, even once closed. */
  private static InetAddress addressOf(Channel socket) {
    return ((InetSocketAddress) socket.remoteAddress()).getAddress();
  }
}
