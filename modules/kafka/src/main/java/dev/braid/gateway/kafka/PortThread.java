package dev.braid.gateway.kafka;

import dev.braid.client.core.producer.MapFetcher;
import dev.braid.gateway.Caller;
import dev.braid.gateway.Gateway;
import dev.braid.gateway.GatewayThread;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** What the connections on one thread share. */
final class PortThread {
  /** What one principal's connections share on this thread. */
  record Tenant(MemoryAccount memory, MapFetcher maps, RecordFinder finder) {}

  final Host host;
  final Brokers brokers;
  final Decompressor decompressor = new Decompressor();

  private final Gateway gateway;
  private final GatewayThread thread;

  /** Bounded by the names that the access rules have had. */
  private final Map<String, Tenant> tenants = new HashMap<>();

  PortThread(Gateway gateway, GatewayThread thread, Brokers brokers) {
    this.gateway = gateway;
    this.thread = thread;
    this.host = thread.host();
    this.brokers = brokers;
  }

  Optional<Caller> authenticate(@Nullable SSLSession session, String token) {
    return gateway.authenticate(session, token);
  }

  Tenant tenantOf(Caller caller) {
    return tenants.computeIfAbsent(
        caller.principal(),
        _ ->
            new Tenant(
                thread.memoryOf(caller),
                new MapFetcher(host, caller.bootstrap()),
                new RecordFinder(host, gateway.nodeBootstrap(), thread.memoryOf(caller))));
  }
}
