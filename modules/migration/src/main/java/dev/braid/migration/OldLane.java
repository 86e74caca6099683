package dev.braid.migration;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** A lane, as 6f46935 changed it with each entry. */
final class OldLane {
  private record Sender(long next, long lastMillis) {}

  private static final Sender UNKNOWN = new Sender(0, 0);

  final LaneInfo info;
  final Old.Birth birth;
  final List<OldRun> runs = new ArrayList<>();
  final Map<Integer, OldCursor> cursors = new TreeMap<>();
  Optional<Seal> seal = Optional.empty();
  long end;

  /** An entry may hold a retry that was refused, so a replay must judge each append again. */
  private final Map<Long, Sender> senders = new HashMap<>();

  OldLane(LaneInfo info, Old.Birth birth) {
    this.info = info;
    this.birth = birth;
  }

  OldLane(Old.Lane image) {
    this(image.info(), image.birth());
    seal = image.seal();
    end = image.end();
    image.runs().forEach(run -> runs.add(new OldRun(run)));
    image.cursors().forEach(cursor -> cursors.put(cursor.group(), cursor));
    for (ByteReader in = new ByteReader(image.sequences()); in.remaining() > 0; ) {
      senders.put(in.int64(), new Sender(in.varint(), in.varint()));
    }
  }

  /** Whether the append is its producer's next. If so, it counts as saved. */
  boolean admit(long producer, long sequence, long floor, long millis) {
    Sender known = senders.getOrDefault(producer, UNKNOWN);
    if (seal.isPresent() || sequence != Math.max(known.next, floor)) {
      return false;
    }
    senders.put(producer, new Sender(sequence + 1, Math.max(known.lastMillis, millis)));
    return true;
  }

  void forgetBefore(long millis) {
    senders.values().removeIf(it -> it.lastMillis < millis);
  }

  void add(int segment, OldRun.Item item) {
    if (runs.isEmpty() || runs.getLast().segment != segment) {
      runs.add(new OldRun(segment, end));
    }
    runs.getLast().add(item);
    end++;
  }

  void trim(long offset) {
    long read =
        cursors.values().stream()
            .flatMap(it -> it.slices().stream())
            .mapToLong(Old.Slice::offset)
            .reduce(offset, Math::min);
    runs.removeIf(run -> run.endOffset() <= read);
  }

  boolean isSpent() {
    return seal.isPresent() && runs.isEmpty();
  }

  /** A group that started at the end of an ancestor reads all of this lane. */
  long startOf(Old.Group group) {
    if (group.startMillis() == GroupSettings.END && group.id() > birth.knownId()) {
      return end;
    }
    return runs.stream()
        .filter(run -> run.lastMillis() >= group.startMillis())
        .mapToLong(run -> run.firstOffset)
        .findFirst()
        .orElse(end);
  }
}
