package dev.braid.archive.mirror;

import dev.braid.archive.write.Fingerprint;
import dev.braid.client.BraidException;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What each log of a site had committed of a topic, at some moment after it was asked.
 *
 * @param answers by log, without the fingerprints
 * @param silent the other logs
 * @param fingerprints in a standby: each packed {@link Fingerprint}, by its lane
 */
record Survey(
    Map<Long, LaneState> lanes,
    Map<Integer, LogState> answers,
    Set<Integer> silent,
    Offsets fingerprints) {
  static Survey of(SiteTopic site) {
    return of(site.inEachLog(log -> Map.entry(log, ask(site, log))));
  }

  static Survey of(List<Map.Entry<Integer, Optional<LogState>>> logs) {
    Survey survey = new Survey(new TreeMap<>(), new TreeMap<>(), new TreeSet<>(), new Offsets());
    for (var log : logs) {
      log.getValue()
          .ifPresentOrElse(
              it -> survey.add(log.getKey(), it), () -> survey.silent.add(log.getKey()));
    }
    survey
        .answers
        .values()
        .forEach(log -> log.lanes().forEach(it -> survey.lanes.put(it.lane(), it)));
    return survey;
  }

  private void add(int log, LogState state) {
    List<LogState.Copied> copied = new ArrayList<>();
    for (LogState.Copied row : state.copied()) {
      if (row.source() < Fingerprint.ROW) {
        copied.add(row);
      } else {
        fingerprints.raise(row.source() - Fingerprint.ROW, row.range(), row.offset());
      }
    }
    answers.put(log, new LogState(state.lanes(), copied));
  }

  /** Of a standby: the last messages that it was sent of a source lane. */
  Stream<Fingerprint> fingerprintsOf(long lane) {
    return fingerprints.rowsIn(lane, Range.ALL).stream()
        .filter(it -> it.offset() > 0)
        .map(it -> Fingerprint.unpack(lane, it.offset()));
  }

  private static Optional<LogState> ask(SiteTopic site, int log) {
    try {
      return Optional.of(site.admin().inspectLanes(site.view(), log, site.topic().id()));
    } catch (BraidException e) {
      if (!StandbyWriter.mayPass(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Of a lane that is known to have had messages before the survey. */
  boolean isRetired(long lane) {
    return answers.containsKey(Ids.logOf(lane)) && !lanes.containsKey(lane);
  }

  /** All that the lanes retain. */
  List<Span> messages() {
    return lanes.values().stream()
        .map(it -> new Span(it.lane(), it.range(), it.start(), it.end()))
        .toList();
  }

  /** By lane. */
  Map<Long, LaneState.OfGroup> cursorsOf(int group) {
    Map<Long, LaneState.OfGroup> cursors = new TreeMap<>();
    lanes.forEach((id, lane) -> lane.cursorOf(group).ifPresent(it -> cursors.put(id, it)));
    return cursors;
  }

  Offsets progressOf(int group) {
    Offsets offsets = new Offsets();
    cursorsOf(group)
        .forEach(
            (lane, cursor) ->
                cursor.slices().forEach(it -> offsets.raise(lane, it.range(), it.offset())));
    return offsets;
  }

  List<Span> passedBy(int group) {
    return progressOf(group).rows().stream()
        .map(it -> new Span(it.lane(), it.range(), 0, it.offset()))
        .toList();
  }

  /** Of a partitioned copy, in which each log with lanes has watermarks for every position. */
  Stream<Survey> ofEachLog() {
    return answers.entrySet().stream()
        .filter(it -> !it.getValue().lanes().isEmpty())
        .map(it -> of(List.of(Map.entry(it.getKey(), Optional.of(it.getValue())))));
  }

  /** Of a standby: how far it has each of its source's lanes. */
  Offsets copied() {
    Offsets offsets = new Offsets();
    answers.values().stream()
        .flatMap(it -> it.copied().stream())
        .forEach(it -> offsets.raise(it.source(), it.range(), it.offset()));
    return offsets;
  }
}
