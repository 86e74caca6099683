package dev.braid.protocol.port;

import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that clients may make one node hold, and how it is shared among principals.
 *
 * <p>A principal may hold {@link #HELD_PER_FREE} times what is free: the dynamic threshold of
 * Choudhury and Hahne's shared buffers. A lone principal gets most of the budget, but no number of
 * principals can starve one that holds little.
 */
public final class MemoryBudget {
  /**
   * The principal of unauthenticated connections, which is all of them on a node without
   * credentials.
   */
  public static final String ANONYMOUS = "";

  /** Two thirds of a node's default heap. */
  public static final long DEFAULT_BYTES = 400 << 20;

  private static final int HELD_PER_FREE = 2;

  /** The rest is for requests, replies and relayed bytes. */
  private static final double STATE_SHARE = 2.0 / 3;

  private final long stateBytes;
  private final long bufferBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  /** Bounded by the names that the access rules have had. */
  private final Map<String, MemoryAccount> accounts = new ConcurrentSkipListMap<>();

  public MemoryBudget(long bytes) {
    stateBytes = (long) (STATE_SHARE * bytes);
    bufferBytes = bytes - stateBytes;
  }

  /** The most that one principal may hold of a limit, given what the others hold. */
  public static long share(long limit, long heldByOthers) {
    return Math.max(0, limit - heldByOthers) / (HELD_PER_FREE + 1) * HELD_PER_FREE;
  }

  /** The node loop's view of a principal's account. Another thread takes a new view of it. */
  public MemoryAccount account(String principal) {
    return accounts.computeIfAbsent(
        principal, name -> new MemoryAccount(name, bufferBytes, heldBytes, new AtomicLong()));
  }

  public Collection<MemoryAccount> accounts() {
    return accounts.values();
  }

  /** The part that accounts share: memory that is freed when a request or a reply is done with. */
  public long bufferBytes() {
    return bufferBytes;
  }

  /**
   * The part for state that outlives its request. Replicas cannot refuse what is committed, so each
   * log's leader admits appends against a share of this.
   */
  public long stateBytes() {
    return stateBytes;
  }
}
