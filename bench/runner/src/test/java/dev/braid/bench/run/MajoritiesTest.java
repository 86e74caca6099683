package dev.braid.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.bench.driver.Snapshot.Log;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Timeline.Outage;
import dev.braid.bench.workload.Fault.Action;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MajoritiesTest {
  private static final Map<Integer, Log> LOGS =
      Map.of(1, new Log(1, List.of(1, 2, 3)), 2, new Log(4, List.of(4, 5, 2)));

  private final Majorities majorities = new Majorities();

  /** Faults 227 and 228 of the hour of chaos. */
  @Test
  void aRestartWhileAnotherIsDownStopsTheirLogUntilThatOneIsBack() {
    overlap(true);
    assertThat(majorities.outages())
        .containsExactly(
            new Outage(new Span(2, 3), Set.of(1), Set.of(1), Set.of(2, 3), Set.of()),
            new Outage(new Span(3, 4), Set.of(1), Set.of(), Set.of(2, 3), Set.of()),
            new Outage(new Span(4, 47), Set.of(1), Set.of(), Set.of(3), Set.of(2)));
  }

  @Test
  void aNodeThatWasOnlyPausedCountsAtOnce() {
    overlap(false);
    assertThat(majorities.outages()).extracting(Outage::time).containsExactly(new Span(2, 4));
  }

  @Test
  void aRestartThatHasHeardFromBothOthersExcusesNothing() {
    majorities.onDown(List.of(2), LOGS, 0);
    majorities.onDown(List.of(4), LOGS, 1);
    majorities.onUp(List.of(2), true, LOGS, 2);
    majorities.onUp(List.of(4), true, LOGS, 3);
    int before = majorities.outages().size();
    majorities.onDown(List.of(4), LOGS, 4);
    assertThat(majorities.outages()).hasSize(before).allMatch(it -> it.time().end() <= 3);
  }

  @Test
  void aNodeThatIsCutOffFromOnlySomeOthersIsNotDown() {
    assertThat(Action.BRIDGE.takesDown()).isFalse();
  }

  private void overlap(boolean restarts) {
    majorities.onDown(List.of(2), LOGS, 0);
    majorities.onDown(List.of(3), LOGS, 2);
    if (restarts) {
      majorities.onLaunched(List.of(2), LOGS, 3);
    }
    majorities.onUp(List.of(2), restarts, LOGS, 4);
    majorities.onUp(List.of(3), true, LOGS, 47);
  }
}
