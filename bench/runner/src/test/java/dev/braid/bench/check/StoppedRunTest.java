package dev.braid.bench.check;

import static dev.braid.bench.check.Story.LEDGER;
import static dev.braid.bench.check.Story.OTHER;
import static dev.braid.bench.check.Story.REREAD;
import static dev.braid.bench.check.Story.millis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.history.Send.Outcome;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.report.Report;
import dev.braid.bench.report.Summary;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run that is stopped early is judged on what it saw, and is never called safe. */
class StoppedRunTest {
  private final Story story = new Story();
  @TempDir Path folder;

  private Report stop(boolean drained) throws IOException {
    story.stop = new Timeline.Stop(millis(9_400), drained);
    story.sightings.removeIf(seen -> seen.group() == REREAD);
    return story.check(folder);
  }

  @Test
  void whatIsNotYetReadIsNotLostAndHasWaitedUntilTheStop() throws IOException {
    story.take(6, LEDGER);
    Report report = stop(false);
    assertThat(report.explanations()).isEmpty();
    assertThat(report.figure("safe").isNull()).isTrue();
    assertThat(report.hasPassed()).isFalse();
    assertThat(Summary.of(report)).contains("STOPPED at 9.40 s", "6 messages not reread");
    assertThat(report.figure("classes.others.delivery.max_ms").asDouble()).isBetween(9e3, 9.1e3);
  }

  @Test
  void aSendInFlightHasWaitedAndHasNotFailed() throws IOException {
    story.neverStored(6);
    story.settle(6, OTHER, Outcome.UNKNOWN, 9_500);
    Report report = stop(false);
    assertThat(report.figure("failed").asLong()).isZero();
    assertThat(report.figure("longest_ack_wait_ms").asDouble()).isEqualTo(9_100);
  }

  @Test
  void aSkippedMessageIsStillCaught() throws IOException {
    story.take(2, LEDGER);
    Report report = stop(false);
    assertThat(report.figure("violations.gaps").asLong()).isOne();
    assertThat(Summary.of(report)).contains("NOT SAFE");
  }

  @Test
  void aGroupThatHadFinishedMustHaveHadEverything() throws IOException {
    story.take(6, LEDGER);
    assertThat(stop(true).figure("violations.lost").asLong()).isOne();
  }
}
