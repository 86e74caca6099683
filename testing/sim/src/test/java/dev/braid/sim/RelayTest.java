package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The loss of a relay excuses nobody: a producer that may hold two connections loses one or both.
 */
class RelayTest {
  private static final long QUIET_NANOS = 50 * MILLISECOND;

  @SuppressWarnings("ImmutableEnumChecker")
  enum Fault {
    KILL((_, relay) -> relay.kill()),
    PAUSE((_, relay) -> relay.pause()),
    POWER_LOSS((_, relay) -> relay.losePower()),
    CUT_OFF_FROM_PEERS(
        (cluster, relay) ->
            cluster
                .world()
                .network()
                .partition(
                    List.of(relay), cluster.nodes().stream().map(SimNode::machine).toList()));

    private final BiConsumer<SimCluster, Machine> strike;

    Fault(BiConsumer<SimCluster, Machine> strike) {
      this.strike = strike;
    }
  }

  private final SimCluster cluster = SimCluster.start(12);
  private final LaneInfo lane = createTopic();
  private final Machine leader = cluster.leaderOf(lane.log()).machine();

  private LaneInfo createTopic() {
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.worker(cluster.group("orders", "ledger"));
    return cluster.admin().openLanes("orders").getFirst();
  }

  @ParameterizedTest
  @EnumSource
  void everyWriteStaysQuickWhenItsRelayFails(Fault fault) {
    List<SimProducer> producers = startProducers(20);
    fault.strike.accept(cluster, relayOf(producers));

    assertThat(sendFor(10 * SECOND, producers))
        .filteredOn(sent -> !sent.isSaved() || sent.waitNanos() >= QUIET_NANOS)
        .isEmpty();
  }

  @Test
  void aHiccupOfItsRelayDoesNotKeepAProducerOnADetourThatIsCutOff() {
    List<SimProducer> producers = startProducers(20);
    SimNode leading = cluster.leaderOf(lane.log());
    List<Integer> replicas =
        leading.broker().view().log(lane.log()).orElseThrow().voters().stream()
            .map(ReplicaId::node)
            .toList();
    List<SimNode> others =
        cluster.nodes().stream().filter(node -> !replicas.contains(node.id())).toList();
    others.stream()
        .filter(node -> node.id() % 2 != leading.id() % 2)
        .forEach(node -> Fault.CUT_OFF_FROM_PEERS.strike.accept(cluster, node.machine()));
    List<SimNode> homes =
        others.stream().filter(node -> node.id() % 2 == leading.id() % 2).toList();
    homes.forEach(node -> node.machine().pause());
    cluster.world().after(40 * MILLISECOND, () -> homes.forEach(node -> node.machine().resume()));

    assertThat(sendFor(5 * SECOND, producers))
        .filteredOn(sent -> !sent.isSaved() || sent.waitNanos() >= 2 * QUIET_NANOS)
        .isEmpty();
  }

  @Test
  void aProducerWhoseRelaysAllFallSilentFindsOthers() {
    List<SimProducer> producers = startProducers(20);
    // To these producers only, half the nodes are gone without a word.
    cluster
        .world()
        .network()
        .partition(
            producers.stream().map(SimProducer::machine).toList(),
            cluster.nodes().stream()
                .map(SimNode::machine)
                .filter(machine -> machine != leader)
                .limit(6)
                .toList());

    assertThat(sendFor(10 * SECOND, producers))
        .filteredOn(sent -> !sent.isSaved() || sent.waitNanos() >= 5 * SECOND)
        .isEmpty();
    cluster.finish();
  }

  /**
   * The producers reach every node. The leader's followers are on one side, all else on the other.
   */
  @Test
  void aProducerWhoseRelaysAreAllAcrossAPartitionFindsTheNewLeader() {
    List<SimProducer> producers = startProducers(20);
    List<Machine> followers =
        cluster.admin().view().log(lane.log()).orElseThrow().voters().stream()
            .map(voter -> cluster.nodes().get(voter.node() - 1).machine())
            .filter(machine -> machine != leader)
            .toList();
    List<Machine> rest =
        cluster.nodes().stream()
            .map(SimNode::machine)
            .filter(it -> !followers.contains(it))
            .toList();
    cluster.world().network().partition(followers, rest);
    cluster.world().after(15 * SECOND, () -> cluster.world().network().heal());

    assertThat(sendFor(SECOND, producers))
        .filteredOn(sent -> !sent.isSaved() || sent.waitNanos() >= 5 * SECOND)
        .isEmpty();
  }

  @Test
  void aSlowLeaderIsNoReasonToSendTwice() {
    List<SimProducer> producers = startProducers(20);
    cluster.nodes().forEach(node -> node.machine().disk().syncTime(60 * MILLISECOND));
    List<Sent> sends = sendFor(3 * SECOND, producers);

    assertThat(cluster.marks().getOrDefault("intake.duplicate", 0L)).isLessThan(sends.size() / 100);
  }

  /** With two relays, a producer soon suspects both. With six, only its ration stops it. */
  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void whenEveryRelayIsLateFewSendsGoTwice(int relays) {
    List<SimProducer> producers = startProducers(20, relays);
    List<Machine> machines = producers.stream().map(SimProducer::machine).toList();
    cluster.world().network().tap(frame -> machines.contains(frame.to()) ? 500 * MILLISECOND : 0);
    List<Sent> sends = sendFor(5 * SECOND, producers);

    assertThat(cluster.marks().getOrDefault("intake.duplicate", 0L)).isLessThan(sends.size() / 20);
  }

  /**
   * Each producer tries several relays before the first answer, which comes by the first of them.
   * The last then needs half a second too.
   */
  @Test
  void aLateAnswerDoesNotEndTheBackOff() {
    List<SimProducer> producers = startProducers(20, 6);
    List<Machine> machines = producers.stream().map(SimProducer::machine).toList();
    cluster.world().network().tap(frame -> machines.contains(frame.to()) ? 500 * MILLISECOND : 0);
    long began = cluster.world().now();
    Map<String, Long> roundBeganAt = new HashMap<>();
    cluster
        .aim()
        .atRequest(Request.Relay.class, _ -> true)
        .always()
        .then(
            frame -> {
              if (Request.CODEC.decode(frame.bytes()) instanceof Request.Relay relay
                  && Request.CODEC.decode(relay.request()) instanceof Request.Appends append) {
                roundBeganAt.putIfAbsent(
                    frame.from() + " " + append.first().round(), cluster.world().now() - began);
              }
            });
    sendFor(SECOND, producers);

    assertThat(roundBeganAt).hasSizeGreaterThan(2 * producers.size());
    assertThat(roundBeganAt.values())
        .noneMatch(at -> at > 500 * MILLISECOND && at < 700 * MILLISECOND);
  }

  private List<SimProducer> startProducers(int count) {
    return startProducers(count, 2);
  }

  private List<SimProducer> startProducers(int count, int relays) {
    List<SimProducer> producers = new ArrayList<>();
    while (producers.size() < count) {
      producers.add(
          cluster.startProducer("orders", ProducerOptions.DEFAULT.withDirectConnections(relays)));
    }
    sendFor(SECOND, producers);
    return producers;
  }

  private Machine relayOf(List<SimProducer> producers) {
    List<Machine> relays = new ArrayList<>();
    Trap relayed =
        cluster.aim().atRequest(Request.Relay.class, _ -> true).then(it -> relays.add(it.to()));
    sendFor(SECOND / 10, producers);
    assertThat(relayed.hasSprung()).isTrue();
    return relays.getFirst();
  }

  /** At Tallyway's 75 messages a second each. */
  private List<Sent> sendFor(long nanos, List<SimProducer> producers) {
    List<Sent> sends = new ArrayList<>();
    for (long end = cluster.world().now() + nanos; cluster.world().now() < end; ) {
      producers.forEach(producer -> sends.add(producer.send("merchant", "order")));
      cluster.world().runFor(SECOND / 75);
    }
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);
    return sends;
  }
}
