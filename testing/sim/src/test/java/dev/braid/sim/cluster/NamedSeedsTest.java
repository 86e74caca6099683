package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The seeds are names, and the nodes advertise addresses. */
class NamedSeedsTest {
  private static final int FOUNDERS = 5;

  private final World world = World.scripted();
  private final List<Machine> machines =
      IntStream.rangeClosed(1, FOUNDERS).mapToObj(id -> world.machine("n" + id)).toList();
  private final List<Address> seeds =
      machines.stream().map(it -> world.network().name(it, it + ".example")).toList();
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  NamedSeedsTest() {
    world.watch(
        (_, line) -> {
          if (line.contains("now has its ID")) {
            warnings.add(line);
          }
        });
    for (Machine machine : machines) {
      nodes.add(start(nodes.size() + 1, machine, FOUNDERS));
      world.runFor(130 * MILLISECOND);
    }
    world.runFor(5 * SECOND);
    nodes.add(start(FOUNDERS + 1, world.machine("joiner"), 0));
    world.runFor(5 * SECOND);
  }

  @Test
  void noNodeIsTakenForAnotherWithItsId() {
    assertThat(warnings).isEmpty();
  }

  @Test
  void aSecondNodeWithAnIdStillIs() {
    warnings.clear();
    start(2, world.machine("twin"), 0);
    world.runFor(5 * SECOND);

    assertThat(warnings).isNotEmpty().allMatch(it -> it.contains("twin"));
  }

  @Test
  void everyNodeHearsOfEveryChange() {
    assertThat(nodes).allMatch(SimNode::isReady);
    assertThat(nodes).allMatch(it -> it.broker().view().nodes().size() == FOUNDERS + 1);
  }

  private SimNode start(int id, Machine machine, int founders) {
    NodeInfo self = new NodeInfo(id, machine.address(), "z", machine.toString());
    SimNode node =
        new SimNode(
            machine,
            new BrokerSettings(self, seeds, founders, LogSettings.DEFAULT, Tuning.DEFAULT));
    node.start();
    return node;
  }
}
