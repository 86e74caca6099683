package dev.braid.system;

import static dev.braid.gateway.grpc.v1.Receipt.Status.STATUS_STORED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.security.Authority;
import dev.braid.system.GrpcClients.Client;
import dev.braid.system.GrpcClients.Consuming;
import io.grpc.Status;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Starts one gateway, and asks more of it than it may hold. Each worker has its own connection. */
final class GrpcCrowd {
  private final Set<String> handled = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> handlersMayReturn = new CompletableFuture<>();
  private final TestCluster cluster;
  private final GrpcClients clients;

  GrpcCrowd(TestCluster cluster, GrpcClients clients) {
    this.cluster = cluster;
    this.clients = clients;
  }

  /**
   * Sends messages of 10 kB while every handler is held up. The gateway must keep to its budget,
   * and store one more from a producer of its own. Then the handlers are let go.
   */
  void overfill(String heap, int workers, int groups, int messages) {
    cluster.start(
        1, Launch.DEFAULT.withSettings(Map.of("grpc", "on")).withJvmFlags(_ -> List.of(heap)));
    cluster.admin.createTopic("pay", 8, TopicSettings.DEFAULT);
    for (int i = 0; i < workers; i++) {
      String group = "group" + i % groups;
      if (i < groups) {
        cluster.admin.ensureGroup("pay", group, GroupSettings.DEFAULT);
      }
      Client client = clients.connect(null);
      Thread.startVirtualThread(() -> work(client, group));
    }
    Wait.until(() -> assertThat(clients.metric("clients")).isEqualTo(workers));

    double limit = clients.metric("memory_limit_bytes");
    try (Producer producer = cluster.braid.producer("pay")) {
      for (int i = 0; i < messages; i++) {
        var _ = producer.send(Message.of("merchant" + i, "order", new byte[10_000]));
      }
    }
    Wait.until(() -> assertThat(clients.metric("memory_bytes")).isGreaterThan(limit / 2));
    assertThat(clients.connect(null).produce("a").store(1, 1_000_000).getStatus())
        .isEqualTo(STATUS_STORED);
    Wait.millis(1_000);
    assertThat(clients.metric("memory_bytes")).isLessThan(limit);

    handlersMayReturn.complete(null);
  }

  /** A message counts once for each group. */
  int handled() {
    return handled.size();
  }

  /** One principal opens streams until it is refused. Another must be served all the same. */
  void hog(Launch launch) throws IOException {
    Authority authority = cluster.startSecure(1, launch.withSettings(Map.of("grpc", "on")));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    authority.addRule("allow hog produce pay");
    Path folder = authority.client("hog");
    Client hog = clients.connect(folder);
    Wait.until(() -> assertThat(hog.open("pay", "a").poll()).isPresent());

    // A stream that sends nothing is charged, and kept for 5 s.
    Wait.until(
        () -> {
          Client more = clients.connect(folder);
          for (int i = 0; i < 999; i++) {
            var _ = new GrpcCall<>(more.channel, BraidGrpc.getProduceMethod(), "");
          }
          assertThat(more.open("pay", "").end()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
        });
    Client admin = clients.connect(authority.client(Authority.ADMIN));
    assertThat(admin.produce("a").store(1, 1_000_000).getStatus()).isEqualTo(STATUS_STORED);

    Address gateway = cluster.processes.addressesOf("grpc").getFirst();
    try (Socket stranger = new Socket(gateway.host(), gateway.port())) {
      stranger.setSoTimeout((int) Wait.LIMIT.toMillis());
      stranger.getInputStream().readAllBytes();
    }
    assertThat(hog.produce("b").store(1, 1_000_000).getStatus()).isEqualTo(STATUS_STORED);
  }

  private void work(Client client, String group) {
    while (!client.channel.isShutdown()) {
      Consuming worker = client.join(group);
      try {
        while (true) {
          Batch batch = worker.nextBatch();
          handlersMayReturn.join();
          batch.getDeliveriesList().forEach(it -> handled.add(group + " " + it.getId()));
          worker.succeed(batch.getId());
        }
      } catch (AssertionError streamEnded) { // A real client joins again too.
        worker.heartbeats().cancel(false);
        Wait.millis(200);
      }
    }
  }
}
