package dev.braid.system;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A principal asks for its topic's map within its allowance of 5,000 a second, but in bursts, so
 * that thousands of calls wait for one quorum read. That stops no node, and stalls no other topic.
 */
@Tag("slow")
class HeldMapsIT {
  private static final int CONNECTIONS = 24;
  private static final int CALLS_EACH = 200;
  private static final int BURSTS = 5;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void hangUp() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  /** The control: the same cluster and the same calls, but for a small topic. */
  @Test
  void burstsOfSmallMapsHarmNobody() throws IOException {
    run(8_000, "views");
  }

  @Test
  void burstsOfMapsHarmNobody() throws IOException {
    run(8_000, "clicks");
  }

  /** With as many lanes as a full-size cluster has. */
  @Test
  void burstsOfSmallerMapsHarmNobody() throws IOException {
    run(2_000, "clicks");
  }

  private void run(int lanes, String topic) throws IOException {
    Authority authority = cluster.startSecure(3, Map.of());
    Tenants.createWithALargeMap(cluster, "clicks", lanes);
    cluster.admin.createTopic("views", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory observe " + topic);
    Wait.millis(5_000);
    for (Address node : cluster.processes.seeds()) {
      for (int i = 0; i < CONNECTIONS; i++) {
        sockets.add(Tenants.open(mallory, node));
        Tenants.discardReplies(sockets.getLast());
      }
    }
    byte[] calls = Tenants.repeat(new Request.Call(1, new Operation.FetchMap(topic)), CALLS_EACH);
    Runnable begin = () -> Thread.ofPlatform().daemon().start(() -> ask(calls));
    Tenants.assertUnharmed(cluster, Tenants.paymentsDuring(cluster, 15, begin, () -> {}));
  }

  /** Each burst is 4,800 calls to each node, in 80 KB. */
  private void ask(byte[] calls) {
    for (int burst = 0; burst < BURSTS; burst++) {
      for (Socket socket : sockets) {
        try {
          socket.getOutputStream().write(calls);
        } catch (IOException cutOff) {
          // It does not come back.
        }
      }
      Wait.millis(1_200);
    }
  }
}
