package dev.braid.bench.check;

import static dev.braid.bench.check.Story.HOT;
import static dev.braid.bench.check.Story.LEDGER;
import static dev.braid.bench.check.Story.OTHER;
import static dev.braid.bench.check.Story.REREAD;
import static dev.braid.bench.check.Story.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.history.History;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Send.Outcome;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.report.Report;
import dev.braid.bench.workload.Fault.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Proves the checker: each doctored history is caught, as exactly its kind, and explained. */
class SafetyTest {
  private final Story story = new Story();
  @TempDir Path folder;

  private void assertCaught(String explanation, Violation... kinds) throws IOException {
    Report report = story.check(folder);
    assertThat(
            Stream.of(Violation.values())
                .filter(kind -> report.figure("violations." + kind.field()).longValue() > 0))
        .as("%s", report.explanations())
        .containsExactly(kinds);
    assertThat(report.explanations())
        .anyMatch(text -> Pattern.compile(explanation).matcher(text).find());
    assertThat(report.figure("safe").booleanValue()).isFalse();
    assertThat(report.hasPassed()).isFalse();
  }

  private Report assertSafe() throws IOException {
    Report report = story.check(folder);
    assertThat(report.explanations()).isEmpty();
    assertThat(report.isSound()).isTrue();
    return report;
  }

  @Test
  void theUndoctoredStoryPasses() throws IOException {
    assertThat(assertSafe().hasPassed()).isTrue();
  }

  @Test
  void anAcknowledgedMessageThatVanishesIsLost() throws IOException {
    story.neverStored(6);
    assertCaught("message 6 of .* never reached the final reread, or anyone else", Violation.LOST);
  }

  @Test
  void aDeliveredMessageThatIsGoneAtTheEndIsLost() throws IOException {
    story.settle(6, OTHER, Outcome.UNKNOWN, 500);
    story.take(6, REREAD);
    assertCaught("message 6 of .* though it was seen", Violation.LOST);
  }

  @Test
  void aStoredMessageThatAGroupNeverGetsIsLost() throws IOException {
    story.take(6, LEDGER);
    assertCaught("message 6 of .* never reached group ledger", Violation.LOST);
  }

  @Test
  void retentionExcusesOnlyTheRereadOfWhatIsOld() throws IOException {
    story.more = "topic: { retention_s: 170 }";
    story.message(7, OTHER, 2, 50_000);
    story.take(6, REREAD);
    story.take(7, REREAD);
    assertCaught("message 7 of", Violation.LOST);
  }

  @Test
  void aMessageThatNobodySentIsAPhantom() throws IOException {
    story.takeSend(6);
    assertCaught("message 6 of .* was never sent", Violation.PHANTOM);
  }

  @Test
  void aChangedPayloadIsAPhantom() throws IOException {
    story.sightings.add(
        new Sighting(OTHER, 6, LEDGER, 2, millis(900), millis(900), 2, 6, 6, 12345));
    assertCaught("message 6 of .* is not byte for byte", Violation.PHANTOM);
  }

  @Test
  void aMessageRefusedAsNotWrittenIsAPhantom() throws IOException {
    story.settle(6, OTHER, Outcome.NOT_WRITTEN, 402);
    assertCaught("message 6 of .* had been refused", Violation.PHANTOM);
  }

  @Test
  void pipelinedSendsStoredAndDeliveredBackwardsAreReordered() throws IOException {
    story.settle(1, HOT, Outcome.ACKED, 250);
    story.storeAt(2, 1, 0);
    story.deliverAt(1, 250);
    assertCaught("message 2 of .* overtook message 1", Violation.REORDERED);
  }

  @Test
  void overtakingAnotherProducersAcknowledgedMessageIsReordered() throws IOException {
    story.settle(1, 9, Outcome.ACKED, 102);
    story.storeAt(2, 1, 0);
    story.deliverAt(1, 250);
    assertCaught("message 2 of .* overtook message 1", Violation.REORDERED);
  }

  @Test
  void concurrentSendsMustStillBeDeliveredAsStored() throws IOException {
    story.settle(1, 9, Outcome.ACKED, 250);
    story.deliverAt(1, 250);
    assertCaught("message 2 of .* overtook message 1", Violation.REORDERED);
  }

  @Test
  void aSkippedMessageIsAGap() throws IOException {
    story.take(2, LEDGER);
    assertCaught("message 3 of .* but not the earlier message 2", Violation.LOST, Violation.GAPS);
  }

  @Test
  void aSendThatSurvivesTheFailureOfTheOneAheadIsAGap() throws IOException {
    story.settle(1, HOT, Outcome.UNKNOWN, 5_000);
    story.neverStored(1);
    assertCaught("message 1 of .* never stored, but message 2", Violation.GAPS);
  }

  @Test
  void aSendAfterAKnownFailureIsNoGap() throws IOException {
    story.settle(1, HOT, Outcome.NOT_WRITTEN, 150);
    story.neverStored(1);
    assertSafe();
  }

  @Test
  void aSecondCopyThatOnlyTheRereadFindsIsStoredTwice() throws IOException {
    story.sightings.add(
        new Sighting(HOT, 2, REREAD, 4, millis(102_000), millis(102_000), 4, 77, 2, -2));
    assertCaught("lane 4 offset 77 .* second copy of message 2", Violation.STORED_TWICE);
  }

  @Test
  void aReplayInOrderIsNeitherACopyNorOutOfOrder() throws IOException {
    story.replay(3, 9_000, 1, 2, 3);
    assertThat(assertSafe().figure("redelivered").longValue()).isEqualTo(3);
  }

  @Test
  void aReplayThatRunsBackwardsIsReordered() throws IOException {
    story.replay(2, 1_997, 3, 2, 1);
    assertCaught("message 1 of .* was replayed after later messages", Violation.REORDERED);
  }

  @Test
  void aReplayThatSkipsAMessageIsReordered() throws IOException {
    story.replay(2, 9_000, 1, 3);
    assertCaught("a replay skipped from message 1 .* to message 3", Violation.REORDERED);
  }

  @Test
  void aCallThatBeginsDuringAnotherForItsSubKeyIsHandledAtOnce() throws IOException {
    story.callLastsUntil(2, 10_000);
    assertCaught("message 3 .* began during the call for message 2", Violation.HANDLED_AT_ONCE);
  }

  @Test
  void aCallOfAPausedWorkerMayOutlastItsSuccessors() throws IOException {
    story.callLastsUntil(2, 10_000);
    story.strikeWorker(1, Action.PAUSE, 210, 10_000);
    assertSafe();
  }

  @Test
  void aSlowCallIsNoFailureOfItsWorker() throws IOException {
    story.callLastsUntil(2, 10_000);
    story.strikeWorker(1, Action.SLOW_CALL, 200, 9_000);
    assertCaught("message 3 .* began during the call for message 2", Violation.HANDLED_AT_ONCE);
  }

  @Test
  void oneBatchMayHoldASubKeysMessagesInOrder() throws IOException {
    story.deliverAt(1, 202);
    story.callLastsUntil(1, 300);
    story.callLastsUntil(2, 300);
    assertSafe();
  }

  @Test
  void aRedeliveryUnderANewIdIsAChangedId() throws IOException {
    story.sightings.add(
        new Sighting(HOT, 3, LEDGER, 3, millis(9_000), millis(9_000), 4, 3, 99, -3));
    assertCaught("message 3 of .* came with an ID other than", Violation.CHANGED_ID);
  }

  @Test
  void aGrandchildReadBeforeAnotherKeysLastMessageInItsGrandparentIsCaught() throws IOException {
    story.deliverAt(4, 1_150);
    assertCaught(
        "message 3 of .* lane 4 .* before its ancestor's message 4 of .* lane 1",
        Violation.CHILD_BEFORE_PARENT);
  }

  @Test
  void anInversionBetweenWorkersWithinTheClockErrorIsNotCounted() throws IOException {
    story.clockError = millis(1);
    story.deliverAt(4, 1_104);
    assertSafe();
  }

  @Test
  void aSealThatDropsPositionsLeavesUnownedRanges() throws IOException {
    story.lanes.set(3, new Lane(4, new Span(1, Story.MATE_START), 4, 1, List.of(3L)));
    assertCaught("seal of lanes \\[3] leave \\[0,1\\) with no lane", Violation.UNOWNED_RANGES);
  }

  @Test
  void childrenThatOverlapAreCaught() throws IOException {
    story.lanes.set(3, new Lane(4, new Span(0, Story.MATE_START + 1), 4, 1, List.of(3L)));
    assertCaught("a lane too many", Violation.UNOWNED_RANGES);
  }

  @Test
  void aMessageInALaneThatDoesNotOwnItIsCaught() throws IOException {
    story.storeAt(6, 1, 6);
    assertCaught("message 6 of .* but that lane owns", Violation.UNOWNED_RANGES);
  }

  @Test
  void aHistoryThatLacksAFileDoesNotPass() throws IOException {
    story.check(folder);
    Files.delete(folder.resolve("story.history"));
    Timeline timeline = Timeline.load(List.of(folder));
    assertThat(
            new Report(timeline, Checker.check(timeline, new History(List.of(folder)))).hasPassed())
        .isFalse();
  }
}
