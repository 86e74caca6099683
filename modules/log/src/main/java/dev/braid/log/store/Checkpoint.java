package dev.braid.log.store;

import dev.braid.log.EntryId;
import dev.braid.log.Members;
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
 */
public record Checkpoint(
    EntryId point, int nextSegment, Members members, List<Segment> segments, byte[] state) {
  public static final String FILE = "checkpoint";

  private static final int SEGMENT_BYTES = 20;
  private static final Codec<Checkpoint> CODEC = Codec.of(Checkpoint.class);

  /** The checkpoint of a new log, with no entries and an empty state. */
  public static Checkpoint genesis(List<ReplicaId> founders) {
    return new Checkpoint(
        EntryId.START, 1, new Members(0, founders, List.of()), List.of(), new byte[0]);
  }

  public static Optional<Checkpoint> decode(byte[] bytes) {
    return SmallFile.decode(CODEC, bytes);
  }

  public byte[] encode() {
    return SmallFile.encode(CODEC, this);
  }

  /** About the size of {@link #encode}, without the cost. */
  public long approximateBytes() {
    return state.length + (long) SEGMENT_BYTES * segments.size();
  }

  public Checkpoint withSegments(List<Segment> others) {
    return new Checkpoint(point, nextSegment, members, others, state);
  }

  public List<Segment.Part> parts() {
    return segments.stream().flatMap(segment -> segment.parts().stream()).toList();
  }
}
