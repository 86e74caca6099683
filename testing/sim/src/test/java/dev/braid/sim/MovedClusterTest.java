package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node restarts at a new address. Running producers find it by their seeds. */
class MovedClusterTest {
  private final SimCluster cluster = SimCluster.start(3);

  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {1, 30})
  void writesAreSavedWithinFiveSecondsOfItsReturn(int seconds) {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.producer("orders")).limit(30).toList();
    cluster.nodes().forEach(node -> node.machine().kill());
    List<Sent> sends = producers.stream().map(it -> it.send("merchant", "order")).toList();
    cluster.world().runFor(seconds * SECOND);

    for (SimNode node : List.copyOf(cluster.nodes())) {
      SimDisk.Backup volume = node.machine().disk().unmount();
      SimNode moved = cluster.replace(node);
      moved.machine().kill();
      moved.machine().disk().restore(volume);
    }
    cluster.updateSeeds();
    cluster.nodes().forEach(SimNode::start);
    cluster.await("a write is saved", () -> sends.stream().anyMatch(Sent::isSaved));
    cluster.world().runFor(4 * SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
  }
}
