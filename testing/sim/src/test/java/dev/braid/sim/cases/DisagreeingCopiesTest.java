package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.NamedCopy.message;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.NumberOutcome;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a log can know of a named producer's other copies, and of its own retired lanes. */
class DisagreeingCopiesTest {
  private static final String TOPIC = "payments";
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  private SimCluster cluster;
  private SimAdmin admin;

  @ParameterizedTest(name = "the other sends number {0}")
  @ValueSource(ints = {10, 11})
  void nothingIsStoredPastAConflictWithASendThatIsStillInFlight(int number) {
    start(3, 1, BY_HAND);
    NamedCopy winner = copy();
    NamedCopy loser = copy();
    winner.sendRows(0, 1);
    loser.sendRows(0, 1);
    cluster.nodes().forEach(it -> it.machine().disk().steadySyncTime(SECOND / 20));

    winner.begin(number, number + 1, _ -> message("order", "paid"));
    cluster.world().runFor(SECOND / 50);
    var answers = loser.begin(10, 11, _ -> message("order", "cancelled"));
    loser.begin(12, 13, _ -> message("order", "refunded"));
    cluster.world().runFor(5 * SECOND);

    assertThat(answers.values()).containsExactly(SendException.Outcome.NOT_WRITTEN);
    assertThat(admin.read(admin.openLanes(TOPIC).getFirst().id()))
        .map(it -> it.id().counter())
        .containsExactly(0L, (long) number);
  }

  @Test
  void nothingIsStoredPastAConflictThatARelayLoses() {
    start(3, 1, BY_HAND);
    NamedCopy loser = copy();
    loser.sendRows(0, 1);
    copy().send(10, 11, _ -> message("order", "paid"));

    var network = cluster.world().network();
    network.divideFramesBy(it -> it.from() == loser.machine ? List.of() : List.of(it.bytes()));
    var answers = loser.begin(10, 11, _ -> message("order", "cancelled"));
    cluster.world().runFor(SECOND / 200);
    network.divideFramesBy(it -> List.of(it.bytes()));
    loser.begin(11, 13, _ -> message("order", "refunded"));
    cluster.world().runFor(5 * SECOND);

    assertThat(answers.values()).containsExactly(SendException.Outcome.NOT_WRITTEN);
    assertThat(admin.read(admin.openLanes(TOPIC).getFirst().id()))
        .map(it -> it.id().counter())
        .containsExactly(0L, 10L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anHonestReplayGoesOnAfterItsLanesAreRetired(int seed) {
    start(3, 1, BY_HAND.withRetention(Duration.ofSeconds(10)));
    Random random = new Random(seed);
    NamedCopy first = copy();
    int rows = 0;
    for (int seal = 0; seal < 4; seal++) {
      int from = rows;
      rows += random.nextInt(1, 12);
      first.sendRows(from, rows);
      List<LaneInfo> open = admin.openLanes(TOPIC);
      if (open.size() > 1 && random.nextBoolean()) {
        admin.merge(open);
      } else {
        admin.split(open.get(random.nextInt(open.size())).id(), 3);
      }
    }
    cluster.world().runFor(400 * SECOND);
    assertThat(admin.view().lanes()).hasSameSizeAs(admin.openLanes(TOPIC));
    first.sendRows(rows, rows + 10);

    NamedCopy replay = copy();
    replay.isReplaying = true;
    List<Object> answers = replay.sendRows(0, rows + 20);
    assertThat(answers).as(replay.complaint + "").allMatch(it -> it instanceof NumberOutcome);
  }

  @Test
  void rowsThatExpiredBeforeAMirrorBeganAreNoConflictAfterASwitch() {
    start(3, 1, BY_HAND);
    copy().sendRows(0, 20);
    LaneInfo east = admin.openLanes(TOPIC).getFirst();
    var export = new Operation.ExportNumbers(east.id(), east.topic(), 0);
    byte[] numbers = admin.call(export, Result.Numbers.class).rows();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    String standby = TopicRole.STANDBY.nameOf(TOPIC, 1);
    admin.createTopic(standby, 1, BY_HAND);
    cluster.world().runFor(2 * SECOND);
    LaneInfo west = admin.openLanes(standby).getFirst();
    var write = new StandbyWrite.Numbers(west.id(), numbers);
    admin.call(
        new Operation.WriteStandby(west.id(), standby, List.of(write)), Result.Written.class);
    admin.call(
        new Operation.SetRole(standby, west.topic(), TopicRole.PRIMARY, 0), Result.Done.class);
    admin.split(west.id(), 3);

    assertThat(copy().sendRows(5, 6)).containsExactly(SendException.Outcome.UNKNOWN);
    NamedCopy replay = copy();
    replay.isReplaying = true;
    assertThat(replay.sendRows(0, 19)).containsOnly(NumberOutcome.UNPROVED);
  }

  /** So no log can know whether another has had a number: see number-reused-across-logs. */
  @Test
  void aNameIsServedOnBothSidesOfAPartition() {
    start(7, 60, BY_HAND);
    List<NamedCopy> copies = List.of(copy(), copy());
    List<LaneInfo> lanes = admin.openLanes(TOPIC);
    List<LaneInfo> apart =
        lanes.stream()
            .flatMap(one -> lanes.stream().map(other -> List.of(one, other)))
            .filter(it -> Collections.disjoint(machinesOf(it.getFirst()), machinesOf(it.getLast())))
            .findFirst()
            .orElseThrow();
    List<Machine> near = new ArrayList<>(machinesOf(apart.getFirst()));
    near.add(copies.getFirst().machine);
    Stream.concat(
            cluster.nodes().stream().map(SimNode::machine), Stream.of(copies.getLast().machine))
        .filter(it -> !near.contains(it))
        .forEach(far -> near.forEach(it -> cluster.world().network().cut(it, far)));

    for (int side = 0; side < 2; side++) {
      Range range = apart.get(side).range();
      Message row =
          IntStream.iterate(0, it -> it + 1)
              .mapToObj(it -> message("o" + it, "paid"))
              .filter(it -> range.contains(Position.of(it.key(), it.subKey())))
              .findFirst()
              .orElseThrow();
      copies.get(side).deadlineNanos = 5 * SECOND;
      assertThat(copies.get(side).send(side, side + 1, _ -> row))
          .containsExactly(NumberOutcome.STORED);
    }
  }

  private List<Machine> machinesOf(LaneInfo lane) {
    return admin.view().log(lane.log()).orElseThrow().replicas().stream()
        .map(it -> cluster.nodes().get(it.node() - 1).machine())
        .toList();
  }

  private void start(int nodes, int lanes, TopicSettings settings) {
    cluster = SimCluster.start(nodes);
    admin = cluster.admin();
    admin.createTopic(TOPIC, lanes, settings);
    cluster.world().runFor(2 * SECOND);
  }

  private NamedCopy copy() {
    return new NamedCopy(cluster, "", TOPIC, "outbox");
  }
}
