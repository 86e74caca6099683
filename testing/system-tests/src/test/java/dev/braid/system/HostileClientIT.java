package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A principal with one narrow right, on a secure cluster, must not be able to stop a node. */
@Tag("slow")
class HostileClientIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private Path mallory;

  private void start(int lanes, String rule) {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("pay", lanes, TopicSettings.DEFAULT);
    mallory = authority.client("mallory");
    authority.addRule(rule);
    Wait.millis(3_000);
  }

  private Wire dial(LocalNode node, String secret) throws Exception {
    Wire wire = Tricks.dial(node.address(), Tricks.context(mallory));
    wire.greet();
    wire.send(new Request.Prove(secret));
    return wire;
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }

  @Test
  void workersThatReportAnAbsurdCostStopNoNode() throws Exception {
    start(1, "allow mallory consume pay group own");
    cluster.admin.ensureGroup("pay", "own", GroupSettings.DEFAULT);
    try (Producer producer = cluster.braid.producer("pay")) {
      for (int i = 0; i < 1_000; i++) {
        var _ = producer.send(Message.of("merchant" + i, "order", new byte[8]));
      }
    }
    int topic = cluster.admin.cluster().topic("pay").orElseThrow().id();
    List<List<Wire>> workers = new ArrayList<>();
    for (int beat = 0; beat < 100 && stopped().size() < 2; beat++) {
      if (beat % 10 == 0) {
        workers.add(new ArrayList<>());
        for (LocalNode node : cluster.processes.nodes()) {
          if (node.process().isPresent()) {
            workers.getLast().add(dial(node, "secret" + (workers.size() - 1)));
          }
        }
      }
      for (int i = 0; i < workers.size(); i++) {
        long id = Identities.idOf("secret" + i);
        for (Wire wire : workers.get(i)) {
          try {
            wire.send(
                new Request.Status(
                    topic,
                    "own",
                    id,
                    "",
                    beat + 1,
                    true,
                    HandlerHealth.UNKNOWN,
                    Long.MAX_VALUE,
                    0,
                    0,
                    0,
                    0,
                    1));
          } catch (IOException itHasStopped) {
            // Judged below.
          }
        }
      }
      Wait.millis(200);
    }
    assertThat(stopped()).as("nodes that stopped, with %d workers", workers.size()).isEmpty();
  }

  /** Every append is out of order, so nothing is stored. */
  @Test
  void keysOverTheLimitAreRefusedAndStopNoNode() throws Exception {
    start(24, "allow mallory produce pay");
    ClusterView view = cluster.admin.cluster();
    LocalNode node = cluster.processes.node(view.log(1).orElseThrow().leader());
    long sentBytes = 0;
    try (Wire wire = dial(node, "secret")) {
      for (LaneInfo lane : view.lanes().stream().filter(it -> it.log() == 1).toList()) {
        byte[] large = recordIn(lane, 1_000_000);
        byte[] small = recordIn(lane, 8);
        for (int i = 0; i < 1_024; i += 16) {
          for (int j = 0; j < 16; j++) {
            byte[] record = j == 0 ? large : small;
            wire.send(
                Request.Appends.of(
                    lane.topic(), lane.id(), 1, 0, 0, System.currentTimeMillis(), 0, true, record));
            sentBytes += record.length;
          }
          for (int j = 0; j < 16; j++) {
            assertThat(wire.next()).isNotInstanceOf(Reply.Acks.class);
          }
        }
      }
    } catch (IOException hungUpOn) {
      Wait.millis(3_000);
    }
    assertThat(stopped()).as("nodes that stopped, after %d MB", sentBytes >> 20).isEmpty();
  }

  private static byte[] recordIn(LaneInfo lane, int keyBytes) {
    byte[] key = new byte[keyBytes];
    Arrays.fill(key, (byte) 0xFF);
    for (int salt = 0; ; salt++) {
      byte[] prefix = Integer.toString(salt).getBytes(UTF_8);
      System.arraycopy(prefix, 0, key, 0, prefix.length);
      ByteWriter out = new ByteWriter();
      out.int32(0).int64(Identities.idOf("secret")).varint(0).bytes(key).bytes(new byte[0]);
      byte[] record = Checksum.stamp(out.varint(0).bytes(new byte[0]).finish());
      if (lane.range().contains(Records.position(record, 0, record.length))) {
        return record;
      }
    }
  }
}
