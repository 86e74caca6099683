package dev.braid.log.store;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.Segment;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;

/**
 * The state after the last entry of a segment, and the closed segments that this replica keeps.
 *
 * @param segments in order. They may lack messages that the state refers to, if a later committed
 *     entry has dropped those: no replica serves before it has applied that entry too.
 * @param secret that of its last entry
 */
public record Checkpoint(
    Point point,
    int nextSegment,
    Members members,
    List<Segment> segments,
    byte[] state,
    long secret) {
  public static final String FILE = "checkpoint";

  private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

  private static final Codec<WithoutSecret> EARLIER = Codec.of(WithoutSecret.class);

  /** As an earlier version wrote it. */
  private record WithoutSecret(
      Point point, int nextSegment, Members members, List<Segment> segments, byte[] state) {
    Checkpoint upgrade() {
      return new Checkpoint(point, nextSegment, members, segments, state, Entry.NO_SECRET);
    }
  }

  /** Of a log with no entries. Its state is empty. */
  public static Checkpoint genesis(List<ReplicaId> founders) {
    return new Checkpoint(
        Point.START,
        1,
        new Members(0, founders, List.of()),
        List.of(),
        new byte[0],
        Entry.NO_SECRET);
  }

  public static Optional<Checkpoint> decode(byte[] bytes) {
    return SmallFile.decode(CODEC, bytes)
        .or(() -> SmallFile.decode(EARLIER, bytes).map(WithoutSecret::upgrade));
  }

  public byte[] encode() {
    return SmallFile.encode(CODEC, this);
  }

  public Checkpoint withSegments(List<Segment> others) {
    return new Checkpoint(point, nextSegment, members, others, state, secret);
  }

  public List<Segment.Part> parts() {
    return segments.stream().flatMap(segment -> segment.parts().stream()).toList();
  }
}
