package dev.braid.bench.check;

import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Promise 2, judged on the first deliveries of one sub-key. Traces come in the order of their
 * sends.
 */
final class Ordering {
  /** A send made just as an earlier one is failing may not have been queued behind it. */
  private static final long FAILURE_IN_TRANSIT = 100 * Time.MILLISECOND;

  private final Timeline timeline;
  private final Tally tally;
  private final Wording words;

  Ordering(Timeline timeline, Tally tally) {
    this.timeline = timeline;
    this.tally = tally;
    this.words = new Wording(timeline);
  }

  /**
   * Delivery follows each producer's sends, acknowledgements in real time, and each lane's offsets.
   */
  void checkOrder(List<Trace> traces, int group) {
    List<Trace> delivered = new ArrayList<>(traces);
    delivered.removeIf(trace -> trace.firstIn(group) == null);
    delivered.sort(Comparator.comparingLong(trace -> trace.firstIn(group).at()));
    Map<Integer, Trace> lastOfProducer = new HashMap<>();
    Trace lastSent = null;
    Trace lastStored = null;
    for (Trace trace : delivered) {
      Send send = trace.send;
      Sighting seen = trace.firstIn(group);
      Trace sibling = lastOfProducer.get(send.producer());
      Trace overtaker = null;
      if (sibling != null && sibling.send.serial() > send.serial()) {
        overtaker = sibling;
      } else {
        lastOfProducer.put(send.producer(), trace);
      }
      if (lastSent == null || lastSent.send.sent() < send.sent()) {
        lastSent = trace;
      } else if (overtaker == null && precedes(send, lastSent.send)) {
        overtaker = lastSent;
      }
      if (lastStored == null
          || lastStored.firstIn(group).lane() != seen.lane()
          || lastStored.firstIn(group).offset() < seen.offset()) {
        lastStored = trace;
      } else if (overtaker == null) {
        overtaker = lastStored;
      }
      if (overtaker != null && timeline.isSurelyBefore(overtaker.firstIn(group), seen)) {
        Trace ahead = overtaker;
        tally.violated(
            Violation.REORDERED,
            () ->
                words.of(ahead.firstIn(group))
                    + " overtook "
                    + words.of(seen)
                    + "; they were "
                    + words.of(ahead.send)
                    + " and "
                    + words.of(send));
      }
    }
  }

  private boolean precedes(Send earlier, Send later) {
    return earlier.producer() == later.producer()
        ? earlier.serial() < later.serial()
        : earlier.isAcked() && earlier.settled() + 2 * timeline.clockError() < later.sent();
  }

  /** A group is never handed a message while one that it is owed from before is left out. */
  void checkSkips(List<Trace> traces, int group, Predicate<Trace> owed) {
    if (traces.stream().allMatch(trace -> trace.firstIn(group) != null)) {
      return;
    }
    Map<Integer, Trace> lastOfProducer = new HashMap<>();
    Trace last = null;
    for (Trace trace : traces.reversed()) {
      if (trace.firstIn(group) != null) {
        lastOfProducer.putIfAbsent(trace.send.producer(), trace);
        last = last == null ? trace : last;
      } else if (last != null && trace.wasStored() && owed.test(trace)) {
        Trace later = lastOfProducer.getOrDefault(trace.send.producer(), last);
        if (precedes(trace.send, later.send)) {
          tally.violated(
              Violation.GAPS,
              () ->
                  words.of(later.firstIn(group))
                      + " was delivered, but not the earlier "
                      + words.of(trace.send));
        }
      }
    }
  }

  /** When a send fails, so do those queued behind it: none of them may be stored. */
  void checkHoles(List<Trace> traces) {
    if (traces.stream().allMatch(Trace::wasStored)) {
      return;
    }
    Map<Integer, Send> nextStored = new HashMap<>();
    for (Trace trace : traces.reversed()) {
      Send send = trace.send;
      Send next = nextStored.get(send.producer());
      if (trace.wasStored()) {
        // In a run that was stopped, only a delivery shows that what came before it is missing.
        if (timeline.stop() == null || trace.original() != null) {
          nextStored.put(send.producer(), send);
        }
      } else if (next != null
          && (send.outcome() == Send.Outcome.KILLED
              || next.sent() + FAILURE_IN_TRANSIT < send.settled())) {
        tally.violated(
            Violation.GAPS,
            () ->
                words.of(send)
                    + " was never stored, but "
                    + words.of(next)
                    + ", queued behind it, was");
      }
    }
  }
}
