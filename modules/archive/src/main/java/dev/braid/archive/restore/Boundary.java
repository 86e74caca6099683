package dev.braid.archive.restore;

import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.history.Offsets;
import dev.braid.history.Span;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Set;

/**
 * Divides an archive's messages into those that a group, or retention, has passed, and the rest. It
 * is given them in the archive's order.
 *
 * <p>Lanes report at different moments, so a child may seem to be further on than its parent. Once
 * a position has had a message beyond the boundary, all its later ones are beyond it too.
 */
final class Boundary {
  private static final long ANY_LANE = 0;

  private final Offsets offsets;
  private final Set<Long> knownLanes;
  private final Offsets crossed = new Offsets();

  /**
   * With these offsets, in the lanes that a manifest knows. Those that it has forgotten are passed.
   */
  private Boundary(Manifest manifest, List<Offsets.Row> handled, List<Long> parked) {
    offsets = Offsets.of(manifest.topic().expired());
    offsets.raise(handled);
    knownLanes = Offsets.of(manifest.archived()).lanes();
    parked.forEach(position -> crossed.raise(ANY_LANE, Range.only(position), 1));
  }

  static Boundary ofRetention(Manifest manifest) {
    return new Boundary(manifest, List.of(), List.of());
  }

  static Boundary of(Manifest manifest, TopicState.Group group) {
    return new Boundary(manifest, group.handled(), group.parked());
  }

  /** Whether it is beyond all that an earlier manifest reaches, parked sub-keys aside. */
  boolean hasPassed(Manifest earlier) {
    return earlier.archived().stream()
        .allMatch(
            it ->
                !knownLanes.contains(it.lane())
                    || offsets.lowest(it.lane(), it.range()) >= it.offset());
  }

  /** Adds each part of a span to one of two lists. */
  void divide(Span span, List<Span> passed, List<Span> beyond) {
    for (Offsets.Row row : crossed.rowsIn(ANY_LANE, span.range())) {
      List<Span> part = List.of(new Span(span.lane(), row.range(), span.from(), span.to()));
      if (row.offset() > 0) {
        beyond.addAll(part);
      } else if (!knownLanes.contains(span.lane())) {
        passed.addAll(part);
      } else {
        passed.addAll(offsets.passed(part));
        for (Span ahead : offsets.ahead(part)) {
          beyond.add(ahead);
          crossed.raise(ANY_LANE, ahead.range(), 1);
        }
      }
    }
  }
}
