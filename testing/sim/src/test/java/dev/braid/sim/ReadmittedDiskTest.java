package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A replaced node is left running. Later one disk is wiped while the replacement is cut off, though
 * intact. The controller admits the old disk again after 2 s of silence. If that testified as an
 * intact one, the log would reopen without what only the wiped disk and the replacement held.
 */
class ReadmittedDiskTest {
  private static final String TOPIC = "orders";

  private final World world = World.scripted();

  /**
   * Unwatched, so that the run goes on past the lane's shrinking, and shows that it is for good.
   */
  private final SimCluster cluster = SimCluster.launch(world, 9, 1, Tuning.DEFAULT);

  /** With the old disk stopped, it is the control. */
  @ParameterizedTest(name = "the replaced node runs on: {0}")
  @ValueSource(booleans = {false, true})
  void oneWipeAndOneCutLoseNothing(boolean runsOn) {
    cluster.awaitWhole();
    int log =
        cluster.admin().view().logs().stream()
            .filter(it -> it.voters().stream().allMatch(voter -> voter.node() > 3))
            .findFirst()
            .orElseThrow()
            .id();
    cluster.admin().createTopic(TOPIC, 9, TopicSettings.DEFAULT.withSplitting(false));
    long lane =
        cluster.admin().openLanes(TOPIC).stream()
            .filter(it -> it.log() == log)
            .findFirst()
            .orElseThrow()
            .id();
    world.runFor(5 * SECOND);
    SimNode leader = cluster.leaderOf(log);
    List<SimNode> others =
        cluster.admin().view().logs().get(log).voters().stream()
            .map(voter -> cluster.nodes().get(voter.node() - 1))
            .filter(it -> it != leader)
            .toList();
    SimNode old = others.getFirst();
    Machine behind = others.getLast().machine();
    world.network().isolate(old.machine());
    Machine holder = cluster.replace(old).machine();
    cluster.awaitWhole();
    world.network().heal();
    if (!runsOn) {
      old.machine().kill();
    }
    world.runFor(10 * SECOND);

    String key =
        Stream.iterate(0, i -> i + 1)
            .map(i -> "m" + i)
            .filter(it -> cluster.admin().laneOf(TOPIC, it, "").id() == lane)
            .findFirst()
            .orElseThrow();
    SimProducer producer = cluster.producer(TOPIC);
    world.network().partition(List.of(behind), List.of(leader.machine(), holder));
    world.runFor(3 * SECOND);
    List<Sent> sends = Stream.generate(() -> producer.send(key, "")).limit(20).toList();
    world.runFor(200 * MILLISECOND);
    assertThat(sends).allMatch(Sent::isSaved);

    leader.machine().losePower();
    world.network().heal();
    world.network().isolate(holder);
    leader.machine().disk().wipe();
    leader.start();
    world.runFor(20 * SECOND);
    world.network().heal();
    world.runFor(5 * SECOND);
    old.machine().kill(); // The operator notices it.
    world.runFor(120 * SECOND);

    assertThat(cluster.admin().read(lane).size()).as("of 20 acknowledged, stored").isEqualTo(20);
  }
}
