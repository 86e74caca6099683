package dev.braid.broker.controller;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Room;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Log n is on node n, which leads it, and on the next two. */
class DealerTest {

  private static final int NODES = 12;
  private static final int RATE = 5_000;

  private final List<PeerMessage.Rehome> loans = new ArrayList<>();
  private final Dealer dealer = new Dealer(loans::add);
  private final List<LogInfo> logs = new ArrayList<>();
  private final int[] lately = new int[NODES + 1];
  private final int[] usually = new int[NODES + 1];
  private int silent;
  private long now;
  private Room room;

  @BeforeEach
  void start() {
    for (int log = 1; log <= NODES; log++) {
      List<ReplicaId> voters =
          IntStream.range(log, log + 3)
              .mapToObj(it -> new ReplicaId((it - 1) % NODES + 1, 0))
              .toList();
      logs.add(new LogInfo(log, voters, voters, 1, log, 1));
    }
    Arrays.fill(lately, 50);
    Arrays.fill(usually, 50);
    beat(3);
  }

  @Test
  void aQuietClusterIsToldNothing() {
    assertThat(room).isEqualTo(Room.AMPLE);
  }

  @Test
  void aFullNodeHandsOverToItsEmptierFollowerAndLendsNothing() {
    lately[1] = 90;
    lately[2] = 60;
    beat(1);

    assertThat(room.leads()).containsExactly(new Room.Lead(1, 3));
    assertThat(loans).isEmpty();
  }

  @Test
  void twoFullNodesDoNotBothFillOneFollower() {
    lately[1] = 86;
    lately[2] = 85;
    lately[3] = 56;
    lately[4] = 75;
    beat(1);

    assertThat(room.leads()).containsExactly(new Room.Lead(1, 3));
  }

  @Test
  void aNodeThatWinsThreeElectionsIsRelievedBeforeItsLoopShowsThem() {
    Arrays.fill(lately, 60);
    Arrays.fill(usually, 60);
    elect(1, 3);
    elect(2, 3);
    silent = 1;
    beat(2);

    assertThat(room.leads()).anyMatch(it -> it.log() <= 3 && it.node() != 3 && it.node() != 1);
  }

  @Test
  void aLogIsNotDealtToTheLeaderThatHasJustDied() {
    lately[2] = 75;
    lately[3] = 75;
    beat(1);
    silent = 1;
    elect(1, 2);
    beat(3);

    assertThat(room.leaderOf(1)).isNotEqualTo(1);
    assertThat(room.leads()).noneMatch(it -> it.node() == 1);
  }

  @Test
  void amongLoopsThatAreAllFullOneThatUsuallyIsCountsAsFuller() {
    Arrays.fill(lately, 100);
    usually[1] = 75;
    beat(8);

    assertThat(room.percentOf(1)).isGreaterThan(room.percentOf(2) + 15);
    assertThat(room.leads()).as("but nobody has room").isEmpty();
    assertThat(loans).isEmpty();
  }

  @Test
  void lanesAreLentOnlyForADifferenceThatHasLasted() {
    Arrays.fill(lately, 1, 4, 95);
    beat(12);
    assertThat(loans).isEmpty();

    Arrays.fill(usually, 1, 4, 90);
    beat(1);
    assertThat(loans).isNotEmpty().allMatch(it -> it.log() <= 3 && it.toLog() > 3);
  }

  @Test
  void noLeadGoesHomeWhileTheClusterIsShortOfRoom() {
    elect(1, 2);
    beat(1);
    assertThat(room.leaderOf(1)).as("it may").isEqualTo(Ids.NO_NODE);

    Arrays.fill(lately, 3, NODES + 1, 95);
    Arrays.fill(usually, 3, NODES + 1, 95);
    beat(1);
    assertThat(room.leaderOf(1)).isEqualTo(2);
  }

  private void elect(int log, int node) {
    LogInfo was = logs.get(log - 1);
    logs.set(log - 1, new LogInfo(log, was.wanted(), was.voters(), 1, node, was.term() + 1));
  }

  private void beat(int times) {
    for (int i = 0; i < times; i++) {
      now += 250 * MILLISECOND;
      IntStream.rangeClosed(1, NODES).filter(it -> it != silent).forEach(this::hear);
      room = dealer.deal(logs, _ -> true, now);
    }
  }

  private void hear(int node) {
    var loop =
        new NodeUse.OfLoop(
            new NodeUse.Average(lately[node], RATE), new NodeUse.Average(usually[node], RATE));
    dealer.hear(
        node,
        new NodeUse(0, 0, List.of(), Optional.of(loop)),
        logs.stream()
            .filter(it -> it.leader() == node)
            .map(it -> new PeerMessage.Load(it.id(), RATE, 5, 5))
            .toList(),
        now);
  }
}
