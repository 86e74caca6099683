package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Producers of many keys lose relays without a word. Only keys led by lost nodes are excused. */
class LostRelaysTest {
  private static final int ZONES = 3;
  private static final int PRODUCERS = 40;
  private static final int SECONDS = 6;

  private final World world = World.scripted();
  private final List<Sent> excused = new ArrayList<>();
  private final List<Sent> others = new ArrayList<>();
  private SimCluster cluster;
  private List<SimProducer> producers;

  @Test
  void aZoneLosesPowerAndWithItAThirdOfEachProducersRelays() {
    start(96, ProducerOptions.DEFAULT);
    List<SimNode> zone = cluster.nodes().stream().filter(it -> it.id() % ZONES == 0).toList();
    sendThrough(zone, node -> node.machine().losePower());

    assertWaits();
  }

  @Test
  void oneOfTwoRelaysIsCutOffFromItsPeers() {
    start(6, ProducerOptions.DEFAULT.withDirectConnections(2));
    var all = cluster.nodes().stream().map(SimNode::machine).toList();
    sendThrough(
        List.of(cluster.nodes().getLast()),
        node -> world.network().partition(List.of(node.machine()), all));

    assertWaits();
  }

  /** It loses nothing, so no timeout replaces it. */
  @Test
  void aRelayThatIsMerelySlowIsReplaced() {
    start(30, ProducerOptions.DEFAULT.withDirectConnections(3));
    List<SimNode> slow =
        List.of(cluster.nodes().get(4), cluster.nodes().get(11), cluster.nodes().get(18));
    List<Machine> machines = slow.stream().map(SimNode::machine).toList();
    List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
    world
        .network()
        .tap(
            frame ->
                machines.contains(frame.from()) && !nodes.contains(frame.to())
                    ? 18 * MILLISECOND
                    : 0);
    world.network().latency(3 * MILLISECOND);
    long settled = world.now() + 4 * SECOND;
    List<Machine> usedLate = new ArrayList<>();
    world
        .network()
        .tap(
            frame -> {
              if (world.now() > settled && !nodes.contains(frame.from())) {
                usedLate.add(frame.to());
              }
              return 0;
            });
    sendThrough(List.of(), _ -> {});

    assertThat(usedLate)
        .as("a tenth, if none were replaced")
        .filteredOn(machines::contains)
        .hasSizeLessThan(usedLate.size() / 50);
  }

  private void start(int nodes, ProducerOptions options) {
    cluster = SimCluster.launch(world, nodes, ZONES, Tuning.DEFAULT);
    world.runFor(6 * SECOND);
    cluster.admin().createTopic("orders", 2 * nodes, TopicSettings.DEFAULT);
    producers =
        Stream.generate(() -> cluster.startProducer("orders", options)).limit(PRODUCERS).toList();
  }

  /** At Tallyway's 75 messages a second each, for a second before the fault and five after. */
  private void sendThrough(List<SimNode> victims, Consumer<SimNode> fault) {
    List<LaneInfo> lanes = cluster.admin().openLanes("orders");
    Map<Boolean, List<String>> keys =
        IntStream.range(0, 2_000)
            .mapToObj(i -> "merchant" + i)
            .collect(Collectors.partitioningBy(key -> victims.contains(leaderOf(key, lanes))));
    world.after(SECOND, () -> victims.forEach(fault));
    for (int i = 0; i < SECONDS * 75 * PRODUCERS; i++) {
      boolean led = world.dice().nextInt(cluster.nodes().size()) < victims.size();
      Sent sent = producers.get(i % PRODUCERS).send(world.dice().pick(keys.get(led)), "order");
      (led ? excused : others).add(sent);
      world.runFor(SECOND / 75 / PRODUCERS);
    }
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);
  }

  private SimNode leaderOf(String key, List<LaneInfo> lanes) {
    return lanes.stream()
        .filter(lane -> lane.range().overlaps(Range.ofKey(key)))
        .map(lane -> cluster.leaderOf(lane.log()))
        .findFirst()
        .orElseThrow();
  }

  private void assertWaits() {
    assertThat(excused).allMatch(sent -> sent.isSaved() && sent.waitNanos() < 5 * SECOND);
    assertThat(others).allMatch(sent -> sent.isSaved() && sent.waitNanos() < 150 * MILLISECOND);
    assertThat(others)
        .filteredOn(sent -> sent.waitNanos() >= 50 * MILLISECOND)
        .as("under a hundredth of one second's sends")
        .hasSizeLessThan(others.size() / SECONDS / 100);
  }
}
