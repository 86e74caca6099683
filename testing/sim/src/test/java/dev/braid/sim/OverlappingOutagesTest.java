package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Replica C goes out, and later B. C is the first to come back, so A and C are a majority. If C has
 * restarted, B's pledge stands in for B's testimony. The second test is its control, in which C was
 * only cut off.
 *
 * <p>A pledge that only its holder can release would break the second. One that the controller
 * annuls unknown to the next restart would break the third.
 */
class OverlappingOutagesTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(9);
  private final World world = cluster.world();
  private LaneInfo lane;
  private String key;
  private SimProducer producer;
  private SimNode a;
  private SimNode b;
  private SimNode c;

  @BeforeEach
  void createALaneAwayFromTheController() {
    cluster.admin().createTopic(TOPIC, 9, TopicSettings.DEFAULT.withSplitting(false));
    world.runFor(10 * SECOND);
    List<SimNode> controller = votersOf(Ids.CONTROLLER_LOG);
    lane =
        cluster.admin().openLanes(TOPIC).stream()
            .filter(it -> votersOf(it.log()).stream().noneMatch(controller::contains))
            .findFirst()
            .orElseThrow();
    key =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "m" + i)
            .filter(it -> lane.range().contains(Position.of(it, "")))
            .findFirst()
            .orElseThrow();
    producer = cluster.producer(TOPIC);
    a = cluster.leaderOf(lane.log());
    List<SimNode> others = votersOf(lane.log()).stream().filter(it -> it != a).toList();
    b = others.getFirst();
    c = others.getLast();
  }

  @Test
  void theFirstToCrashIsTheFirstToRestart() {
    c.machine().losePower();
    world.runFor(5 * SECOND);
    save(200 * MILLISECOND);
    b.machine().losePower();
    world.runFor(2 * SECOND);

    c.start();

    save(5 * SECOND);
  }

  @Test
  void aCutThatMovesStopsNoLog() {
    moveACutFromCToB();

    save(5 * SECOND);
  }

  /** B has run all along, and knows nothing of what A and C have saved. */
  @Test
  void anOldCopyIsNotClearedAfterTheCutHasMoved() {
    SimDisk.Backup old = a.machine().disk().backUp();
    moveACutFromCToB();
    List<Sent> saved = save(5 * SECOND);

    a.machine().losePower();
    c.machine().losePower();
    a.machine().disk().restore(old);
    world.network().heal();
    a.start();
    world.runFor(20 * SECOND);
    world.network().heal();
    c.start();
    cluster.awaitWhole();

    assertThat(cluster.readAll()).containsAll(saved);
  }

  private void moveACutFromCToB() {
    world.network().isolate(c.machine());
    world.runFor(5 * SECOND);
    save(200 * MILLISECOND);
    world.network().heal();
    world.network().isolate(b.machine());
  }

  private List<Sent> save(long withinNanos) {
    List<Sent> sends = Stream.generate(() -> producer.send(key, "")).limit(20).toList();
    world.runFor(withinNanos);
    assertThat(sends).as("saved within %d ms", withinNanos / MILLISECOND).allMatch(Sent::isSaved);
    return sends;
  }

  private List<SimNode> votersOf(int log) {
    return cluster.admin().view().log(log).orElseThrow().voters().stream()
        .map(voter -> cluster.nodes().get(voter.node() - 1))
        .toList();
  }
}
