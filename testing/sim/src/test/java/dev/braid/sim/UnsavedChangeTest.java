package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller loses a topic that node 4's logs have only just adopted. */
class UnsavedChangeTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  private final SimCluster cluster = SimCluster.start(4);
  private final World world = cluster.world();
  private final List<SimNode> nodes = List.copyOf(cluster.nodes());
  private final SimNode newer = nodes.get(3);
  private final List<String> panics = new ArrayList<>();

  @ParameterizedTest(
      name = "node 4 is killed {0} ms after the first send is saved; another is created: {1}")
  @CsvSource({"50, true", "50, false", "3000, false", "0, true", "1, true", "4, true"})
  void noNodeStopsAndNoOtherTopicHasItsMessages(int millis, boolean another) {
    cluster.admin().createTopic("orders", 12, FIXED);
    world.runFor(30 * SECOND);
    newer.machine().kill();
    world.runFor(6 * SECOND);
    List<SimDisk.Backup> snapshots =
        nodes.stream().map(it -> it.machine().disk().backUp()).toList();
    nodes.get(2).machine().kill();
    newer.start();
    world.runFor(8 * SECOND);

    cluster.admin().createTopic("lost", 12, FIXED);
    SimProducer producer = cluster.producer("lost");
    List<Sent> sends =
        IntStream.range(0, 100)
            .mapToObj(i -> "m" + i)
            .filter(this::isOnNode4)
            .map(key -> producer.send(key, ""))
            .toList();
    assertThat(world.runUntil(() -> sends.stream().anyMatch(Sent::isSaved), SECOND)).isTrue();
    world.runFor(millis * MILLISECOND);
    producer.crash();
    nodes.forEach(it -> it.machine().kill());
    assertThat(sends).anyMatch(Sent::isSaved);

    nodes.forEach(it -> it.machine().onPanic(e -> panics.add(it.id() + ": " + e.getMessage())));
    nodes.subList(0, 2).forEach(it -> it.machine().disk().restore(snapshots.get(it.id() - 1)));
    nodes.subList(0, 3).forEach(SimNode::start);
    world.runFor(10 * SECOND);
    if (another) {
      cluster.admin().start(new Operation.CreateTopic("other", 12, FIXED), _ -> {});
      world.runFor(5 * SECOND);
    }
    newer.start();
    world.runFor(20 * SECOND);

    assertThat(panics).isEmpty();
    if (another) {
      assertThat(cluster.admin().openLanes("other"))
          .flatMap(lane -> cluster.admin().read(lane.id()))
          .isEmpty();
    }
    assertThat(cluster.readAll()).containsAll(sends.stream().filter(Sent::isSaved).toList());
  }

  /** The other log loses both copies of a message. */
  private boolean isOnNode4(String key) {
    ClusterView view =
        nodes.stream()
            .map(it -> it.broker().view())
            .max(Comparator.comparingLong(ClusterView::version))
            .orElseThrow();
    return view.openLanes(view.topic("lost").orElseThrow().id()).stream()
        .filter(lane -> lane.range().contains(Position.of(key, "")))
        .flatMap(lane -> view.log(lane.log()).orElseThrow().voters().stream())
        .anyMatch(it -> it.node() == newer.id());
  }
}
