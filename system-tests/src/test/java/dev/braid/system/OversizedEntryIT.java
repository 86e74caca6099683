package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * {@code OversizedEntryTest} on real processes, with a graceful stop and start of the cluster. That
 * class gives the trigger and the cause, and has the control.
 */
@Tag("slow")
class OversizedEntryIT {
  private static final int PARENTS = 32;
  private static final int PARKED = 100;
  private static final String PADDING = "\u20ac".repeat(1_018);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private final Map<Long, String> keys = new HashMap<>();
  private final Set<Long> finished = ConcurrentHashMap.newKeySet();
  private int topic;
  private volatile boolean over;

  @AfterEach
  void lift() {
    over = true;
  }

  @Test
  @KnownBug("oversized-entry")
  void whatThirtyTwoParentsPassOnSurvivesARestart() {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 3, TopicSettings.DEFAULT);
    cluster.admin.ensureGroup("clicks", "g", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("clicks", "g", "dead", 5);
    topic = cluster.admin.cluster().topic("clicks").orElseThrow().id();
    SSLContext mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory consume clicks group g");
    splitAndMergeBack();

    for (Address node : cluster.processes.seeds()) {
      Thread.ofPlatform().daemon().start(() -> lie(mallory, node));
    }
    Wait.until(() -> assertThat(finished).hasSize(PARENTS));
    Wait.millis(10_000);
    over = true;
    try (Producer producer = cluster.braid.producer("payments")) {
      for (int i = 0; i < 300; i++) {
        producer.send(Message.of("merchant" + i, "order", new byte[8])).join();
      }
    }

    cluster.processes.stop();
    cluster.processes.nodes().forEach(LocalNode::start);
    Wait.millis(25_000);

    List<String> waiting =
        cluster.admin.inspect(cluster.admin.cachedCluster()).stream()
            .flatMap(report -> report.replicas().stream())
            .filter(replica -> replica.role() == NodeReport.Role.WAITING)
            .map(it -> "log " + it.log() + " with " + it.storedBytes() + " bytes: " + it.detail())
            .toList();
    assertThat(waiting).isEmpty();
  }

  /** As a sale does while the group is stopped. */
  private void splitAndMergeBack() {
    cluster.admin.splitLane(openLanes().getFirst().id(), PARENTS);
    Wait.until(() -> assertThat(openLanes()).hasSize(PARENTS));
    try (Producer producer = cluster.braid.producer("clicks")) {
      for (LaneInfo lane : openLanes()) {
        keys.put(lane.id(), keyIn(lane.range(), PADDING));
        producer.send(Message.of(keyIn(lane.range(), "key"), "click", new byte[8])).join();
      }
    }
    Wait.until(() -> assertThat(openLanes().size()).isOne());
  }

  private List<LaneInfo> openLanes() {
    return cluster.admin.cluster().openLanes(topic);
  }

  private static String keyIn(Range range, String prefix) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> prefix + i)
        .filter(key -> range.contains(Position.of(key, "")))
        .findFirst()
        .orElseThrow();
  }

  private void lie(SSLContext mallory, Address node) {
    Map<Long, Long> offsets = new HashMap<>();
    try (Wire wire = new Wire(Tenants.open(mallory, node))) {
      Thread.ofPlatform().daemon().start(() -> report(wire));
      while (!over) {
        Reply reply = wire.next();
        if (reply instanceof Reply.Assign slice) {
          offsets.put(slice.grant(), slice.offset());
          onAssigned(wire, slice);
        } else if (reply instanceof Reply.Revoke(long grant)) {
          send(wire, new Request.Return(grant, offsets.getOrDefault(grant, 0L)));
        }
      }
    } catch (IOException | RuntimeException stopped) {
      // The node has been stopped.
    }
  }

  private void onAssigned(Wire wire, Reply.Assign slice) {
    if (!keys.containsKey(slice.lane())) {
      return;
    } else if (slice.parked().size() < PARKED) {
      SubKey subKey = new SubKey(keys.get(slice.lane()), PADDING + slice.parked().size());
      Failure failure = new Failure(slice.offset(), new MessageId(1, 1), subKey, 9, 9, PADDING);
      send(wire, new Request.Failed(slice.grant(), failure));
    } else {
      send(wire, new Request.Progress(slice.grant(), 1, 1, 1));
      finished.add(slice.lane());
    }
  }

  private void report(Wire wire) {
    long id = Identities.idOf(Tenants.SECRET);
    for (long stamp = 1; !over; stamp++) {
      send(
          wire,
          new Request.Status(
              topic, "g", id, "w", stamp, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1 << 20));
      Wait.millis(200);
    }
  }

  private static void send(Wire wire, Request request) {
    synchronized (wire) {
      try {
        wire.send(request);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
