package dev.braid.gateway.kafka;

import dev.braid.gateway.Gateway;
import dev.braid.gateway.MemoryAccount;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A gateway with one principal and no node, for tests that bring a {@link ManualLoop}. */
final class IdleGateway implements AfterEachCallback {
  private static final NodeInfo NODE = new NodeInfo(1, new Address("127.0.0.1", 7400), "", "");

  final Gateway gateway =
      new Gateway(
          new Gateway.Settings(
              NODE,
              List.of(NODE.address()),
              CompletableFuture::new,
              1,
              1_000,
              () -> 64 << 20,
              new SimpleMeterRegistry(),
              null),
          Optional.empty(),
          (_, _) -> Optional.of(""),
          error -> {
            throw error;
          });

  final MemoryAccount memory = gateway.authenticate(null, "").orElseThrow().producerMemory();

  @Override
  public void afterEach(ExtensionContext test) {
    gateway.close();
  }
}
