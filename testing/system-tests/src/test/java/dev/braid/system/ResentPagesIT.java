package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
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
 * One worker ID on many connections makes the leader send its pages again on each. Those copies
 * must not fill the heap while they wait for an I/O thread.
 */
@Tag("slow")
class ResentPagesIT {
  private static final int CONNECTIONS = 2_000;
  private static final String SECRET = "secret";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<Wire> wires = new ArrayList<>();

  @AfterEach
  void hangUp() {
    for (Wire wire : wires) {
      try {
        wire.close();
      } catch (IOException closedAlready) {
        // It was cut off, or its node has stopped.
      }
    }
  }

  /** 3 MB, which is within a log's cache. */
  @Test
  void oneWorkerOnManyConnectionsStopsNoNode() throws IOException {
    assertTheLeaderSurvives(3_000);
  }

  /** The control: the same connections and requests, with little to send. */
  @Test
  void oneWorkerOnManyConnectionsWithLittleToReadStopsNoNode() throws IOException {
    assertTheLeaderSurvives(1);
  }

  private void assertTheLeaderSurvives(int messages) throws IOException {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("pay", "own", GroupSettings.DEFAULT);
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory consume pay group own");
    Wait.millis(3_000);
    try (Producer producer = cluster.braid.producer("pay")) {
      for (int i = 0; i < messages; i++) {
        var _ = producer.send(Message.of("merchant-" + i, "order", new byte[1_000]));
      }
    }
    LaneInfo lane = cluster.admin.cluster().lanes().getFirst();
    LocalNode leader = dialLeaderOf(lane, mallory);

    long worker = Identities.idOf(SECRET);
    Request status =
        new Request.Status(
            lane.topic(),
            "own",
            worker,
            "",
            1,
            true,
            HandlerHealth.UNKNOWN,
            0,
            0,
            0,
            0,
            0,
            16 << 20);
    wires.getFirst().send(status);
    Request noProgress = new Request.Progress(grantOf(wires.getFirst()), 0, 0, 0);
    for (Wire wire : wires) {
      try {
        wire.send(status);
        wire.send(noProgress);
      } catch (IOException cutOff) {
        // Judged below.
      }
    }
    Wait.millis(8_000);
    assertThat(leader.process()).as("the process of the lane's leader").isPresent();
  }

  /** It begins again if the lead moves during the handshakes, since only a leader grants. */
  private LocalNode dialLeaderOf(LaneInfo lane, SSLContext mallory) throws IOException {
    long deadline = System.nanoTime() + Wait.LIMIT.toNanos();
    while (true) {
      LocalNode dialled = cluster.processes.node(leaderOf(lane));
      while (wires.size() < CONNECTIONS) {
        wires.add(Tricks.dial(dialled.address(), mallory));
        wires.getLast().greet();
        wires.getLast().send(new Request.Prove(SECRET));
      }
      if (leaderOf(lane) == dialled.id()) {
        return dialled;
      }
      assertThat(dialled.process()).as("the process of the former leader").isPresent();
      assertThat(System.nanoTime() - deadline).as("the lead keeps moving").isNegative();
      hangUp();
      wires.clear();
    }
  }

  private int leaderOf(LaneInfo lane) {
    return cluster.admin.cluster().log(lane.log()).orElseThrow().leader();
  }

  private static long grantOf(Wire wire) throws IOException {
    while (true) {
      if (wire.next() instanceof Reply.Assign assign) {
        return assign.grant();
      }
    }
  }
}
