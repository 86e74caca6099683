package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.store.Entry;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** An ordered run of messages that owns one range of positions, until it is sealed. */
public final class Lane {
  /**
   * What is known of a lane's birth.
   *
   * @param cause empty for a starting lane
   * @param knownId groups with IDs up to this existed before it did
   * @param knownVersion its ancestors' logs had adopted this version of the catalog
   */
  public record Birth(Optional<Seal.Kind> cause, long timeMillis, int knownId, long knownVersion) {
    Birth at(long millis) {
      return new Birth(cause, millis, knownId, knownVersion);
    }
  }

  record Image(
      LaneInfo info,
      Birth birth,
      Optional<Seal> seal,
      long sealedUptimeMillis,
      long end,
      List<Run.Summary> runs,
      List<Cursor> cursors,
      byte[] sequences) {}

  private final LaneInfo info;
  private final Birth birth;
  private final LaneIndex index;
  private final Sequences sequences = new Sequences();
  final Map<Integer, Cursor> cursors = new TreeMap<>();
  private Seal seal;
  private long sealedUptimeMillis;

  Lane(LaneInfo info, Birth birth) {
    this(new Image(info, birth, Optional.empty(), 0, 0, List.of(), List.of(), new byte[0]));
  }

  Lane(Image image) {
    info = image.info;
    birth = image.birth;
    seal = image.seal.orElse(null);
    sealedUptimeMillis = image.sealedUptimeMillis;
    index = new LaneIndex(image.end, image.runs);
    image.cursors.forEach(cursor -> cursors.put(cursor.group(), cursor));
    sequences.restore(image.sequences);
  }

  Image image() {
    return new Image(
        info,
        birth,
        seal(),
        sealedUptimeMillis,
        index.end(),
        index.runs(),
        List.copyOf(cursors.values()),
        sequences.encode());
  }

  /** Gives the next offset to the record at this place in an entry's frame. */
  void add(Entry entry, byte[] frame, int at, int length, LogClock clock) {
    long position = Records.position(frame, at, length);
    check(info.range().contains(position), "a message is in its lane's range");
    index.add(
        entry.segment(), position, entry.at() + at, length, clock, Records.checksum(frame, at));
  }

  void seal(Seal by, LogClock clock) {
    seal = by;
    sealedUptimeMillis = clock.uptimeMillis();
  }

  public long id() {
    return info.id();
  }

  public LaneInfo info() {
    return info;
  }

  public Birth birth() {
    return birth;
  }

  public LaneIndex index() {
    return index;
  }

  public long end() {
    return index.end();
  }

  public Sequences sequences() {
    return sequences;
  }

  public boolean isSealed() {
    return seal != null;
  }

  /** Whether nothing is left of it but its record: no message, and no parked sub-key to pass on. */
  public boolean isSpent() {
    return isSealed()
        && index.start() == end()
        && cursors.values().stream().noneMatch(cursor -> cursor.parking().awaitsChildren());
  }

  public Optional<Seal> seal() {
    return Optional.ofNullable(seal);
  }

  public long sealedUptimeMillis() {
    return sealedUptimeMillis;
  }

  /** Null if the log has not adopted the group. */
  public Cursor cursor(int group) {
    return cursors.get(group);
  }

  public Collection<Cursor> cursors() {
    return cursors.values();
  }

  /** Every group has handled everything below this. */
  public long readByAll() {
    return cursors.values().stream().mapToLong(Cursor::offset).min().orElse(end());
  }
}
