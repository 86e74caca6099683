package dev.braid.archive.mirror;

import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a group has surely handled at the source.
 *
 * @param parked positions that it has not handled, whatever the offsets say
 */
record SourceProgress(Survey survey, Offsets offsets, NavigableSet<Long> parked) {
  /**
   * A parked sub-key passes from a lane to its child, and their logs answer at different moments.
   * So it is empty for a group with dead letters, unless every log has answered both surveys, and
   * no lane has passed any on between them.
   */
  static Optional<SourceProgress> of(GroupInfo group, Survey first, Survey second) {
    if (group.deadLetters().isPresent()
        && !(first.silent().isEmpty()
            && second.silent().isEmpty()
            && first.lanes().keySet().equals(second.lanes().keySet())
            && passedOn(group, first).equals(passedOn(group, second)))) {
      return Optional.empty();
    }
    NavigableSet<Long> parked = new TreeSet<>();
    Stream.of(first, second)
        .flatMap(it -> it.cursorsOf(group.id()).values().stream())
        .forEach(it -> parked.addAll(it.parked()));
    return Optional.of(new SourceProgress(first, first.progressOf(group.id()), parked));
  }

  private static Set<Long> passedOn(GroupInfo group, Survey survey) {
    Map<Long, LaneState.OfGroup> cursors = survey.cursorsOf(group.id());
    cursors.values().removeIf(it -> !it.passedOn());
    return cursors.keySet();
  }

  /** What it has yet to pass, of what a standby had before the survey. */
  List<Span> owedOf(List<Offsets.Row> copied) {
    return offsets.ahead(
        copied.stream()
            .filter(it -> !survey.isRetired(it.lane()))
            .map(it -> new Span(it.lane(), it.range(), 0, it.offset()))
            .toList());
  }

  Stream<Range> parkedIn(Range range) {
    return parked.subSet(range.start(), range.end()).stream().map(Range::only);
  }
}
