package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster is switched off for 25 days or more, or its clocks step that far ahead, while a lane
 * has an open run. The run stays open, since it closes by uptime, and an index item has only an int
 * of milliseconds since the run's first, which is 24.8 days. Later messages must get the right time
 * all the same, and not be hidden from a group that starts at a time. The control is 24 days.
 */
class LongPauseStampsTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "off for {0} days")
  @ValueSource(ints = {24, 26})
  void aNewGroupGetsAllThatIsSentOnceItIsAnswered(int days) {
    saveOneAndSwitchOffFor(days);
    long anHourAgo = nowAfter(days) - Duration.ofHours(1).toMillis();
    SimGroup ledger = cluster.group(TOPIC, "ledger", new GroupSettings(anHourAgo, true));
    ledger.owedSince(world.now());
    cluster.worker(ledger);

    List<Sent> sends = save(100);
    world.runFor(60 * SECOND);

    assertThat(sends.stream().filter(ledger::hasHandled).count()).isEqualTo(100);
  }

  @ParameterizedTest(name = "off for {0} days")
  @ValueSource(ints = {24, 26})
  void timestampsFollowTheClocks(int days) {
    LaneInfo lane = saveOneAndSwitchOffFor(days);

    save(1);

    assertThat(cluster.admin().read(lane.id()).getLast().timeMillis())
        .isCloseTo(nowAfter(days), within(2_000L));
  }

  private LaneInfo saveOneAndSwitchOffFor(int days) {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    save(1);
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(it -> it.machine().skewWallClock(Duration.ofDays(days).toMillis()));
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    world.runFor(5 * SECOND);
    return cluster.admin().openLanes(TOPIC).getFirst();
  }

  private long nowAfter(int days) {
    return world.wallMillis() + Duration.ofDays(days).toMillis();
  }

  private List<Sent> save(int messages) {
    SimProducer producer = cluster.producer(TOPIC);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < messages; i++) {
      sends.add(producer.send("m" + i, ""));
      world.runFor(100 * MILLISECOND);
    }
    cluster.await("they are answered", () -> producer.pending() == 0);
    assertThat(sends).allMatch(Sent::isSaved);
    return sends;
  }
}
