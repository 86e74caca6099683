package dev.braid.broker.cluster;

import dev.braid.protocol.Invariant;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import org.agrona.collections.Object2LongHashMap;

/**
 * The limit of one queue that all principals use. It is shared as the memory budget is, so that no
 * principal can fill the queue for the others. What it admits is charged to the budget too.
 */
public final class SharedLimit {
  private final long limitBytes;
  private final Object2LongHashMap<String> byPrincipal = new Object2LongHashMap<>(-1);
  private long totalBytes;

  public SharedLimit(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Charges nothing, and returns false, if the principal already has its share. */
  public boolean tryCharge(MemoryAccount memory, long bytes) {
    long own = heldBy(memory);
    if (own >= MemoryBudget.share(limitBytes, totalBytes - own)) {
      return false;
    }
    add(memory, bytes);
    return true;
  }

  public void release(MemoryAccount memory, long bytes) {
    add(memory, -bytes);
  }

  public boolean isEmpty() {
    return totalBytes == 0;
  }

  private long heldBy(MemoryAccount memory) {
    return Math.max(0, byPrincipal.getValue(memory.principal()));
  }

  private void add(MemoryAccount memory, long bytes) {
    long own = heldBy(memory) + bytes;
    Invariant.check(own >= 0, "no more is released than was charged");
    byPrincipal.put(memory.principal(), own);
    totalBytes += bytes;
    memory.charge(bytes);
  }
}
