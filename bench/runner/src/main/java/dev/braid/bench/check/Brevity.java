package dev.braid.bench.check;

import dev.braid.bench.check.Tally.Pardon;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.history.Timeline.Strike;
import java.util.List;
import java.util.Set;

/** Times sends for promise 5, which does not cover the time when their log had no majority. */
final class Brevity {
  /** Sealed lanes count too, since a producer may not know that they are. */
  private record Stoppage(Span time, List<Span> ranges) {}

  private final Timeline timeline;
  private final List<Stoppage> stoppages;

  Brevity(Timeline timeline, Pardon pardon) {
    this.timeline = timeline;
    this.stoppages =
        timeline.outages().stream()
            .map(
                it ->
                    new Stoppage(
                        it.time(), rangesOf(pardon == Pardon.OUTAGES ? it.logs() : it.felled())))
            .toList();
  }

  private List<Span> rangesOf(Set<Integer> logs) {
    return timeline.lineage().lanes().stream()
        .filter(lane -> logs.contains(lane.log()))
        .map(Lane::range)
        .distinct()
        .toList();
  }

  /** A send may fairly fail while there is no majority. Any other failure is an endless wait. */
  long waitOf(Send send, long position) {
    long stopped = stoppedFor(send, position);
    return send.isAcked() || stopped > 0 ? send.settled() - send.scheduled() - stopped : Time.NEVER;
  }

  private long stoppedFor(Send send, long position) {
    long stopped = 0;
    for (Stoppage stoppage : stoppages) {
      long overlap = stoppage.time().overlap(send.scheduled(), send.settled());
      if (overlap > 0 && stoppage.ranges().stream().anyMatch(range -> range.contains(position))) {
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
