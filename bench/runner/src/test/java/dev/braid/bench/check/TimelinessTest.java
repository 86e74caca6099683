package dev.braid.bench.check;

import static dev.braid.bench.check.Story.HOT;
import static dev.braid.bench.check.Story.MATE;
import static dev.braid.bench.check.Story.OTHER;
import static dev.braid.bench.check.Story.millis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.bench.history.Send.Outcome;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline.Outage;
import dev.braid.bench.history.Timeline.Strike;
import dev.braid.bench.report.Page;
import dev.braid.bench.report.Report;
import dev.braid.bench.workload.Fault.Action;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promises 5 and 6: which waits count, in which class, and which are excused. */
class TimelinessTest {
  private static final Span OUTAGE = new Span(millis(1_000), millis(7_000));

  private static final String QUIET = "quiet_worst_second_p99_ms";

  private final Story story = new Story();
  private Report report;
  @TempDir Path folder;

  private double figure(String field) throws IOException {
    report = report == null ? story.check(folder) : report;
    return report.figure(field).asDouble();
  }

  private void slow(long serial, int key, long lane, long sentMillis, long waitMillis) {
    story.message(serial, key, lane, sentMillis);
    story.deliverAt(serial, sentMillis + waitMillis);
  }

  @Test
  void aWaitInTheWarmUpCountsOnlyInTheLongestWrite() throws IOException {
    story.message(0, OTHER, 2, -9_000);
    story.settle(0, OTHER, Outcome.ACKED, -1_000);
    assertThat(figure("longest_write_ms")).isEqualTo(8_000);
    assertThat(figure("longest_ack_wait_ms")).isEqualTo(2);
  }

  @Test
  void theLongestWriteOutsideTheSalesCountsTheWarmUpAndNoHotKey() throws IOException {
    story.message(0, OTHER, 2, -9_000);
    story.settle(0, OTHER, Outcome.ACKED, -3_000);
    story.message(7, HOT, 1, -9_000);
    story.settle(7, HOT, Outcome.ACKED, -1_000);
    assertThat(figure("longest_write_ms")).isEqualTo(8_000);
    assertThat(figure("longest_write_outside_sales_ms")).isEqualTo(6_000);
  }

  private void strike(long atMillis, int log) {
    story.strikes.add(
        new Strike("kill", millis(atMillis), Time.NEVER, false, Set.of(log), Set.of(), null));
  }

  @Test
  void oneSlowSecondOfALaneMateIsTheNumber() throws IOException {
    slow(7, MATE, 5, 20_000, 80);
    slow(8, HOT, 4, 3_500, 900);
    assertThat(figure(QUIET)).isCloseTo(80, within(1.0));
    assertThat(figure("classes.lane_mates.delivery.over_50ms_share"))
        .isCloseTo(1 / 3.0, within(1e-6));
    assertThat(figure("hot_recovered_s")).isEqualTo(3);
    assertThat(figure("timely")).isZero();
  }

  @Test
  void aKeyBesideTheChildrenIsANewNeighbour() throws IOException {
    story.neighbours.add(Span.EVERY_POSITION);
    assertThat(figure("classes.new_neighbours.ack.count")).isEqualTo(1);
    assertThat(figure("classes.lane_mates.ack.count")).isEqualTo(2);
    assertThat(figure("classes.others.ack.count")).isZero();
  }

  @Test
  void aGroupWithNoBacklogHasNoBusyShare() throws IOException {
    assertThat(story.check(folder).figure("busy_in_backlog_percent").isNull()).isTrue();
  }

  @Test
  void theWarmUpIsLeftOut() throws IOException {
    slow(0, OTHER, 2, -900, 800);
    assertThat(figure("passed")).isEqualTo(1);
  }

  @Test
  void aFailedSendIsAnEndlessWait() throws IOException {
    story.settle(6, OTHER, Outcome.NOT_WRITTEN, 401);
    story.neverStored(6);
    assertThat(figure(QUIET)).isInfinite();
    assertThat(figure("longest_ack_wait_ms")).isInfinite();
    assertThat(new ObjectMapper().readTree(report.toJson()).get(QUIET).doubleValue()).isInfinite();
  }

  @Test
  void aSendThatDiesWithItsProducerIsNoWaitAtAll() throws IOException {
    story.settle(6, OTHER, Outcome.KILLED, 401);
    story.neverStored(6);
    assertThat(figure("passed")).isEqualTo(1);
  }

  @Test
  void aFaultExcusesItsVictimsLanesInFlightAndForFiveSeconds() throws IOException {
    strike(10_000, 2);
    slow(7, OTHER, 2, 9_990, 1_000);
    slow(8, OTHER, 2, 14_900, 200);
    slow(9, OTHER, 2, 15_100, 70);
    assertThat(figure("classes.excused.delivery.count")).isEqualTo(2);
    assertThat(figure(QUIET)).isCloseTo(70, within(1.0));
  }

  @Test
  void aFaultOnTheLeaderOfALongDrainedParentExcusesNobody() throws IOException {
    strike(10_000, 1);
    slow(7, MATE, 5, 10_100, 300);
    assertThat(figure("classes.excused.delivery.count")).isZero();
  }

  @Test
  void timeWithAMajorityDownIsNotPartOfAWait() throws IOException {
    story.settle(6, OTHER, Outcome.ACKED, 9_400);
    outage(2);
    assertThat(figure("longest_ack_wait_ms")).isEqualTo(3_000);
    assertThat(report.isBrief()).isTrue();
    assertThat(report.figure("notes").toString()).contains("logs [2] had no majority");
  }

  @Test
  void anotherLogsOutageExcusesNothing() throws IOException {
    story.settle(6, OTHER, Outcome.ACKED, 9_400);
    outage(1);
    strike(300, 1);
    assertThat(figure("longest_ack_wait_ms")).isEqualTo(9_000);
    assertThat(report.isBrief()).isFalse();
    assertThat(report.figure("notes").toString()).contains("message 6 ", "the faults were [kill]");
  }

  @Test
  void theWaitForARestartedReplicaToBeTrustedBreaksPromiseFive() throws IOException {
    story.settle(6, OTHER, Outcome.ACKED, 9_400);
    story.outages.add(new Outage(OUTAGE, Set.of(2), Set.of(), Set.of(1), Set.of(2)));
    assertThat(figure("longest_ack_wait_ms")).isEqualTo(9_000);
    assertThat(report.figure("longest_wait_outside_outages_ms").doubleValue()).isEqualTo(3_000);
    assertThat(report.isBrief()).isFalse();
    assertThat(report.figure("misses").toString()).contains("longest_ack_wait_ms");
  }

  @Test
  void anOutageOfALogThatHeldTheKeyLongAgoExcusesNothing() throws IOException {
    story.message(7, MATE, 5, 20_000);
    story.settle(7, MATE, Outcome.ACKED, 26_000);
    story.outages.add(
        new Outage(
            new Span(millis(20_000), millis(26_000)),
            Set.of(1),
            Set.of(1),
            Set.of(1, 2),
            Set.of()));

    assertThat(figure("longest_ack_wait_ms")).isEqualTo(6_000);
    assertThat(figure("classes.excused.ack.count")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6900, true", "7100, false"})
  void aSendMayFailOnlyWhileItsLogHasNoMajority(long failedMillis, boolean brief)
      throws IOException {
    story.settle(6, OTHER, Outcome.NOT_WRITTEN, failedMillis);
    story.neverStored(6);
    outage(2);

    assertThat(story.check(folder).isBrief()).isEqualTo(brief);
  }

  @Test
  void aDeliveryThatComesLongAfterItsFaultIsNotExcused() throws IOException {
    strike(10_000, 2);
    slow(7, OTHER, 2, 11_000, 8_900);
    slow(8, OTHER, 2, 12_000, 8_100);

    assertThat(figure("classes.excused.delivery.count")).isEqualTo(1);
    assertThat(figure(QUIET)).isCloseTo(8_100, within(100.0));
  }

  private void outage(int log) {
    story.outages.add(new Outage(OUTAGE, Set.of(log), Set.of(log), Set.of(1, 2), Set.of()));
  }

  @Test
  void aPausedGroupIsExcusedUntilASecondAfterItHasCaughtUp() throws IOException {
    story.pauses = "[{ at_s: 10, for_s: 10 }]";
    slow(7, OTHER, 2, 12_000, 10_000);
    slow(8, OTHER, 2, 21_000, 1_500);
    slow(9, OTHER, 2, 23_300, 100);
    slow(10, OTHER, 2, 23_600, 60);
    assertThat(figure("backlog_drain_s")).isEqualTo(2);
    assertThat(figure("caught_up_s")).isEqualTo(3.5);
    assertThat(figure(QUIET)).isCloseTo(60, within(1.0));
    assertThat(figure("classes.excused.ack.count")).isZero();
  }

  @Test
  void aPausedGroupsBacklogThatTakesAMinuteExcusesNoOtherLane() throws IOException {
    story.pauses = "[{ at_s: 10, for_s: 1 }]";
    story.message(7, HOT, 4, 10_500);
    story.deliverAt(7, 70_000);
    story.message(8, OTHER, 2, 30_000);
    story.deliverAt(8, 60_000);
    assertThat(figure("passed")).isZero();
    assertThat(figure(QUIET)).isCloseTo(30_000, within(300.0));
  }

  @Test
  void aBacklogInAParentExcusesItsChildren() throws IOException {
    story.pauses = "[{ at_s: 0.25, for_s: 0.25 }]";
    story.deliverAt(4, 8_000);
    story.deliverAt(3, 8_001);
    story.deliverAt(5, 8_002);
    assertThat(figure("passed")).isEqualTo(1);
  }

  @Test
  void aSlowCallExcusesOnlyItsOwnSubKey() throws IOException {
    story.strikeWorker(2, Action.SLOW_CALL, 400, 6_400);
    story.callLastsUntil(6, 6_403);
    slow(7, OTHER, 2, 1_000, 5_404);
    slow(8, MATE, 5, 2_000, 70);
    assertThat(figure("classes.excused.delivery.count")).isEqualTo(1);
    assertThat(figure(QUIET)).isCloseTo(70, within(1.0));
  }

  @Test
  void theSalesFigureLeavesOutTheSecondsAfterIt() throws IOException {
    slow(7, MATE, 5, 5_000, 60);
    slow(8, MATE, 5, 20_000, 80);
    assertThat(figure("quiet_sale_p99_ms")).isCloseTo(60, within(1.0));
    assertThat(figure("quiet_seconds_over_50ms")).isEqualTo(2);
  }

  @Test
  void aSafeAndTimelyRunStillFailsWhatItsWorkloadExpects() throws IOException {
    story.more = "expect: { lanes.end: 2, lanes.splits: 1 }";
    assertThat(figure("timely")).isEqualTo(1);
    assertThat(figure("passed")).isZero();
    assertThat(report.figure("misses")).singleElement().asString().contains("lanes.end is 3");
    assertThat(Page.of(report))
        .contains("<svg", "[3] became [4, 5]: hot")
        .doesNotContain("NaN", "http");
  }
}
