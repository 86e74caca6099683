package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.store.MemberChange.Step;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Three zones of two nodes, and node 3 is drained to node 6. A whole zone is destroyed as one step
 * of a replacement is written. {@code MembershipTest} does the same at every message, on one log.
 */
class DrainStepsTest {
  private static final int ZONES = 3;

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.launch(world, 6, ZONES, Tuning.DEFAULT);

  static Stream<Arguments> cases() {
    return Stream.of(0, 2)
        .flatMap(
            nth ->
                Stream.of(Step.values())
                    .flatMap(
                        step ->
                            IntStream.range(0, ZONES).mapToObj(it -> Arguments.of(it, step, nth))));
  }

  /** The first log to move is the controller's. */
  @ParameterizedTest(name = "zone {0}, at {1} of move {2}")
  @MethodSource("cases")
  void noWriteWaitsFiveSecondsAndTheControllerGoesOn(int zone, Step step, int move) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 6, TopicSettings.DEFAULT);
    SimGroup group = cluster.group("orders", "ledger");
    cluster.worker(group);
    SimProducer producer = cluster.producer("orders");
    List<SimNode> victims = cluster.nodes().stream().filter(it -> it.id() % ZONES == zone).toList();
    int[] seen = {0};
    world.watch(
        (_, line) -> {
          if (line.contains("repair step " + step) && seen[0]++ == move) {
            world.after(0, () -> victims.forEach(SimNode::destroy));
          }
        });
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);

    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      sends.add(producer.send("m" + i, ""));
      world.runFor(10 * MILLISECOND);
    }

    assertThat(victims).allMatch(SimNode::isDestroyed);
    cluster.admin().createTopic("later", 1, TopicSettings.DEFAULT);
    cluster.await("all are delivered", () -> producer.pending() == 0 && group.hasCaughtUp());
    assertThat(sends).allMatch(it -> it.isSaved() && it.waitNanos() < 5 * SECOND);
  }
}
