package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The {@link HighWaterMarks} of one topic's named producers. */
public final class MarkTable {
  /** Heap for a producer, with its place in the map; and for each of its marks. */
  private static final int PRODUCER_BYTES = 96;

  private static final int MARK_BYTES = 48;

  /** An export is cut into chunks of about this size, so that no log entry is large. */
  private static final int CHUNK_BYTES = 256 << 10;

  private final Long2ObjectHashMap<HighWaterMarks> producers = new Long2ObjectHashMap<>();
  private long bytes;

  /** Null if the producer is not remembered. */
  @Nullable HighWaterMarks get(long producer) {
    return producers.get(producer);
  }

  void merge(long producer, HighWaterMarks news) {
    HighWaterMarks known = producers.get(producer);
    HighWaterMarks merged = known == null ? news : known.merge(news);
    producers.put(producer, merged);
    bytes += bytesOf(merged) - (known == null ? 0 : bytesOf(known));
  }

  /** Merges one chunk of an {@link #export}. */
  public void merge(byte[] chunk, long nowMillis) {
    for (ByteReader in = new ByteReader(chunk); in.remaining() > 0; ) {
      merge(in.int64(), HighWaterMarks.read(in, nowMillis));
    }
  }

  /** All that a log needs in order to own this range. Empty if the table is. */
  public List<byte[]> export(Range range, long nowMillis) {
    List<byte[]> chunks = new ArrayList<>();
    ByteWriter out = new ByteWriter();
    for (var entries = producers.entrySet().iterator(); entries.hasNext(); ) {
      entries.next();
      entries.getValue().write(out.int64(entries.getLongKey()), range, nowMillis);
      if (out.size() >= CHUNK_BYTES || !entries.hasNext()) {
        chunks.add(out.finish());
        out = new ByteWriter();
      }
    }
    return chunks;
  }

  void expire(long nowMillis) {
    for (var each = producers.values().iterator(); each.hasNext(); ) {
      HighWaterMarks marks = each.next();
      if (marks.expiresAtMillis() <= nowMillis) {
        bytes -= bytesOf(marks);
        each.remove();
      }
    }
    if (producers.size() < producers.capacity() / 8) {
      producers.compact();
    }
  }

  /** The table's approximate heap size. */
  public long bytes() {
    return bytes;
  }

  private static int bytesOf(HighWaterMarks marks) {
    return PRODUCER_BYTES + MARK_BYTES * marks.marks().size();
  }
}
