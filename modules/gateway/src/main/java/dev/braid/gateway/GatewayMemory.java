package dev.braid.gateway;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** The gateway's part of its node's buffers, and each principal's accounts in it. */
final class GatewayMemory {
  /** They are apart, so that a principal's workers cannot shut out its producers. */
  record Accounts(MemoryAccount producers, MemoryAccount workers) {}

  private final LongSupplier limitBytes;
  private final AtomicLong heldBytes = new AtomicLong();

  /** Bounded by the names that the access rules have had. */
  private final Map<String, Accounts> byPrincipal = new ConcurrentHashMap<>();

  GatewayMemory(LongSupplier limitBytes, MeterRegistry meters) {
    this.limitBytes = limitBytes;
    Gauge.builder("braid.gateway.memory.bytes", heldBytes::get)
        .description("Memory that the gateway holds for its clients.")
        .register(meters);
    Gauge.builder("braid.gateway.memory.limit.bytes", limitBytes::getAsLong)
        .description("The gateway's part of the node's buffers.")
        .register(meters);
  }

  Accounts of(String principal) {
    return byPrincipal.computeIfAbsent(principal, _ -> new Accounts(newAccount(), newAccount()));
  }

  private MemoryAccount newAccount() {
    return new MemoryAccount(limitBytes, heldBytes);
  }
}
