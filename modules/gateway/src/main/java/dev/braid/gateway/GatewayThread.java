package dev.braid.gateway;

import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.Map;

/**
 * One thread, as a {@link Host} for producers and workers and as an {@link EventLoop} for a port's
 * sockets. A connection that keeps both on one thread needs no locks.
 */
public final class GatewayThread {
  private final Host host;
  private final EventLoop eventLoop;
  private final MemoryBudget budget;

  /** Bounded by the names that the access rules have had. */
  private final Map<String, MemoryAccount> accounts = new HashMap<>();

  GatewayThread(Host host, EventLoop eventLoop, MemoryBudget budget) {
    this.host = host;
    this.eventLoop = eventLoop;
    this.budget = budget;
  }

  public Host host() {
    return host;
  }

  public EventLoop eventLoop() {
    return eventLoop;
  }

  /** What the caller's principal holds in all of the node's ports. Only for use on this thread. */
  public MemoryAccount memoryOf(Caller caller) {
    return accounts.computeIfAbsent(caller.principal(), name -> budget.account(name).newView());
  }
}
