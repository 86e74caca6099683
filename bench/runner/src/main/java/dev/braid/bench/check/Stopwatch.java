package dev.braid.bench.check;

import dev.braid.bench.check.Tally.Cell;
import dev.braid.bench.check.Tally.Pardon;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Sorts each message's waits into the cells of a {@link Tally}, for promises 5 and 6. */
final class Stopwatch {
  private final Timeline timeline;
  private final Tally tally;
  private final Excuses excuses;
  private final Map<Pardon, Brevity> brevities = new EnumMap<>(Pardon.class);
  private final List<Backlog> backlogs;
  private final CatchUps catchUps;
  private final KeyClass[] classes;

  Stopwatch(Timeline timeline, CatchUps catchUps, Tally tally) {
    this.timeline = timeline;
    this.catchUps = catchUps;
    this.tally = tally;
    this.excuses = new Excuses(timeline);
    for (Pardon pardon : Pardon.values()) {
      brevities.put(pardon, new Brevity(timeline, pardon));
    }
    this.backlogs = Backlog.of(timeline.workload());
    this.classes = classify(timeline);
  }

  private static KeyClass[] classify(Timeline timeline) {
    List<Span> keys = timeline.keys().stream().map(Span::ofKey).toList();
    List<Span> hot = keys.subList(0, timeline.workload().hotKeys().size());
    List<Span> shared =
        timeline.lineage().roots().stream()
            .map(Lane::range)
            .filter(range -> hot.stream().anyMatch(range::overlaps))
            .toList();
    KeyClass[] classes = new KeyClass[keys.size()];
    Arrays.parallelSetAll(
        classes,
        key -> {
          if (key < hot.size()) {
            return KeyClass.HOT;
          } else if (key == hot.size() && timeline.workload().traffic().zipf() > 0) {
            return KeyClass.LARGEST;
          } else if (shared.stream().anyMatch(keys.get(key)::overlaps)) {
            return KeyClass.LANE_MATES;
          }
          return timeline.neighbours().stream().anyMatch(keys.get(key)::overlaps)
              ? KeyClass.NEW_NEIGHBOURS
              : KeyClass.OTHERS;
        });
    return classes;
  }

  void acknowledgement(Send send, long position) {
    brevities.forEach(
        (pardon, it) -> {
          if (send.outcome() != Send.Outcome.KILLED && counts(send, pardon)) {
            tally.ackWaited(pardon, it.waitOf(send, position), () -> it.explain(send, position));
          }
        });
    if (send.scheduled() < 0) {
      return;
    }
    tally.add(Tally.Count.SENT_AFTER_WARM_UP, 1);
    if (send.outcome() == Send.Outcome.KILLED) {
      return;
    }
    long acked = send.isAcked() || timeline.wasCutShort(send) ? send.settled() : Time.NEVER;
    boolean excused = excuses.cover(position, send.scheduled(), send.settled());
    tally.cell(cell(send, Cell.ACK, excused)).record(send.scheduled(), acked);
  }

  private boolean counts(Send send, Pardon pardon) {
    return switch (pardon) {
      case NONE -> true;
      case SALES -> classes[send.key()] != KeyClass.HOT;
      case MAJORITY_DOWN, OUTAGES -> send.scheduled() >= 0;
    };
  }

  /**
   * Times a first delivery.
   *
   * @param first null if there was none
   * @param slowCalls those of this sub-key that a fault made slow
   */
  void delivery(Send send, long position, int group, Sighting first, List<Sighting> slowCalls) {
    long at = first == null ? Time.NEVER : first.at();
    if (first != null && at >= 0) {
      long late = at - send.settled() > Time.SECOND ? 1 : 0;
      tally.add(new Tally.Handled(group, (int) (at / Time.SECOND), 1, late));
    }
    boolean excused = false;
    for (Sighting call : slowCalls) {
      excused |= call.group() == group && send.scheduled() < call.until() && at > call.at();
    }
    for (Backlog backlog : backlogs) {
      if (backlog.group() != group || at < backlog.from()) {
        continue;
      }
      if (send.scheduled() < backlog.until() && (send.isAcked() || first != null)) {
        tally.backlogRead(backlog.index(), at);
      }
      excused |=
          send.scheduled()
              < (first == null ? backlog.until() : catchUps.excusedUntil(backlog, first.lane()));
    }
    if (send.scheduled() < 0 || (at == Time.NEVER && send.outcome() == Send.Outcome.KILLED)) {
      return;
    }
    if (first == null
        && !timeline.hasFinished(group)
        && (send.isAcked() || timeline.wasCutShort(send))) {
      at = Math.max(send.scheduled(), timeline.stop().at()); // It waited at least so long.
    }
    excused |= excuses.cover(position, send.scheduled(), at == Time.NEVER ? send.settled() : at);
    tally.cell(cell(send, group, excused)).record(send.scheduled(), at);
  }

  private Cell cell(Send send, int group, boolean excused) {
    KeyClass keyClass = excused ? KeyClass.EXCUSED : classes[send.key()];
    return new Cell(
        keyClass,
        keyClass == KeyClass.HOT ? send.key() : 0,
        group,
        (int) (send.scheduled() / Time.SECOND));
  }
}
