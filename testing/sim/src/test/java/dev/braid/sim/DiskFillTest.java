package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Disks that are filled by Braid itself, and that nobody else will empty. */
class DiskFillTest {
  private static final String TOPIC = "orders";
  private static final long MIB = 1 << 20;
  private static final long RESERVE = 4 * MIB;
  private static final int MESSAGE_BYTES = 20_000;
  private static final Tuning TUNING =
      new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE);
  private static final LogSettings LOG =
      new LogSettings(1 << 20, 32_768, 4 << 20, 100 << 20, 4 << 20, false);

  private final SimCluster cluster = SimCluster.start(4, LOG, TUNING);
  private final World world = cluster.world();

  /** Four equal disks, no fault, and two of the four lanes are busy. */
  @Test
  void followersKeepTheirReserve() {
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(40 * MIB));
    cluster.admin().createTopic(TOPIC, 4, TopicSettings.DEFAULT.withSplitting(false));
    write(cluster.admin().openLanes(TOPIC).subList(0, 2), 1_500);
    world.runFor(70 * SECOND);
    assertThat(free()).allMatch(bytes -> bytes > RESERVE / 2);
    assertThatDeletingTheTopicMendsIt();
  }

  /** Every disk is 80% full, as the sizing rule allows, and one node is away for a minute. */
  @Test
  void repairKeepsTheReserve() {
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(72 * MIB));
    cluster.admin().createTopic(TOPIC, 4, TopicSettings.DEFAULT.withSplitting(false));
    write(cluster.admin().openLanes(TOPIC), 1_000);
    world.runFor(SECOND);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);

    SimNode away = cluster.nodes().getLast();
    away.machine().losePower();
    write(cluster.admin().openLanes(TOPIC), 1);
    world.runFor(60 * SECOND);
    away.start();
    world.runFor(60 * SECOND);
    assertThat(free()).allMatch(bytes -> bytes > RESERVE / 2);
  }

  /** The group reads only once the disks are full, so its progress must come from the reserve. */
  @Test
  void aFullClusterRefusesWritesKeepsDeliveringAndRecoversByRetention() {
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(20 * MIB));
    TopicSettings brief =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(10));
    cluster.admin().createTopic(TOPIC, 4, brief);
    SimGroup ledger = cluster.group(TOPIC, "ledger");
    write(cluster.admin().openLanes(TOPIC).subList(0, 2), 800);
    world.runFor(70 * SECOND);
    assertThat(cluster.history().sends()).anyMatch(sent -> !sent.isSaved());
    assertThat(free()).allMatch(bytes -> bytes > RESERVE / 2);

    cluster.worker(ledger);
    world.runFor(120 * SECOND);
    assertThat(free()).allMatch(bytes -> bytes > 15 * MIB);
    assertThat(cluster.isWhole()).isTrue();
    int earlier = cluster.history().sends().size();
    write(cluster.admin().openLanes(TOPIC), 10);
    cluster.finish();
    assertThat(cluster.history().sends().stream().skip(earlier)).allMatch(Sent::isSaved);
  }

  /** An archive's copiers let retention go on only by sending receipts. */
  @Test
  void fullDisksTakeAFewReceipts() {
    String receipts = TOPIC + ".archive-0123abcd";
    cluster.admin().createTopic(receipts, 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer copier = cluster.producer(receipts);
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(RESERVE - MIB / 2));
    world.runFor(5 * SECOND);

    List<Sent> sends =
        Stream.generate(() -> copier.send("receipts", "", MESSAGE_BYTES)).limit(200).toList();
    world.runFor(20 * SECOND);

    assertThat(sends.subList(0, 10)).allMatch(Sent::isSaved);
    assertThat(free()).allMatch(bytes -> bytes > RESERVE / 2);
  }

  /** The full node's log is too far behind to apply the delete that frees its disk. */
  @Test
  void oneFullDiskStopsNoWriteAndIsFreedByADelete() {
    cluster.nodes().getFirst().machine().disk().leaveFree(10 * MIB);
    cluster.admin().createTopic(TOPIC, 4, TopicSettings.DEFAULT.withSplitting(false));
    write(cluster.admin().openLanes(TOPIC), 300);
    world.runFor(5 * SECOND);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
    assertThat(free()).allMatch(bytes -> bytes > RESERVE / 2);

    cluster.admin().call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    cluster.awaitWhole();
    assertThat(free()).allMatch(bytes -> bytes > RESERVE);
  }

  /** The delete frees only closed segments, so it causes no new checkpoint by itself. */
  @Test
  void aFullFollowerThatHasTheLastCheckpointIsFreedByADelete() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    int log = cluster.admin().openLanes(TOPIC).getFirst().log();
    SimProducer producer = cluster.producer(TOPIC);
    for (int i = 0; i < 4; i++) {
      producer.send("m", "", 600_000); // Every second one closes a segment.
      world.runFor(SECOND);
    }
    int follower = cluster.admin().view().log(log).orElseThrow().wanted().getLast().node();
    cluster.nodes().get(follower - 1).machine().disk().leaveFree(RESERVE - MIB);
    world.runFor(5 * SECOND);

    cluster.admin().call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    world.runFor(30 * SECOND);
    assertThat(free()).allMatch(bytes -> bytes > RESERVE);
    cluster.awaitWhole();
  }

  private void assertThatDeletingTheTopicMendsIt() {
    Result deleted = cluster.admin().call(new Operation.DeleteTopic(TOPIC));
    world.runFor(600 * SECOND);
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      node.start();
      world.runFor(20 * SECOND);
    }
    String story = "delete gave " + deleted + "; free " + free() + "; roles " + roles();
    assertThat(free()).as(story).allMatch(bytes -> bytes > RESERVE);
    assertThat(cluster.isWhole()).as(story).isTrue();
  }

  private void write(List<LaneInfo> lanes, int rounds) {
    SimProducer producer = cluster.producer(TOPIC);
    List<String> keys = lanes.stream().map(DiskFillTest::keyIn).toList();
    for (int round = 0; round < rounds; round++) {
      keys.forEach(key -> producer.send(key, "", MESSAGE_BYTES));
      world.runFor(20 * MILLISECOND);
    }
  }

  private static String keyIn(LaneInfo lane) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "m" + i)
        .filter(key -> lane.range().contains(Position.of(key, "")))
        .findFirst()
        .orElseThrow();
  }

  private List<Long> free() {
    return cluster.nodes().stream().map(node -> node.machine().disk().freeBytes()).toList();
  }

  private List<List<String>> roles() {
    return cluster.nodes().stream()
        .map(
            node ->
                node.broker().report().replicas().stream()
                    .map(it -> it.log() + ":" + it.role())
                    .toList())
        .toList();
  }
}
