package dev.braid.bench.check;

import dev.braid.bench.check.Tally.Count;
import dev.braid.bench.check.Tally.GroupLane;
import dev.braid.bench.check.Tally.Reading;
import dev.braid.bench.history.History;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks one shard of a history in memory, sub-key by sub-key. */
final class ShardCheck {
  private record SubKey(List<Send> sends, List<Sighting> sightings) {}

  private final Timeline timeline;
  private final Tally tally;
  private final Stopwatch stopwatch;
  private final Ordering ordering;
  private final Calls calls;
  private final Wording words;
  private final Map<Long, Lane> lanes;
  private final int reread;
  private final Map<Long, SubKey> subKeys = new HashMap<>();
  private final Map<GroupLane, Reading> readings = new HashMap<>();
  private final Latencies lag = new Latencies();

  ShardCheck(Timeline timeline, Tally tally, Stopwatch stopwatch) {
    this.timeline = timeline;
    this.tally = tally;
    this.stopwatch = stopwatch;
    this.ordering = new Ordering(timeline, tally);
    this.calls = new Calls(timeline, tally);
    this.words = new Wording(timeline);
    this.lanes = timeline.lineage().byId();
    this.reread = timeline.rereadGroup();
  }

  void run(List<byte[]> parts) {
    for (byte[] part : parts) {
      History.read(
          part,
          send -> subKey(send.order()).sends().add(send),
          sighting -> subKey(sighting.order()).sightings().add(sighting));
    }
    subKeys.values().forEach(this::check);
    readings.values().forEach(tally::read);
    tally.lag().add(lag);
  }

  private SubKey subKey(long order) {
    return subKeys.computeIfAbsent(order, _ -> new SubKey(new ArrayList<>(), new ArrayList<>()));
  }

  private void check(SubKey subKey) {
    subKey.sends().sort(Comparator.comparingLong(Send::sent).thenComparingLong(Send::serial));
    subKey.sightings().sort(Comparator.comparingLong(Sighting::at));
    List<Trace> traces = new ArrayList<>(subKey.sends().size());
    Map<Long, Trace> bySerial = new HashMap<>();
    for (Send send : subKey.sends()) {
      traces.add(new Trace(send, reread + 1));
      bySerial.put(send.serial(), traces.getLast());
    }
    long position = traces.isEmpty() ? 0 : position(traces.getFirst().send);
    for (Sighting sighting : subKey.sightings()) {
      Trace trace = bySerial.get(sighting.serial());
      if (trace == null) {
        tally.violated(Violation.PHANTOM, () -> words.of(sighting) + " was never sent");
      } else {
        count(sighting, trace.saw(sighting));
        checkSighting(trace, sighting, position);
      }
    }
    List<Sighting> slowCalls = calls.slowed(subKey.sightings());
    traces.forEach(trace -> checkFate(trace, position, slowCalls));
    ordering.checkHoles(traces);
    for (int index = 0; index <= reread; index++) {
      int group = index;
      List<Sighting> ofGroup =
          subKey.sightings().stream().filter(seen -> seen.group() == group).toList();
      calls.checkOverlaps(ofGroup);
      calls.checkReplays(ofGroup);
      ordering.checkOrder(traces, group);
      ordering.checkSkips(traces, group, trace -> isOwed(trace.send, group));
    }
  }

  private long position(Send send) {
    String key = timeline.keys().get(send.key());
    String subKey = Send.subKey(send.order());
    return timeline.salted() ? Positions.salted(key, subKey) : Positions.of(key, subKey);
  }

  private void count(Sighting sighting, boolean first) {
    if (first) {
      readings.merge(
          new GroupLane(sighting.group(), sighting.lane()),
          new Reading(sighting, sighting),
          Reading::with);
    }
    if (sighting.group() != reread) {
      tally.add(first ? Count.DELIVERED : Count.REDELIVERED, 1);
    }
  }

  /** What arrived is what was sent, from the one place that it was stored in, under its one ID. */
  private void checkSighting(Trace trace, Sighting seen, long position) {
    Send send = trace.send;
    Sighting original = trace.original();
    if (seen.digest() != send.digest()) {
      tally.violated(
          Violation.PHANTOM, () -> words.of(seen) + " is not byte for byte " + words.of(send));
    } else if (send.outcome() == Send.Outcome.NOT_WRITTEN) {
      tally.violated(
          Violation.PHANTOM, () -> words.of(seen) + " had been refused: " + words.of(send));
    }
    if (seen.lane() != original.lane() || seen.offset() != original.offset()) {
      tally.violated(
          Violation.STORED_TWICE,
          () -> words.of(seen) + " is a second copy of " + words.of(original));
    }
    if (seen.id() != (send.isAcked() ? send.id() : original.id())) {
      tally.violated(
          Violation.CHANGED_ID,
          () ->
              words.of(seen)
                  + " came with an ID other than that of "
                  + (send.isAcked() ? words.of(send) : words.of(original)));
    }
    if (seen.equals(original)) {
      // A run that was stopped may not have heard of the last seals.
      Lane lane = lanes.get(seen.lane());
      if (lane == null ? timeline.stop() == null : !lane.range().contains(position)) {
        tally.violated(
            Violation.UNOWNED_RANGES,
            () ->
                words.of(seen)
                    + " has position "
                    + Long.toHexString(position)
                    + ", but that lane "
                    + (lane == null ? "is in no lineage" : "owns " + lane.range().hex()));
      }
    }
  }

  /** What was ever stored is still there at the end, and reached every group. */
  private void checkFate(Trace trace, long position, List<Sighting> slowCalls) {
    Send send = trace.send;
    tally.add(Count.SENT, 1);
    if (send.outcome() != Send.Outcome.KILLED && !timeline.wasCutShort(send)) {
      tally.add(send.isAcked() ? Count.ACKED : Count.FAILED, 1);
    }
    if (send.scheduled() >= 0) {
      lag.record(send.scheduled(), send.sent());
    }
    stopwatch.acknowledgement(send, position);
    if (send.isAcked() && !timeline.hasFinished(reread) && trace.firstIn(reread) == null) {
      tally.add(Count.NOT_REREAD, 1);
    }
    boolean lost = false;
    for (int index = reread; index >= 0; index--) {
      int group = index;
      Sighting first = trace.firstIn(group);
      if (first == null && !isOwed(send, group)) {
        continue;
      }
      if (group != reread) {
        stopwatch.delivery(send, position, group, first, slowCalls);
      }
      // The reread may find a send in doubt that was only stored after the groups had finished.
      boolean due =
          send.isAcked() || (trace.original() != null && trace.original().group() != reread);
      if (first == null && due && !lost && timeline.hasFinished(group)) {
        lost = true;
        tally.violated(
            Violation.LOST,
            () ->
                words.of(send)
                    + " never reached "
                    + words.group(group)
                    + (trace.original() == null
                        ? ", or anyone else"
                        : ", though it was seen as " + words.of(trace.original())));
      }
    }
  }

  /** Retention may take what is old before a group that came late gets to it, and nothing else. */
  private boolean isOwed(Send send, int group) {
    Double retention = timeline.workload().topic().retentionSeconds();
    if (retention == null) {
      return true;
    }
    Double start =
        group == reread
            ? Double.valueOf(Time.seconds(timeline.rereadEndedAt()))
            : timeline.workload().groups().get(group).startAtSeconds();
    return start == null || send.sent() > Time.ofSeconds(start - retention) + Time.SECOND;
  }
}
