package dev.braid.broker.lane;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Range;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * The outputs that a log has committed with its groups' progress, until their topics have stored
 * them. There is a queue for each group and topic. It outlives a seek, the group, and the input's
 * topic. {@code forward.pml} is the model.
 */
public final class OutputQueues {
  private static final int RECORD_HEAP_BYTES = 64;
  private static final int PARCEL_HEAP_BYTES = 256;
  private static final long SPREAD = 0x9E37_79B9_7F4A_7C15L;

  /** A group by its first ID, which a seek keeps; and the outputs' topic. */
  public record Key(int group, int topic) implements Comparable<Key> {
    private long packed() {
      return (long) group << Integer.SIZE | topic;
    }

    @Override
    public int compareTo(Key other) {
      return Long.compare(packed(), other.packed());
    }
  }

  /**
   * One command's outputs for one topic.
   *
   * @param range with {@code offset}, the slice as it was before the command
   * @param producer it depends on the log's history stamp, so that a log that has gone back gives
   *     no ID to a second output
   * @param owner the group's, for whom the producer's watermarks count
   * @param number that of the first record
   */
  public record Parcel(
      Key key,
      long lane,
      Range range,
      long offset,
      long producer,
      String owner,
      long number,
      List<byte[]> records) {
    /** The number after its last. */
    public long end() {
      return number + records.size();
    }
  }

  record Image(long nextNumber, List<Parcel> parcels) {}

  // Both by the parcels' numbers.
  private final Map<Key, NavigableMap<Long, Parcel>> queues = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Parcel>> byLane = new HashMap<>();

  private final Map<Integer, Long> bytesByGroup = new HashMap<>();
  private long bytes;
  private long nextNumber;

  void restore(Image image) {
    nextNumber = image.nextNumber;
    image.parcels.forEach(this::add);
  }

  Optional<Image> image() {
    List<Parcel> all = queues.values().stream().flatMap(it -> it.values().stream()).toList();
    return nextNumber == 0 ? Optional.empty() : Optional.of(new Image(nextNumber, all));
  }

  /** Says whether the slice still had that grant, and none of those messages was handled yet. */
  boolean apply(Command.AddOutputs command, Lanes lanes) {
    for (Command.AddOutputs.ForTopic part : command.outputs()) {
      part.records().forEach(it -> lanes.openSegment().onRefused(command.lane(), it.length));
    }
    Lane lane = lanes.get(command.lane());
    Cursor cursor = lane == null ? null : lane.cursor(command.group());
    Slice slice = cursor == null ? null : sliceOf(cursor, command.grant());
    if (slice == null || progressOf(cursor, slice, command.parked()) > command.from()) {
      return false;
    }
    lane.cursors.put(command.group(), advanced(cursor, command));
    GroupInfo group = lanes.catalog().group(command.group()).orElseThrow();
    for (Command.AddOutputs.ForTopic part : command.outputs()) {
      if (!lanes.isDeleted(part.topic())) {
        Key key = new Key(group.firstId(), part.topic());
        long mixed = (key.packed() * SPREAD + group.owner().hashCode()) * SPREAD;
        long producer = 1 + Math.floorMod(lanes.historyStamp + mixed, Long.MAX_VALUE - 1);
        add(
            new Parcel(
                key,
                lane.id(),
                slice.range(),
                slice.offset(),
                producer,
                group.owner(),
                nextNumber,
                part.records()));
        nextNumber += part.records().size();
      }
    }
    return true;
  }

  private static Slice sliceOf(Cursor cursor, long grant) {
    return cursor.slices().stream().filter(it -> it.grant() == grant).findAny().orElse(null);
  }

  private static long progressOf(Cursor cursor, Slice slice, long parked) {
    return parked == 0
        ? slice.offset()
        : cursor.parking().find(parked).map(it -> it.replayed()).orElse(Long.MAX_VALUE);
  }

  private static Cursor advanced(Cursor cursor, Command.AddOutputs command) {
    return command.parked() == 0
        ? cursor.advance(command.grant(), command.to())
        : cursor.replay(command.parked(), command.to());
  }

  void apply(Command.DropOutputs command) {
    NavigableMap<Long, Parcel> queue = queues.get(command.queue());
    while (queue != null
        && !queue.isEmpty()
        && queue.firstEntry().getValue().end() <= command.below()) {
      remove(queue.firstEntry().getValue());
    }
  }

  /** A topic's outputs go with it, as its messages do. */
  void forget(IntPredicate isDeleted) {
    queues.keySet().stream()
        .filter(key -> isDeleted.test(key.topic))
        .toList()
        .forEach(key -> apply(new Command.DropOutputs(key, Long.MAX_VALUE)));
  }

  private void add(Parcel parcel) {
    queues.computeIfAbsent(parcel.key, _ -> new TreeMap<>()).put(parcel.number, parcel);
    byLane.computeIfAbsent(parcel.lane, _ -> new TreeMap<>()).put(parcel.number, parcel);
    count(parcel.key.group, heapBytes(parcel.records));
  }

  private void remove(Parcel parcel) {
    queues.get(parcel.key).remove(parcel.number);
    queues.remove(parcel.key, Map.of());
    byLane.get(parcel.lane).remove(parcel.number);
    byLane.remove(parcel.lane, Map.of());
    count(parcel.key.group, -heapBytes(parcel.records));
  }

  private void count(int group, long more) {
    bytes += more;
    bytesByGroup.merge(group, more, Long::sum);
    bytesByGroup.remove(group, 0L);
  }

  /** What a parcel of these takes. */
  public static long heapBytes(List<byte[]> records) {
    long sum = PARCEL_HEAP_BYTES;
    for (byte[] record : records) {
      sum += record.length + RECORD_HEAP_BYTES;
    }
    return sum;
  }

  public long bytes() {
    return bytes;
  }

  public long bytesOf(int group) {
    return bytesByGroup.getOrDefault(group, 0L);
  }

  /** Of the queues that are not empty. */
  public Set<Key> keys() {
    return Collections.unmodifiableSet(queues.keySet());
  }

  /** A queue's parcels from this number on, in order. */
  public Collection<Parcel> from(Key key, long number) {
    return queues.getOrDefault(key, Collections.emptyNavigableMap()).tailMap(number, true).values();
  }

  /** Whether any group's outputs of this lane are here. It is not retired while they are. */
  public boolean hasAnyOf(long lane) {
    return byLane.containsKey(lane);
  }

  /** A group's parcels from the slices of a lane that overlap a range. */
  public Stream<Parcel> of(long lane, int group, Range range) {
    return byLane.getOrDefault(lane, Collections.emptyNavigableMap()).values().stream()
        .filter(it -> it.key.group == group && it.range.overlaps(range));
  }

  /** Whether there is such a parcel. */
  public boolean hasAnyOf(long lane, int group, Range range) {
    return hasAnyOf(lane) && of(lane, group, range).findAny().isPresent();
  }
}
