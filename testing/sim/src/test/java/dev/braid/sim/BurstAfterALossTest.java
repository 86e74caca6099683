package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A producer's budget must not cost it promise 5. It sends to every lane just as a zone is lost,
 * and then nothing, so it has much to ask and no later answers to earn by.
 */
@Tag("slow")
class BurstAfterALossTest {
  private static final int NODES = 90;

  enum Loss {
    POWER,
    CUT_FROM_CLIENTS,
    CUT_FROM_NODES
  }

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.launch(world, NODES, 3, Tuning.DEFAULT);

  @ParameterizedTest(name = "{0}, on {1} connections, {2} ms away")
  @CsvSource({
    "POWER, 14, 60",
    "CUT_FROM_CLIENTS, 14, 60",
    "CUT_FROM_NODES, 32, 0",
    "CUT_FROM_NODES, 14, 60",
    "CUT_FROM_NODES, 2, 0"
  })
  void everyWriteIsSavedWithinFiveSeconds(Loss loss, int connections, int distanceMillis) {
    world.runFor(6 * SECOND);
    cluster.admin().createTopic("orders", 5 * NODES, TopicSettings.DEFAULT);
    var options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> cluster.startProducer("orders", options)).limit(10).toList();
    producers.forEach(it -> world.network().impair(it.machine(), distanceMillis * MILLISECOND, 0));
    world.runFor(SECOND);

    strike(loss);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 3_000; i++) {
      sends.add(producers.get(i % producers.size()).send("merchant" + i, "order"));
    }
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);

    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(sends.stream().mapToLong(Sent::waitNanos).max().orElseThrow())
        .isLessThan(5 * SECOND);
  }

  private void strike(Loss loss) {
    List<Machine> zone =
        cluster.nodes().stream().filter(it -> it.id() % 3 == 1).map(SimNode::machine).toList();
    List<Machine> rest =
        cluster.nodes().stream().map(SimNode::machine).filter(it -> !zone.contains(it)).toList();
    switch (loss) {
      case POWER -> zone.forEach(Machine::losePower);
      case CUT_FROM_CLIENTS -> world.network().partition(zone, cluster.clients());
      case CUT_FROM_NODES -> world.network().partition(zone, rest);
    }
  }
}
