package dev.braid.system;

import dev.braid.knownbugs.KnownBug;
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
 * A principal with any right to one topic stops nodes, or stalls every other topic, by asking for
 * that topic's map within its allowance of 5,000 a second.
 *
 * <p>Trigger: the calls come in bursts, over 24 connections, which read their replies.
 *
 * <p>Cause: {@code Operations.perform} only queues a {@code FetchMap} in {@code LinearizableReads},
 * which costs its principal nothing. {@code LinearizableReads.onReply} then builds, encodes and
 * sends every waiting map in one task of the loop, as a peer's message. So {@code PrincipalQueues}
 * does not charge for them, and the test of {@code isWritable} in {@code CheckedPass.judgeCall} has
 * passed before any reply exists.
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
  @KnownBug(value = "held-maps", sometimes = true)
  void burstsOfMapsHarmNobody() throws IOException {
    run(8_000, "clicks");
  }

  /** With as many lanes as the brief has. */
  @Test
  @KnownBug(value = "held-maps", sometimes = true)
  void burstsOfSmallerMapsHarmNobody() throws IOException {
    run(2_000, "clicks");
  }

  private void run(int lanes, String topic) throws IOException {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", lanes, TopicSettings.DEFAULT);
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
