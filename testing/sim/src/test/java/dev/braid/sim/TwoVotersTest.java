package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log that removed the old voter before promoting the new one would stop for good here. */
class TwoVotersTest {
  private static final Pattern REMOVAL = Pattern.compile("log ([1-9]): repair step REMOVE");

  private final SimCluster cluster = SimCluster.start(5);
  private final World world = cluster.world();

  @ParameterizedTest(name = "{0} ms after the removal")
  @ValueSource(ints = {2, 45, 90, 150})
  void aLogSurvivesTheLossOfOneNodeDuringADrain(int millis) {
    cluster.admin().createTopic("orders", 5, TopicSettings.DEFAULT);
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < 100; i++) {
      producer.send("m" + i, "");
    }
    cluster.await("they are saved", () -> producer.pending() == 0);

    List<Integer> struck = new ArrayList<>();
    world.watch(
        (machine, line) -> {
          Matcher removal = REMOVAL.matcher(line);
          if (struck.isEmpty() && removal.find()) {
            struck.add(Integer.parseInt(removal.group(1)));
            world.after(millis * MILLISECOND, cluster.nodeOn(machine)::destroy);
          }
        });
    cluster.admin().call(new Operation.DrainNode(5, true), Result.Done.class);
    cluster.await("a voter is removed", () -> !struck.isEmpty());
    world.runFor(300 * SECOND);
    List<SimNode> alive = cluster.nodes().stream().filter(SimNode::isRunning).toList();
    alive.forEach(cluster.admin()::vouch);
    cluster.admin().call(new Operation.DrainNode(5, false));
    world.runFor(300 * SECOND);

    int log = struck.getFirst();
    List<String> copies =
        alive.stream()
            .flatMap(
                node ->
                    node.broker().report().replicas().stream()
                        .filter(it -> it.log() == log)
                        .map(it -> node + " " + it.role() + " last=" + it.lastIndex()))
            .toList();
    assertThat(alive).hasSize(4);
    assertThat(alive).as("a leader of log %d among %s", log, copies).anyMatch(it -> it.leads(log));
  }
}
