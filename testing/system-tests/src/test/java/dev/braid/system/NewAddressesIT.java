package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node comes back from an outage at a new address, and only the seed leads there. */
class NewAddressesIT {
  private static final String TOPIC = "payments";
  private static final int MESSAGES = 100;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Where the seed leads. */
  private volatile Address target;

  @ParameterizedTest(name = "the address changes: {0}")
  @ValueSource(booleans = {false, true})
  void aWorkerFindsTheClusterAgainByItsSeed(boolean changes) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic(TOPIC, 2, TopicSettings.DEFAULT);
    LocalNode node = cluster.processes.node(1);
    target = node.address();
    String host = target.host();

    try (ServerSocket seed = new ServerSocket(Ports.reserve(), 50, InetAddress.getByName(host));
        Braid braid =
            Braid.builder().seeds(List.of(new Address(host, seed.getLocalPort()))).build()) {
      Thread.ofVirtual().start(() -> forward(seed));
      AtomicInteger handled = new AtomicInteger();
      Worker worker = braid.worker(TOPIC, "ledger", _ -> handled.incrementAndGet());
      worker.ready().join();

      node.stop();
      target = changes ? new Address(host, Ports.reserve()) : target;
      node.start("--listen=" + target, "--seeds=" + target);
      node.awaitReady(Wait.LIMIT);
      Wait.until(
          () ->
              assertThat(braid.admin().cluster().nodes().getFirst().info().address())
                  .isEqualTo(target));

      Producer producer = braid.producer(TOPIC);
      for (int i = 0; i < MESSAGES; i++) {
        producer.send(Message.of("merchant-" + i, "order", new byte[8])).join();
      }
      for (int i = 0; i < 450 && handled.get() < MESSAGES; i++) {
        Wait.millis(100);
      }
      assertThat(handled.get())
          .as("messages handled; the worker has stopped: %s", worker.stopped().isDone())
          .isEqualTo(MESSAGES);
    }
  }

  private void forward(ServerSocket seed) {
    while (!seed.isClosed()) {
      try {
        Socket client = seed.accept();
        Socket server = new Socket(target.host(), target.port());
        Thread.ofVirtual().start(() -> copy(client, server));
        Thread.ofVirtual().start(() -> copy(server, client));
      } catch (IOException closedOrDown) {
        // A client that is left unanswered tries again.
      }
    }
  }

  private static void copy(Socket from, Socket to) {
    try (from;
        to) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException closed) {
      // Both ends are closed now.
    }
  }
}
