package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reserve is four segments, as it is by default. */
class FewSegmentsFreeTest {
  private static final int SEGMENT = 256 << 10;
  private static final long RESERVE = 4L * SEGMENT;
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);

  private SimCluster cluster;

  /** Each log that rejoins keeps up to two segments of the reserve. */
  @ParameterizedTest(name = "{0} lanes")
  @ValueSource(ints = {1, 18})
  void everyLogOfAFullNodeCommitsAgainAfterAnotherIsLost(int lanes) {
    start(3);
    cluster.admin().createTopic("payments", lanes, FIXED);
    cluster.nodes().getLast().machine().disk().leaveFree(RESERVE + 4L * SEGMENT);
    assertThat(write("payments", 1_500)).allMatch(Sent::isSaved);
    cluster.nodes().get(1).machine().kill();
    cluster.world().runFor(60 * SECOND);

    Operation group = new Operation.EnsureGroup("payments", "ledger", GroupSettings.DEFAULT);
    assertThat(cluster.admin().call(group)).isInstanceOf(Result.Done.class);
  }

  /** With three logs, as by default. The second disk is filled while its node is down. */
  @ParameterizedTest(name = "for {0} s; every leader then changes: {1}")
  @CsvSource({"1, false", "0, false", "0, true"})
  void soDoThoseOfANodeThatWasNearlyFullBeforeItWentDown(int seconds, boolean elections) {
    start(1);
    cluster.admin().createTopic("payments", 6, FIXED);
    SimNode full = cluster.nodes().getLast();
    full.machine().disk().leaveFree(RESERVE + SEGMENT / 8);
    cluster.world().runFor(seconds * SECOND);
    full.machine().kill();
    if (elections) {
      cluster.world().network().isolate(cluster.nodes().getFirst().machine());
      cluster.world().runFor(3 * SECOND);
      cluster.world().network().heal();
    }
    assertThat(write("payments", 340)).allMatch(Sent::isSaved);
    full.start();
    cluster.world().runFor(10 * SECOND);
    cluster.nodes().get(1).machine().kill();
    cluster.world().runFor(60 * SECOND);

    Operation group = new Operation.EnsureGroup("payments", "ledger", GroupSettings.DEFAULT);
    assertThat(cluster.admin().call(group)).isInstanceOf(Result.Done.class);
  }

  /** Its size is a sawtooth one segment high, which is more than an eighth of what stays free. */
  @ParameterizedTest(name = "{0} clicks")
  @ValueSource(ints = {10, 400})
  void aTopicThatOnlyReplacesWhatItTrimsIsNotRefused(int clicks) {
    start(1);
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(RESERVE + 21L * SEGMENT));
    cluster.admin().createTopic("payments", 1, FIXED.withRetentionBytes(11L * SEGMENT));
    cluster.admin().createTopic("clicks", 1, FIXED);
    assertThat(write("payments", 380)).allMatch(Sent::isSaved);
    write("clicks", clicks);

    assertThat(write("payments", 100)).allMatch(Sent::isSaved);
  }

  /** The topics are in one log each, or in all three. Nine segments are kept for regrowth. */
  @ParameterizedTest(name = "{0} lanes, {1} segments left, by age: {2}")
  @CsvSource({"1, 9, false", "3, 9, false", "3, 9, true", "3, 20, true"})
  void norWhileTheOtherKeepsTrying(int lanes, int segmentsLeft, boolean byAge) {
    start(1);
    long steadyBytes = 6L * SEGMENT;
    long free = RESERVE + lanes * steadyBytes + (long) segmentsLeft * SEGMENT;
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(free));
    TopicSettings steady =
        byAge
            ? FIXED.withRetention(Duration.ofMillis(lanes * 6_000))
            : FIXED.withRetentionBytes(steadyBytes);
    cluster.admin().createTopic("payments", lanes, steady);
    cluster.admin().createTopic("clicks", lanes, FIXED);
    SimProducer payments = cluster.producer("payments");
    SimProducer clicks = cluster.producer("clicks");
    List<Sent> sends = new ArrayList<>();
    int messagesPerSegment = 26;
    for (int i = 0; i < (20 * lanes + segmentsLeft) * messagesPerSegment; i++) {
      sends.add(payments.send("merchant" + i, "", 10_000));
      if (i > 10 * lanes * messagesPerSegment && clicks.pending() < 20 && !clicks.isStopped()) {
        clicks.send("user" + i, "", 10_000);
      }
      cluster.world().runFor(50 * MILLISECOND);
      assertThat(payments.pending()).as("at payment %d", i).isLessThan(40);
    }
    cluster.world().runFor(SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  @Test
  void aLeaderWithTheOnlySmallDiskRefusesNoTopic() {
    start(1);
    cluster.admin().createTopic("payments", 1, FIXED);
    cluster.admin().createTopic("clicks", 1, FIXED);
    cluster.world().runFor(10 * SECOND);
    SimNode leader = cluster.leaderOf(cluster.admin().openLanes("payments").getFirst().log());
    leader.machine().disk().leaveFree(RESERVE + 8L * SEGMENT);

    assertThat(write("payments", 300)).allMatch(Sent::isSaved);
  }

  private void start(int logsPerNode) {
    cluster =
        SimCluster.start(
            3,
            new LogSettings(SEGMENT, 32_768, 64 << 10, 100 << 20, 4 << 20, false),
            new Tuning(logsPerNode, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, RESERVE));
  }

  private List<Sent> write(String topic, int messages) {
    SimProducer producer = cluster.producer(topic);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < messages; i++) {
      sends.add(producer.send("merchant" + i, "", 10_000));
      cluster.world().runFor(50 * MILLISECOND);
    }
    cluster.world().runFor(10 * SECOND);
    return sends;
  }
}
