package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.LongRunTest.checkpointOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two large topics and a trickle are written to every segment, and older segments are divided. */
class DividedSegmentsTest {
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final int VALUE_BYTES = 2_000;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(SEGMENT_BYTES, 32_768, 64 << 10, 8 << 20, 4 << 20, false);

  private SimCluster cluster;
  private World world;
  private SimNode last;
  private int rounds;

  /** With 150 segments, or 1,500, a delete rewrites only the 48 or so that are still mixed. */
  @ParameterizedTest
  @ValueSource(ints = {1_200, 12_000})
  void theCostOfADeleteDoesNotFollowTheBytesRetained(int count) {
    write(1, 1, count);
    world.runFor(30 * SECOND);
    for (String topic : List.of("audit", "clicks")) {
      long before = rewrites();
      cluster.admin().call(new Operation.DeleteTopic(topic), Result.Done.class);
      world.runFor(5 * SECOND);
      assertThat(rewrites() - before).isBetween(1L, 60L);
    }

    assertThat(last.machine().disk().usedBytes()).isLessThan(count * VALUE_BYTES * 11L / 10);
    assertThat(messagesIn("orders")).isEqualTo(count);
  }

  /** The checkpoint of 2,000 lanes is several times the size of a segment. */
  @Test
  void rewritesShareTheirSavesOfALargeCheckpoint() {
    write(1, 2_000, 300);
    world.runFor(5 * SECOND);
    AtomicLong written = new AtomicLong();
    last.machine().disk().onDurable(bytes -> written.addAndGet(bytes.length));
    long before = rewrites();
    cluster.admin().call(new Operation.DeleteTopic("audit"), Result.Done.class);
    world.runFor(10 * SECOND);

    long savingEach = (rewrites() - before) * checkpointOf(last).approximateBytes();
    assertThat(written.get()).isPositive().isLessThan(savingEach / 2);
  }

  @Test
  void powerCutsAndARefillDuringDivisionLoseNothing() {
    write(3, 3, 4_000);
    last.machine().kill();
    last.machine().disk().wipe();
    last.start();
    writeMore(1_000);
    cluster.awaitWhole();
    for (int cut = 0; cut < 20; cut++) {
      writeMore(50);
      SimNode node = world.dice().pick(cluster.nodes());
      node.machine().losePower();
      node.start();
    }
    cluster.awaitWhole();

    assertThat(cluster.marks()).doesNotContainKey("log.file_damaged");
    assertThatEveryCopyIsWhole();
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedSiblingIsRepaired(SimDisk.Damage damage) {
    write(3, 3, 2_000);
    world.runFor(10 * SECOND);
    for (int i = 0; i < 20; i++) {
      last.machine().disk().damage(damage, (_, file) -> file.contains("-"));
    }
    world.runFor(30 * SECOND);

    assertThat(cluster.marks()).containsKey("log.file_repaired");
    assertThat(last.broker().report().replicas()).allMatch(it -> it.detail().isEmpty());
    assertThatEveryCopyIsWhole();
  }

  private void write(int nodes, int lanes, int count) {
    cluster = SimCluster.start(nodes, SMALL, Tuning.DEFAULT);
    world = cluster.world();
    last = cluster.nodes().getLast();
    cluster.admin().createTopic("orders", lanes, FIXED);
    Stream.of("clicks", "audit").forEach(it -> cluster.admin().createTopic(it, nodes, FIXED));
    writeMore(count);
  }

  private void writeMore(int count) {
    SimProducer orders = cluster.producer("orders");
    SimProducer clicks = cluster.producer("clicks");
    SimProducer audit = cluster.producer("audit");
    for (int end = rounds + count; rounds < end; rounds++) {
      orders.send("o" + rounds, "", VALUE_BYTES);
      clicks.send("c" + rounds, "", VALUE_BYTES);
      audit.send("a" + rounds, "");
      world.runFor(2 * MILLISECOND);
    }
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private long rewrites() {
    return cluster.marks().getOrDefault("log.segment_rewritten", 0L);
  }

  private long messagesIn(String topic) {
    return cluster.admin().openLanes(topic).stream()
        .mapToLong(lane -> cluster.admin().read(lane.id()).size())
        .sum();
  }

  /** Each node in turn is left out, so that every one's copy is read. */
  private void assertThatEveryCopyIsWhole() {
    List<Segment> segments = checkpointOf(last).segments();
    assertThat(segments.getFirst()).matches(segments.get(1)::isSiblingOf);
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      assertThat(Stream.of("orders", "clicks", "audit").map(this::messagesIn))
          .containsOnly((long) rounds);
      node.start();
      cluster.awaitWhole();
    }
  }
}
