package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.Floors;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer's confirmed rows go, and the copies that come later are still not stored. */
class ConfirmedRowsTest {
  private static final long LATE_NANOS = 40 * SECOND;
  private static final int PRODUCER_BYTES = 64;
  private static final int ROW_BYTES = 20;

  /** What happens between the confirmation and the copy. */
  enum Meanwhile {
    NOTHING,
    FAILOVER_AND_BACK,
    OTHER_LANES_SPLIT,
    ITS_LANE_SPLITS,
    ITS_LANE_MERGES,
    ITS_LANE_MOVES
  }

  private TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
  private Shop shop;
  private int log;
  private List<LaneInfo> lanes;

  @ParameterizedTest(name = "format {0}: {1} rows")
  @CsvSource({"5, 20", "6, 1"})
  void aLogKeepsOnlyTheRowsThatAreUnconfirmed(int format, int rows) {
    open(format);
    SimProducer producer = shop.producers.getFirst();
    lanes.forEach(lane -> save(producer, lane));
    shop.run(2);

    assertThat(lanes).hasSize(20);
    assertThat(heldBytes()).isEqualTo(PRODUCER_BYTES + rows * ROW_BYTES);
    shop.close();
  }

  @ParameterizedTest
  @EnumSource
  void aCopyThatComesAfterItsRowHasGoneIsNotStored(Meanwhile meanwhile) {
    open(6);
    sendALateCopy(meanwhile);
  }

  @Test
  void withoutTheFloorItIsStoredAgain() throws ReflectiveOperationException {
    Runnable scenario = Floors.ignored().create(LateCopy.class);

    assertThatThrownBy(scenario::run).hasMessageContaining("ONCE");
  }

  /** No socket outlives the restart, so the copy is made by hand, as a relay might keep one. */
  @Test
  void aFloorIsInCheckpoints() {
    open(6, withSmallSegments());
    SimProducer producer = shop.producers.getFirst();
    SimNode leader = shop.cluster.leaderOf(log);
    save(producer, lanes.get(2));
    Trap copy = shop.cluster.aim().atAppendsTo(lane -> lane == lanes.getFirst().id());
    byte[][] frame = new byte[1][];
    copy.then(it -> frame[0] = it.bytes());
    save(producer, lanes.getFirst());
    for (int i = 0; i < 100; i++) {
      save(producer, lanes.get(1));
    }
    shop.cluster.nodes().forEach(node -> node.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();
    shop.cluster.await("it leads again", () -> leader.leads(log));
    save(producer, lanes.get(1));
    long duplicates = shop.marks("intake.duplicate");
    replayBeforeTheNextAppend(producer, frame[0]);

    assertThat(shop.marks("intake.duplicate")).isEqualTo(duplicates + 1);
    assertThat(shop.admin.read(lanes.getFirst().id())).hasSize(1);
    shop.close();
  }

  /** Its row is under its ID, and what it confirms after the raise is under its key. */
  @Test
  void aSendInDoubtFromFormatFourIsStoredOnce() {
    open(4);
    SimProducer producer =
        shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT, "secret");
    save(producer, lanes.get(1));
    Runnable heal = shop.world.network().block("answers", (_, to) -> to == producer.machine());
    Sent inDoubt = producer.send(keyOf(lanes.getFirst()), "order");
    shop.run(0.1);
    shop.admin.call(new Operation.RaiseFormat(6), Result.Done.class);
    shop.run(1);
    shop.cluster
        .nodes()
        .forEach(it -> shop.world.network().reset(producer.machine(), it.machine()));
    Sent later = producer.send(keyOf(lanes.get(2)), "order");
    heal.run();
    shop.cluster.await("both are saved", () -> inDoubt.isSaved() && later.isSaved());
    lanes.forEach(lane -> save(producer, lane));
    shop.close();

    assertThat(shop.admin.read(lanes.getFirst().id())).hasSize(2);
    assertThat(shop.marks("intake.duplicate")).isPositive();
  }

  @Test
  void atItsTopicsCeilingAProducersBurstIsSavedInAFewRows() {
    settings = settings.withDeduplicationBytes(PRODUCER_BYTES);
    open(6);
    SimProducer producer = shop.producers.getFirst();
    shop.run(2);
    lanes.forEach(lane -> save(producer, lane));
    lanes.forEach(lane -> producer.send(keyOf(lane), "order"));
    shop.close();

    assertThat(shop.marks("intake.too_many_producers")).isPositive();
    assertThat(heldBytes()).isLessThanOrEqualTo(PRODUCER_BYTES + 8 * ROW_BYTES);
  }

  /** Its outboxes then overlap, so that a finished one's row is not yet confirmed. */
  @Test
  void atItsTopicsCeilingAProducerGoesOnInTheLanesThatItHadWrittenTo() {
    settings = settings.withDeduplicationBytes(PRODUCER_BYTES);
    open(6);
    SimProducer producer = shop.producers.getFirst();
    shop.run(2);
    lanes.forEach(lane -> save(producer, lane));
    for (int i = 0; i < 1_000; i++) {
      producer.send(keyOf(shop.world.dice().pick(lanes)), "order");
      shop.run(i % 100 == 0 ? 0.1 : 0.0001);
    }
    shop.close();

    assertThat(shop.marks("intake.too_many_producers")).isPositive();
  }

  /** Format 5 is the control. */
  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {5, 6})
  @KnownBug(value = "confirming-producer-waits-at-a-ceiling", failure = "refusals", cases = "6")
  void atItsTopicsCeilingAProducerIsNotRefusedWhereItHasJustWritten(int format) {
    open(format);
    SimProducer producer = shop.producers.getFirst();
    lanes.forEach(lane -> save(producer, lane));
    var lowered = settings.withDeduplicationBytes(PRODUCER_BYTES);
    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, lowered), Result.Done.class);
    shop.run(3);
    lanes.forEach(lane -> producer.send(keyOf(lane), "order"));
    shop.close();

    assertThat(shop.marks("intake.too_many_producers")).as("refusals").isZero();
  }

  @Test
  void andItsRefusedSendsDoNotPauseOneAfterAnother() {
    settings = settings.withDeduplicationBytes(PRODUCER_BYTES);
    shop = new Shop(3, 300, settings);
    SimProducer producer = shop.producers.getFirst();
    shop.startingLanes.forEach(lane -> save(producer, lane));
    List<Sent> sends = new ArrayList<>();
    List<String> keys = shop.startingLanes.stream().map(ConfirmedRowsTest::keyOf).toList();
    for (int i = 0; i < 6_000; i++) {
      sends.add(producer.send(shop.world.dice().pick(keys), "order"));
      shop.run(i % 200 == 199 ? 0.2 : 0);
    }
    shop.close();

    assertThat(shop.marks("intake.too_many_producers")).isPositive();
    assertThat(sends.stream().mapToLong(Sent::waitNanos).max().orElseThrow()).isLessThan(SECOND);
  }

  /** A send stays in its socket. The producer saves it by another way, and confirms it. */
  private void sendALateCopy(Meanwhile meanwhile) {
    SimProducer producer = shop.producers.getFirst();
    LaneInfo lane = lanes.getFirst();
    save(producer, lanes.get(2));
    Trap held = shop.cluster.aim().atAppendsTo(id -> id == lane.id()).hold(LATE_NANOS);
    long arrivesAt = shop.world.now() + LATE_NANOS;
    save(producer, lane);
    save(producer, lanes.get(2));
    shop.run(2);
    assertThat(held.hasSprung()).isTrue();
    assertThat(heldBytes()).as("only the last row").isEqualTo(PRODUCER_BYTES + ROW_BYTES);
    pass(meanwhile);
    long answered = shop.marks("intake.duplicate") + shop.marks("intake.redirected");
    shop.world.runFor(arrivesAt + SECOND - shop.world.now());
    lanes.forEach(each -> save(producer, each));
    shop.close();

    assertThat(shop.marks("intake.duplicate") + shop.marks("intake.redirected"))
        .isGreaterThan(answered);
  }

  private void pass(Meanwhile meanwhile) {
    switch (meanwhile) {
      case NOTHING -> {}
      case FAILOVER_AND_BACK -> {
        SimNode leader = shop.cluster.leaderOf(log);
        var others = shop.cluster.nodes().stream().filter(it -> it != leader).toList();
        var network = shop.world.network();
        network.partition(
            List.of(leader.machine()), others.stream().map(SimNode::machine).toList());
        shop.cluster.await("another leads", () -> others.stream().anyMatch(it -> it.leads(log)));
        network.heal();
        shop.run(3);
        shop.cluster.await("it leads again", () -> leader.leads(log));
      }
      case OTHER_LANES_SPLIT -> shop.admin.split(lanes.get(2).id(), 2);
      case ITS_LANE_SPLITS -> shop.admin.split(lanes.getFirst().id(), 2);
      case ITS_LANE_MERGES -> shop.admin.merge(shop.admin.split(lanes.getFirst().id(), 2));
      case ITS_LANE_MOVES -> shop.admin.move(lanes.getFirst().id(), log % 3 + 1);
    }
  }

  private void replayBeforeTheNextAppend(SimProducer producer, byte[] frame) {
    boolean[] done = {false};
    shop.world
        .network()
        .divideFramesBy(
            next -> {
              boolean isFirst = !done[0] && next.from() == producer.machine();
              done[0] |= isFirst;
              return isFirst ? List.of(frame, next.bytes()) : List.of(next.bytes());
            });
    save(producer, lanes.get(1));
  }

  private void open(int format) {
    open(format, LogSettings.DEFAULT);
  }

  private void open(int format, LogSettings logs) {
    World world = World.scripted();
    SimCluster cluster = SimCluster.found(world, 3, 1, logs, Tuning.DEFAULT, format);
    cluster.awaitWhole();
    shop = new Shop(world, cluster, 60, settings);
    log = shop.startingLanes.getFirst().log();
    lanes = shop.startingLanes.stream().filter(lane -> lane.log() == log).toList();
  }

  private static LogSettings withSmallSegments() {
    LogSettings usual = LogSettings.DEFAULT;
    return new LogSettings(
        256 << 10,
        16,
        usual.cacheBytes(),
        usual.copyBytesPerSecond(),
        usual.scrubBytesPerSecond(),
        usual.trustDisk());
  }

  private void save(SimProducer producer, LaneInfo lane) {
    shop.cluster.await("it is saved", producer.send(keyOf(lane), "order")::isSaved);
  }

  private static String keyOf(LaneInfo lane) {
    return Shop.keysIn(lane.range(), 1).getFirst();
  }

  private long heldBytes() {
    return shop.cluster.leaderOf(log).broker().report().quotas().stream()
        .filter(it -> it.log() == log)
        .mapToLong(NodeReport.OfQuota::deduplicationBytes)
        .sum();
  }

  /** Runs within a mutant. */
  public static final class LateCopy implements Runnable {
    @Override
    public void run() {
      new ConfirmedRowsTest().aCopyThatComesAfterItsRowHasGoneIsNotStored(Meanwhile.NOTHING);
    }
  }
}
