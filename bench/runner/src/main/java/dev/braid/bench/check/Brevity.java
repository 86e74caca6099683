package dev.braid.bench.check;

import dev.braid.bench.check.Tally.Pardon;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.history.Timeline.Strike;
import java.util.List;

/** Times sends for promise 5, which does not cover the time when their log had no majority. */
final class Brevity {
  private record Stoppage(Span time, List<Span> ranges) {
    boolean holds(long position) {
      return ranges.stream().anyMatch(range -> range.contains(position));
    }
  }

  private final Timeline timeline;
  private final List<Stoppage> stoppages;

  Brevity(Timeline timeline, Pardon pardon) {
    this.timeline = timeline;
    this.stoppages =
        timeline.outages().stream()
            .filter(_ -> pardon == Pardon.MAJORITY_DOWN || pardon == Pardon.OUTAGES)
            .map(
                it ->
                    new Stoppage(
                        it.time(),
                        Excuses.rangesIn(
                            pardon == Pardon.OUTAGES ? it.logs() : it.felled(),
                            it.time(),
                            timeline.lineage())))
            .toList();
  }

  /** A send may fairly fail while there is no majority. Any other failure is an endless wait. */
  long waitOf(Send send, long position) {
    return send.isAcked() || timeline.wasCutShort(send) || isStoppedAt(send.settled(), position)
        ? send.settled() - send.scheduled() - stoppedFor(send, position)
        : Time.NEVER;
  }

  private boolean isStoppedAt(long time, long position) {
    return stoppages.stream().anyMatch(it -> it.time().contains(time) && it.holds(position));
  }

  private long stoppedFor(Send send, long position) {
    long stopped = 0;
    for (Stoppage stoppage : stoppages) {
      long overlap = stoppage.time().overlap(send.scheduled(), send.settled());
      if (overlap > 0 && stoppage.holds(position)) {
        stopped += overlap;
      }
    }
    return stopped;
  }

  String explain(Send send, long position) {
    List<String> faults =
        timeline.strikes().stream()
            .filter(
                it ->
                    it.at() <= send.settled() && it.undoneAt() >= send.scheduled() - Excuses.GRACE)
            .map(Strike::what)
            .toList();
    return "%s, whose log had no majority for %s of that; the faults were %s"
        .formatted(new Wording(timeline).of(send), Time.show(stoppedFor(send, position)), faults);
  }
}
