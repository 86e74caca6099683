package dev.braid.broker.group;

import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Request.Return.Overtaken;
import java.util.List;

/**
 * What a worker left unhandled in a slice that it returned, beyond what its progress says.
 *
 * @param chain below each one's offset, only its position and those before it have any
 * @param apart the positions that are to have slices of their own
 */
record Remainder(List<Overtaken> chain, List<Range> apart) {
  static final int FORMAT = 6;
  static final Remainder UNKNOWN = new Remainder(List.of(), List.of());

  /** Half of the slices that a lane may isolate. The rest are for messages that fail. */
  static final int MOST_LEFT = 16;

  /** Of a return that may be false. */
  static Remainder of(Request.Return returned, Range range, ReportCheck reports) {
    List<Overtaken> left = returned.left().size() <= MOST_LEFT ? returned.left() : List.of();
    List<Overtaken> chain = left.isEmpty() ? returned.overtaken().stream().toList() : left;
    chain.forEach(it -> reports.onOffset(it.offset()));
    reports.onOffset(returned.handled());
    return reports.hasFailed() || !chain.stream().allMatch(it -> range.contains(it.position()))
        ? UNKNOWN
        : new Remainder(chain, left.stream().map(it -> Range.only(it.position())).toList());
  }

  /** Where a successor over this range starts. */
  long handledIn(Range part, long handled) {
    return chain.stream()
        .takeWhile(it -> !part.contains(it.position()))
        .mapToLong(Overtaken::offset)
        .reduce(handled, Math::max);
  }
}
