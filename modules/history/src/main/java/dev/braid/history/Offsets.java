package dev.braid.history;

import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * How far something has come through a topic: an offset for each position of each lane. It is 0
 * until it is raised, and never falls.
 */
public final class Offsets {
  /** Above every message that a lane will ever have. */
  public static final long FINISHED = Long.MAX_VALUE;

  /** One row of its stored form. */
  public record Row(long lane, Range range, long offset) {}

  /** By lane, the offset that holds from each position until the next. Neighbours differ. */
  private final Map<Long, NavigableMap<Long, Long>> lanes = new TreeMap<>();

  public static Offsets of(List<Row> rows) {
    Offsets offsets = new Offsets();
    offsets.raise(rows);
    return offsets;
  }

  public List<Row> rows() {
    return lanes.keySet().stream()
        .flatMap(lane -> rowsIn(lane, Range.ALL).stream())
        .filter(row -> row.offset > 0)
        .toList();
  }

  public void raise(List<Row> rows) {
    rows.forEach(row -> raise(row.lane, row.range, row.offset));
  }

  public void raise(long lane, Range range, long offset) {
    NavigableMap<Long, Long> steps =
        lanes.computeIfAbsent(lane, _ -> new TreeMap<>(Map.of(0L, 0L)));
    steps.put(range.start(), at(lane, range.start()));
    steps.put(range.end(), at(lane, range.end()));
    steps.subMap(range.start(), range.end()).replaceAll((_, old) -> Math.max(old, offset));
    for (long position : List.copyOf(steps.subMap(range.start(), range.end() + 1).keySet())) {
      if (position > 0 && at(lane, position - 1) == at(lane, position)) {
        steps.remove(position);
      }
    }
  }

  public long at(long lane, long position) {
    NavigableMap<Long, Long> steps = lanes.get(lane);
    return steps == null ? 0 : steps.floorEntry(position).getValue();
  }

  public boolean hasPassed(Page.Item item) {
    return lanes.containsKey(item.lane())
        && item.offset()
            < at(item.lane(), Records.position(item.record(), 0, item.record().length));
  }

  public long lowest(long lane, Range range) {
    return rowsIn(lane, range).stream().mapToLong(Row::offset).min().orElseThrow();
  }

  /** The parts of these that it has passed. */
  public List<Span> passed(List<Span> spans) {
    return cut(spans, true);
  }

  /** The parts of these that it has yet to pass. */
  public List<Span> ahead(List<Span> spans) {
    return cut(spans, false);
  }

  private List<Span> cut(List<Span> spans, boolean passed) {
    List<Span> parts = new ArrayList<>();
    for (Span span : spans) {
      for (Row row : rowsIn(span.lane(), span.range())) {
        long from = passed ? span.from() : Math.max(span.from(), row.offset);
        long to = passed ? Math.min(span.to(), row.offset) : span.to();
        if (from < to) {
          parts.add(new Span(row.lane, row.range, from, to));
        }
      }
    }
    return parts;
  }

  /** Those that have been raised. */
  public Set<Long> lanes() {
    return Collections.unmodifiableSet(lanes.keySet());
  }

  /** Forgets the other lanes. */
  public void retain(Set<Long> kept) {
    lanes.keySet().retainAll(kept);
  }

  /** They cover the range, in order. */
  public List<Row> rowsIn(long lane, Range range) {
    NavigableMap<Long, Long> steps = lanes.get(lane);
    List<Row> rows = new ArrayList<>();
    for (long start = range.start(); start < range.end(); ) {
      Long next = steps == null ? null : steps.higherKey(start);
      long end = next == null ? range.end() : Math.min(next, range.end());
      rows.add(new Row(lane, new Range(start, end), at(lane, start)));
      start = end;
    }
    return rows;
  }
}
