package dev.braid.broker.relay;

import dev.braid.broker.cluster.SharedLimit;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/** Bounds the requests that one relay holds, queued or in flight, and charges their principals. */
final class RelayBudget {
  static final long BYTES = 18 << 20;

  private final MemoryBudget node;
  private final SharedLimit limit = new SharedLimit(BYTES);

  /** This relay's thread has its own view of each account. */
  private final Map<String, MemoryAccount> views = new HashMap<>();

  RelayBudget(MemoryBudget node) {
    this.node = node;
  }

  boolean tryCharge(String principal, long bytes) {
    return limit.tryCharge(viewOf(principal), bytes);
  }

  void release(String principal, long bytes) {
    limit.release(viewOf(principal), bytes);
  }

  private MemoryAccount viewOf(String principal) {
    MemoryAccount view = views.get(principal);
    if (view == null) {
      view = node.account(principal).newView();
      views.put(principal, view);
    }
    return view;
  }
}
