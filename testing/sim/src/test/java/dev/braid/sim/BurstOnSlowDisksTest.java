package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every fsync is slow, so few answers earn a question. A relay is cut off as a burst begins. */
class BurstOnSlowDisksTest {
  @ParameterizedTest(name = "{0} ms, on {1} connections")
  @CsvSource({"25, 2", "40, 2", "40, 3"})
  void everyWriteIsSavedWithinFiveSeconds(int syncMillis, int connections) {
    SimCluster cluster = SimCluster.start(5);
    cluster.admin().createTopic("orders", 400, TopicSettings.DEFAULT.withSplitting(false));
    List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
    nodes.forEach(it -> it.disk().syncTime(syncMillis * MILLISECOND));
    var options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.startProducer("orders", options)).limit(10).toList();
    for (int i = 0; i < 1_000; i++) {
      producers.get(i % producers.size()).send("merchant" + i, "order");
      cluster.world().runFor(2 * MILLISECOND);
    }

    cluster.world().network().partition(List.of(nodes.getLast()), nodes);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 5_000; i++) {
      sends.add(producers.get(i % producers.size()).send("merchant" + i, "order"));
    }
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);

    assertThat(sends.stream().mapToLong(Sent::waitNanos).max().orElseThrow())
        .isLessThan(5 * SECOND);
    assertThat(sends).allMatch(Sent::isSaved);
  }
}
