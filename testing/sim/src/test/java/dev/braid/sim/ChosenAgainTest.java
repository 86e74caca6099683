package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * {@code Placement} may give up on a new replica that is a voter already, if the log's leader has
 * yet to say so. If the same node is chosen again, it must keep that voter.
 *
 * <p>Here there are three zones of two nodes, and node 3 is drained to node 6. Just after the
 * promotion has committed, their zone and the log's leader go down. When the zone is lost the log
 * is sent elsewhere, and when it returns the log is sent back to node 6. The cases of 20 s, in
 * which the zone is not taken for lost, are the controls.
 */
class ChosenAgainTest {
  private static final Pattern PROMOTION = Pattern.compile("log ([1-9]): repair step PROMOTE");

  private final World world = World.scripted();
  private final SimCluster cluster = SimCluster.launch(world, 6, 3, Tuning.DEFAULT);

  @ParameterizedTest(name = "the zone is down for {0} s; the leader returns: {1}")
  @CsvSource({"20, true", "20, false", "40, true", "40, false"})
  void aLogResumesOnceAMajorityOfItsDisksIsBack(int seconds, boolean leaderReturns) {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 6, TopicSettings.DEFAULT);
    world.runFor(10 * SECOND);
    List<SimNode> zone = List.of(cluster.nodes().get(2), cluster.nodes().get(5));
    List<Integer> logs = new ArrayList<>();
    List<SimNode> leaders = new ArrayList<>();
    world.watch(
        (machine, line) -> {
          Matcher promotion = PROMOTION.matcher(line);
          // Not on nodes 1 and 2, so that the controller keeps its majority.
          if (logs.isEmpty() && promotion.find() && cluster.nodeOn(machine).id() > 3) {
            logs.add(Integer.parseInt(promotion.group(1)));
            leaders.add(cluster.nodeOn(machine));
          }
        });
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    assertThat(world.runUntil(() -> !logs.isEmpty(), 60 * SECOND)).isTrue();
    int log = logs.getFirst();
    SimNode leader = leaders.getFirst();

    world.runFor(20 * MILLISECOND);
    leader.machine().losePower();
    zone.forEach(node -> node.machine().losePower());
    world.runFor(seconds * SECOND);
    zone.forEach(SimNode::start);
    world.runFor(5 * SECOND);
    if (leaderReturns) {
      leader.start();
    } else {
      zone.forEach(cluster.admin()::vouch); // As the runbook says, when a node is gone for good.
    }
    world.runFor(300 * SECOND);

    List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
    List<String> copies =
        running.stream()
            .flatMap(
                node ->
                    node.broker().report().replicas().stream()
                        .filter(it -> it.log() == log)
                        .map(it -> node + " " + it.role() + " " + it.detail()))
            .toList();
    assertThat(running)
        .as("a leader of log %d among %s", log, copies)
        .anyMatch(it -> it.leads(log));
  }
}
