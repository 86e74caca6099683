package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A connection keeps its last status, so a long group name in it once held 4 MiB of heap for each
 * idle connection.
 */
@Tag("slow")
class KeptStatusIT {
  private static final int CONNECTIONS_PER_NODE = 400;
  private static final int NO_SUCH_TOPIC = 1_000_000;
  private static final String SECRET = "secret";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Wire> wires = new ArrayList<>();

  @AfterEach
  void hangUp() {
    for (Wire wire : wires) {
      try {
        wire.close();
      } catch (IOException closedAlready) {
        // Its node has stopped.
      }
    }
  }

  @Test
  void statusesWithLongGroupNamesStopNoNode() {
    // One character outside Latin-1 makes the string take two bytes for each, and so a heap region.
    assertNoNodeIsStoppedBy("\u0100" + "g".repeat(Limits.RECORD_BYTES));
  }

  /** The control: the connections themselves do no harm. */
  @Test
  void statusesWithShortGroupNamesStopNoNode() {
    assertNoNodeIsStoppedBy("g");
  }

  private void assertNoNodeIsStoppedBy(String group) {
    Authority authority = cluster.startSecure(3, Map.of());
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory observe a-topic-that-does-not-exist");
    Wait.millis(3_000);

    Request status =
        new Request.Status(
            NO_SUCH_TOPIC,
            group,
            Identities.idOf(SECRET),
            "",
            1,
            true,
            HandlerHealth.UNKNOWN,
            0,
            0,
            0,
            0,
            0,
            1);
    List<String> stopped = new ArrayList<>();
    for (LocalNode node : cluster.processes.nodes()) {
      long began = System.nanoTime();
      int sent = 0;
      for (; sent < CONNECTIONS_PER_NODE && node.process().isPresent(); sent++) {
        try {
          Wire wire = Tricks.dial(node.address(), mallory);
          wires.add(wire);
          wire.greet();
          wire.send(new Request.Prove(SECRET));
          wire.send(status);
          wire.next();
        } catch (IOException | ClassCastException refusedOrStopped) {
          Wait.millis(100);
        }
      }
      if (node.process().isEmpty()) {
        stopped.add(
            "node %d, after %d connections and %.1f s"
                .formatted(node.id(), sent, (System.nanoTime() - began) / 1e9));
      }
    }
    assertThat(stopped).as("nodes that stopped").isEmpty();
  }
}
