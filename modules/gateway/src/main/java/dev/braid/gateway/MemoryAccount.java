package dev.braid.gateway;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * What one principal's producers, or its workers, hold of a gateway's memory. Any thread may use
 * it.
 *
 * <p>An account may hold twice what is free. So a lone one gets two thirds of the memory, and no
 * number of them can starve one that holds little.
 */
public final class MemoryAccount {
  private static final int HELD_PER_FREE = 2;

  private final LongSupplier gatewayLimit;
  private final AtomicLong gatewayBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  /** How much of that is each group's pages. A group that holds none has no entry. */
  private final Map<Integer, Long> pageBytesByGroup = new ConcurrentHashMap<>();

  /** The same for each topic's records. */
  private final Map<String, Long> recordBytesByTopic = new ConcurrentHashMap<>();

  MemoryAccount(LongSupplier gatewayLimit, AtomicLong gatewayBytes) {
    this.gatewayLimit = gatewayLimit;
    this.gatewayBytes = gatewayBytes;
  }

  /** Call before allocating. If there is no room, wait or refuse the request. */
  public boolean hasRoom() {
    return hasRoomFor(0);
  }

  /** Whether there would still be room after charging this many bytes, which may be negative. */
  public boolean hasRoomFor(long bytes) {
    return heldBytes() + bytes < limitBytes();
  }

  /**
   * Pages leave an eighth of the account, so that workers can join while others have a backlog. A
   * group also leaves a quarter of what it holds, so that it cannot starve one that holds little.
   */
  public boolean hasRoomForPages(int group, long bytes) {
    return hasRoomFor(bytes + limitBytes() / 8 + pageBytesByGroup.getOrDefault(group, 0L) / 4);
  }

  /** Counts bytes that are charged already as a group's pages. Negative to release. */
  public void countPages(int group, long bytes) {
    count(pageBytesByGroup, group, bytes);
  }

  /** What a topic must leave free, for other topics and new clients: half of what it holds. */
  public long marginOf(String topic) {
    return recordBytesByTopic.getOrDefault(topic, 0L) / HELD_PER_FREE;
  }

  void countRecords(String topic, long bytes) {
    count(recordBytesByTopic, topic, bytes);
  }

  private static <K> void count(Map<K, Long> shares, K holder, long bytes) {
    if (bytes != 0) {
      shares.merge(holder, bytes, (held, more) -> held + more == 0 ? null : held + more);
    }
  }

  /** Charges nothing, and returns false, if there is no room. */
  public boolean tryCharge(long bytes) {
    boolean fits = hasRoomFor(bytes);
    if (fits) {
      charge(bytes);
    }
    return fits;
  }

  /** Whether or not there is room: for memory that is already held. */
  public void charge(long bytes) {
    heldBytes.addAndGet(bytes);
    gatewayBytes.addAndGet(bytes);
  }

  public void release(long bytes) {
    charge(-bytes);
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  /** The most that it could hold if the other accounts kept what they have. */
  public long limitBytes() {
    long heldByOthers = gatewayBytes.get() - heldBytes();
    long left = Math.max(0, gatewayLimit.getAsLong() - heldByOthers);
    return left / (HELD_PER_FREE + 1) * HELD_PER_FREE;
  }
}
