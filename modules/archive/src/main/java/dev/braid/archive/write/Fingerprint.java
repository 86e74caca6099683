package dev.braid.archive.write;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Which message a source lane had at one offset. A standby keeps the latest as a watermark of its
 * own, with the offset in the high bits, so it follows splits and merges as the others do.
 */
public record Fingerprint(long lane, long offset, int digest) {
  /** Added to a lane's ID, it names that watermark. */
  public static final long ROW = 1L << 62;

  private static final int DIGESTS = 1 << 20;
  private static final int CONCURRENT_CALLS = 64;

  static Fingerprint of(Page.Item item) {
    long hash = Records.checksum(item.record(), 0) + item.logTimeMillis();
    return new Fingerprint(item.lane(), item.offset(), Math.floorMod(hash, DIGESTS));
  }

  /** Its offset is -1 for a watermark of 0. */
  public static Fingerprint unpack(long lane, long watermark) {
    return new Fingerprint(lane, watermark / DIGESTS - 1, (int) (watermark % DIGESTS));
  }

  /** What a writer copies in order to store it. */
  public SlicePages packed(Range range) {
    long watermark = Math.multiplyExact(offset + 1, DIGESTS) + digest;
    return new SlicePages(0, ROW + lane, range, 0, watermark, List.of());
  }

  /** Whether the source now has another message in the place of any. */
  public static boolean anyDiffersAt(Admin source, Stream<Fingerprint> expected) {
    return expected
        .distinct()
        .gather(Gatherers.mapConcurrent(CONCURRENT_CALLS, it -> it.differsAt(source)))
        .toList()
        .contains(true);
  }

  /** Not if the message has expired, which it does only after the copiers have passed it. */
  private boolean differsAt(Admin source) {
    try {
      Page.Reader page = new Page.Reader(source.searchLane(lane, Range.ALL, offset, offset + 1));
      if (!page.hasNext()) {
        throw new BraidException(
            new Problem(
                Problem.Code.UNAVAILABLE,
                "the leader of lane " + lane + " lacks offset " + offset));
      }
      return !of(page.nextItem()).equals(this);
    } catch (BraidException e) {
      if (e.code() != Problem.Code.OVERTAKEN) {
        throw e;
      }
      return false;
    }
  }
}
