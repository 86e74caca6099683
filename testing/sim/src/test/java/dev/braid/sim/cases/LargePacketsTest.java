package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The way to one node drops large packets. Such a frame holds up all behind it, as in TCP. */
class LargePacketsTest {
  private static final int FAULT_SECONDS = 15;

  @ParameterizedTest(name = "{0} nodes, packets of up to {1} bytes")
  @CsvSource({"3, 1000", "9, 1000", "9, 1500", "9, 8000"})
  void itsWritesWaitUnderFiveSeconds(int nodes, int mostBytes) {
    Shop shop = Shop.byHand(nodes, 1);
    shop.run(10);
    SimProducer producer = shop.cluster.producer(Shop.TOPIC);
    int log = shop.startingLanes.getFirst().log();
    SimNode deaf = shop.cluster.leaderOf(log);
    Trap fault = dropOver(mostBytes, shop, deaf);

    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 10 * FAULT_SECONDS; i++) {
      sends.add(producer.send("merchant", "order", 2 * mostBytes));
      shop.run(0.1);
    }
    fault.disarm();
    shop.run(FAULT_SECONDS + 15);

    assertThat(sends).allMatch(it -> it.isSaved() && it.waitNanos() < 5 * SECOND);
    assertThat(shop.cluster.leaderOf(log)).as("once it is mended").isSameAs(deaf);
  }

  /** It follows as well as any other, so its log's next leader has no reason to doubt it. */
  @ParameterizedTest(name = "{0} nodes, packets of up to {1} bytes")
  @CsvSource({"3, 1000", "9, 1000", "9, 1500", "9, 8000"})
  void aNodeThatCannotSendThemIsNotHandedItsLogBack(int nodes, int mostBytes) {
    Shop shop = Shop.byHand(nodes, 1);
    shop.run(10);
    SimProducer producer = shop.cluster.producer(Shop.TOPIC);
    int log = shop.startingLanes.getFirst().log();
    SimNode faulty = shop.cluster.leaderOf(log);
    Trap fault =
        shop.cluster
            .aim()
            .atFrame(it -> it.from() == faulty.machine() && it.bytes().length > mostBytes)
            .always()
            .hold(2 * FAULT_SECONDS * SECOND);

    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < 20 * FAULT_SECONDS; i++) {
      sends.add(producer.send("merchant", "order", 2 * mostBytes));
      shop.run(0.1);
      assertThat(i >= 50 && faulty.leads(log)).as("it leads after %d ms", 100 * i).isFalse();
    }
    fault.disarm();
    shop.run(2 * FAULT_SECONDS + 15);

    assertThat(sends).allMatch(it -> it.isSaved() && it.waitNanos() < 5 * SECOND);
    assertThat(shop.cluster.leaderOf(log)).as("once it is mended").isSameAs(faulty);
  }

  /** Its lanes have only small messages. */
  @Test
  void aControllerGivesWay() {
    Shop shop = Shop.byHand(9, 9);
    shop.everyone().at(100);
    shop.run(10);
    SimNode deaf = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    dropOver(1_000, shop, deaf);
    shop.run(5);

    SimNode next = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    assertThat(next).isNotSameAs(deaf);
    assertThat(next.broker().view().nodes())
        .filteredOn(it -> it.id() != deaf.id())
        .allMatch(NodeStatus::up);
  }

  /** In the control, it is the way into the zone that drops them. */
  @ParameterizedTest(name = "on the way out: {0}")
  @ValueSource(booleans = {false, true})
  void noSoundNodeGivesItsLogToAZoneThatDropsThem(boolean outbound) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.found(world, 6, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.awaitWhole();
    world.runFor(5 * SECOND);
    cluster.admin().createTopic(Shop.TOPIC, 6, TopicSettings.DEFAULT.withSplitting(false));
    List<String> keys = Shop.keysIn(Range.ALL, 200);
    new Traffic(world, List.of(cluster.producer(Shop.TOPIC)), () -> world.dice().pick(keys))
        .at(100);
    world.runFor(10 * SECOND);
    List<SimNode> faulty = cluster.nodes().stream().filter(it -> it.zone().equals("z2")).toList();
    List<Machine> zone = faulty.stream().map(SimNode::machine).toList();
    List<Integer> ledElsewhere =
        cluster.admin().openLanes(Shop.TOPIC).stream()
            .map(LaneInfo::log)
            .filter(log -> !faulty.contains(cluster.leaderOf(log)))
            .toList();
    cluster
        .aim()
        .atFrame(
            it ->
                zone.contains(it.from()) == outbound
                    && zone.contains(it.to()) != outbound
                    && it.bytes().length > 1_000)
        .always()
        .hold(FAULT_SECONDS * SECOND);

    Set<Integer> given = new TreeSet<>();
    for (int i = 0; i < 10 * FAULT_SECONDS; i++) {
      world.runFor(SECOND / 10);
      ledElsewhere.stream()
          .filter(log -> faulty.stream().anyMatch(it -> it.leads(log)))
          .forEach(given::add);
    }

    assertThat(given).as("of the logs %s, those that went to %s", ledElsewhere, faulty).isEmpty();
  }

  private static Trap dropOver(int bytes, Shop shop, SimNode node) {
    return shop.cluster
        .aim()
        .atFrame(it -> it.to() == node.machine() && it.bytes().length > bytes)
        .always()
        .hold(FAULT_SECONDS * SECOND);
  }
}
