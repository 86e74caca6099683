package dev.braid.broker.storage;

import dev.braid.broker.lane.Lanes;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which closed runs a committed state retains. Any other in its segments was dropped by a commit.
 */
public final class RetainedRuns {
  public static final RetainedRuns UNKNOWN = new RetainedRuns(new Image(0, 0, List.of()));

  /** Its bytes do not say their format, so it has only one. */
  private static final Codec<Image> IMAGE = Codec.fixed(Image.class, Format.FIRST_ROLLING);

  private record Oldest(long lane, int segment) {}

  private record Image(long index, int nextSegment, List<Oldest> lanes) {}

  private final Image image;
  private final Map<Long, Integer> oldestSegments = new TreeMap<>();

  private RetainedRuns(Image image) {
    this.image = image;
    image.lanes.forEach(it -> oldestSegments.put(it.lane, it.segment));
  }

  /** Of lanes that have applied the entry at an index, and closed the segments below a number. */
  public static RetainedRuns of(Lanes lanes, long index, int nextSegment) {
    List<Oldest> oldest =
        lanes.all().stream()
            .flatMap(
                lane ->
                    lane.index().oldestClosed().stream()
                        .map(run -> new Oldest(lane.id(), run.segment())))
            .toList();
    return new RetainedRuns(new Image(index, nextSegment, oldest));
  }

  public static RetainedRuns decode(byte[] bytes) {
    return new RetainedRuns(IMAGE.decode(bytes));
  }

  public byte[] encode() {
    return IMAGE.encode(image);
  }

  /** Of the last entry that the state had applied. */
  public long index() {
    return image.index;
  }

  /** The state knows nothing of later segments, so it has dropped no run of theirs. */
  int oldestSegment(long lane) {
    return oldestSegments.getOrDefault(lane, image.nextSegment);
  }
}
