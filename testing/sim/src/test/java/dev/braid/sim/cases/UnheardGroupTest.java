package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A log that takes writes, but is cut off from the controller, has not heard of a new group or a
 * longer retention. So the command must either be refused, or protect what is sent after it.
 */
class UnheardGroupTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final TopicSettings BRIEF = BY_HAND.withRetention(Duration.ofSeconds(5));

  private Shop shop;

  @ParameterizedTest(name = "cut off: {0}")
  @ValueSource(booleans = {false, true})
  void retentionKeepsWhatIsSentAfterAGroupWasCreated(boolean cut) {
    start(BRIEF, cut);
    if (isDone(new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT))) {
      Crew ledger = crew(GroupSettings.DEFAULT).hire(2, 20_000);
      requireDelivered(sendAndHeal(), ledger);
    }
  }

  @ParameterizedTest(name = "cut off: {0}")
  @ValueSource(booleans = {false, true})
  void aRetentionThatWasRaisedHolds(boolean cut) {
    start(BRIEF, cut);
    if (isDone(new Operation.AlterTopic(Shop.TOPIC, BY_HAND))) {
      Traffic traffic = sendAndHeal();
      requireDelivered(traffic, shop.ledger(2, 20_000));
    }
  }

  @ParameterizedTest(name = "cut off: {0}")
  @ValueSource(booleans = {false, true})
  void aWorkerThatIsReadyAtTheEndGetsAllThatFollows(boolean cut) {
    start(BY_HAND, cut);
    Crew ledger = crew(new GroupSettings(GroupSettings.END, true)).hire(1, 20_000);
    shop.run(1);
    ledger.hire(1, 20_000);
    if (shop.world.runUntil(() -> ledger.workers.stream().anyMatch(SimWorker::isReady), 5L << 30)) {
      requireDelivered(sendAndHeal(), ledger);
    }
  }

  /** Two nodes of six lose the other four. Clients reach them all. */
  private void start(TopicSettings settings, boolean cut) {
    shop = new Shop(6, 6, settings);
    List<LogInfo> logs = shop.admin.view().logs();
    List<Integer> controller = nodesOf(logs.get(Ids.CONTROLLER_LOG));
    List<Integer> apart =
        shop.startingLanes.stream()
            .map(LaneInfo::log)
            .map(log -> nodesOf(logs.get(log)).stream().filter(it -> !controller.contains(it)))
            .map(nodes -> nodes.limit(2).toList())
            .filter(nodes -> nodes.size() == 2)
            .findFirst()
            .orElseThrow();
    if (cut) {
      shop.world.network().partition(machines(apart, true), machines(apart, false));
    }
    shop.run(2);
  }

  private static List<Integer> nodesOf(LogInfo log) {
    return log.voters().stream().map(ReplicaId::node).toList();
  }

  private List<Machine> machines(List<Integer> ids, boolean listed) {
    return shop.cluster.nodes().stream()
        .filter(node -> ids.contains(node.id()) == listed)
        .map(SimNode::machine)
        .toList();
  }

  private boolean isDone(Operation operation) {
    return shop.admin.call(operation) instanceof Result.Done;
  }

  private Crew crew(GroupSettings settings) {
    return new Crew(shop.cluster, shop.cluster.expectGroup(Shop.TOPIC, "ledger", settings));
  }

  private Traffic sendAndHeal() {
    Traffic traffic = shop.everyone().at(200);
    shop.run(20);
    traffic.stop();
    shop.world.network().heal();
    shop.cluster.await("every answer", () -> shop.cluster.history().pending() == 0);
    return traffic;
  }

  private void requireDelivered(Traffic traffic, Crew ledger) {
    shop.run(30);
    List<Sent> saved = traffic.sends().stream().filter(Sent::isSaved).toList();
    assertThat(saved.stream().filter(sent -> !ledger.hasHandled(sent)).count())
        .as("never delivered, of %d acknowledged messages", saved.size())
        .isZero();
  }
}
