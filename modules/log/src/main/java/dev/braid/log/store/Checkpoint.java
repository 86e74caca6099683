package dev.braid.log.store;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.AddedLater;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;

/**
 * The state after the last entry of a segment, and the closed segments that this replica keeps.
 *
 * @param segments in order. They may lack messages that the state refers to, if a later committed
 *     entry has dropped those: no replica serves before it has applied that entry too.
 * @param secret that of its last entry
 * @param stateFormat 0 for format 2. The file may be in a later one, since compaction rewrites it
 */
public record Checkpoint(
    Point point,
    int nextSegment,
    Members members,
    List<Segment> segments,
    byte[] state,
    @AddedLater long secret,
    @Since(3) int stateFormat) {
  public static final String FILE = "checkpoint";

  private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

  /** Of a log with no entries. Its state is empty. */
  public static Checkpoint genesis(List<ReplicaId> founders) {
    return new Checkpoint(
        Point.START,
        1,
        new Members(0, founders, List.of()),
        List.of(),
        new byte[0],
        Entry.NO_SECRET,
        0);
  }

  public static Optional<Checkpoint> decode(byte[] bytes) {
    Optional<Checkpoint> found = SmallFile.decode(CODEC, bytes);
    found.ifPresent(it -> OtherFormatException.refuseUnknown("a checkpoint", it.format()));
    return found;
  }

  /** The {@link Format} of its state. */
  public int format() {
    return stateFormat == 0 ? Format.OLDEST : stateFormat;
  }

  public byte[] encode(int format) {
    return SmallFile.encode(CODEC, this, format);
  }

  public Checkpoint withSegments(List<Segment> others) {
    return new Checkpoint(point, nextSegment, members, others, state, secret, stateFormat);
  }

  Checkpoint withState(byte[] encoded) {
    return new Checkpoint(point, nextSegment, members, segments, encoded, secret, stateFormat);
  }

  public List<Segment.Part> parts() {
    return segments.stream().flatMap(segment -> segment.parts().stream()).toList();
  }
}
