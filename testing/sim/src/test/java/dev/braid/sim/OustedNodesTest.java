package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.WrongFolderException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Beside node 3, which is cut off, an empty disk and a copy replace two nodes that serve on. */
class OustedNodesTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();
  private final List<Sent> sends = new ArrayList<>();
  private final List<Throwable> panics = new ArrayList<>();

  @ParameterizedTest(name = "one is paused meanwhile: {0}")
  @ValueSource(booleans = {false, true})
  void whatBothSidesAcknowledgedIsStoredOnceTheCutIsMended(boolean paused) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
    List<SimNode> first = List.copyOf(cluster.nodes().subList(0, 2));
    first.forEach(it -> it.machine().onPanic(panics::add));
    SimProducer producer = cluster.producer("orders");
    List<Machine> side =
        List.of(first.getFirst().machine(), first.getLast().machine(), producer.machine());
    Runnable mend =
        world.network().block("a cut", (from, to) -> side.contains(from) != side.contains(to));
    world.runFor(5 * SECOND);
    save(producer);
    if (paused) {
      side.getFirst().pause();
    }
    world.runFor(3 * SECOND);
    cluster.replace(first.getFirst());
    SimNode copy = cluster.replace(first.getLast());
    copy.machine().kill();
    copy.machine().disk().restore(first.getLast().machine().disk().backUp());
    copy.start();
    cluster.awaitWhole();
    save(cluster.producer("orders"));
    if (paused) {
      side.getFirst().resume();
    }
    save(producer);

    mend.run();
    world.runFor(25 * SECOND);

    assertThat(panics).hasSize(2).hasOnlyElementsOfType(WrongFolderException.class);
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(sends);
  }

  private void save(SimProducer producer) {
    IntStream.range(0, 100).forEach(_ -> sends.add(producer.send("m" + sends.size(), "")));
    cluster.await("all is saved", () -> sends.stream().allMatch(Sent::isSaved));
  }
}
