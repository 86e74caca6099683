package dev.braid.archive.format;

import dev.braid.history.Span;
import dev.braid.history.StampedOffset;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/**
 * One batch of a copier's messages, in a {@link BlockFile} by position. A first block lists their
 * {@linkplain Index#keyOf keys in an index}. In the others, each message is
 *
 * <pre>
 * lane:varint  offset:varint  logTime:varint  record:bytes
 * </pre>
 *
 * @param spans the messages that count. In a manifest, those that an earlier object has are left
 *     out
 * @param stamps enough of its messages' stamps to show any other history
 */
public record DataObject(
    String name,
    int checksum,
    long oldestMillis,
    long newestMillis,
    List<Span> spans,
    @Since(5) List<StampedOffset> stamps) {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final long INDEX_KEYS = -1;

  private record Placed(long position, Page.Item item) implements Comparable<Placed> {
    /** Of two lanes that have one position, only one can have messages that count. */
    @Override
    public int compareTo(Placed other) {
      int order = Long.compare(position, other.position);
      order = order != 0 ? order : Long.compare(item.lane(), other.item.lane());
      return order != 0 ? order : Long.compare(item.offset(), other.item.offset());
    }
  }

  /** Saves a batch under a new name. */
  public static DataObject write(Archive archive, List<SlicePages> batch, long newestManifest) {
    List<Placed> all = new ArrayList<>();
    batch.forEach(part -> part.forEach(item -> all.add(new Placed(positionOf(item), item))));
    all.sort(null);
    byte[] file = encode(all);
    var times =
        all.stream().mapToLong(it -> Era.timeOfDay(it.item.logTimeMillis())).summaryStatistics();
    return new DataObject(
        archive.createData(file, newestManifest),
        BlockFile.checksumOf(file),
        times.getMin(),
        times.getMax(),
        batch.stream()
            .map(it -> new Span(it.lane(), it.range(), it.from(), it.to()))
            .sorted(Comparator.comparingLong(Span::from))
            .toList(),
        batch.stream()
            .flatMap(it -> StampedOffset.within(it.lane(), it.from(), it.to(), it.history()))
            .distinct()
            .toList());
  }

  private static byte[] encode(List<Placed> all) {
    var file = new BlockFile.Writer();
    long[] keys =
        all.stream().mapToLong(it -> Index.keyOf(it.position)).sorted().distinct().toArray();
    file.add(INDEX_KEYS, INDEX_KEYS, BlockFile.encodeAscending(keys, 0, keys.length));
    for (int next = 0; next < all.size(); ) {
      long first = all.get(next).position;
      ByteWriter out = new ByteWriter(BLOCK_BYTES + BLOCK_BYTES / 16);
      for (; next < all.size() && out.size() < BLOCK_BYTES; next++) {
        Page.Item item = all.get(next).item;
        // A copier may hold a slice under an old grant and a new one.
        if (next == 0 || all.get(next).compareTo(all.get(next - 1)) != 0) {
          out.varint(item.lane()).varint(item.offset()).varint(item.logTimeMillis());
          out.varint(item.record().length).raw(item.record(), 0, item.record().length);
        } else if (!Arrays.equals(item.record(), all.get(next - 1).item.record())) {
          throw new ArchiveException(
              "the cluster has gone back, and replaced a message that was being copied: start the"
                  + " copier again");
        }
      }
      file.add(first, all.get(next - 1).position, out.finish());
    }
    return file.finish();
  }

  /** The newest that its copier knew. Earlier releases did not say. */
  public OptionalLong writtenAfterManifest() {
    return name.matches(".*\\.\\d{1,18}")
        ? OptionalLong.of(Long.parseLong(name.substring(name.lastIndexOf('.') + 1)))
        : OptionalLong.empty();
  }

  public DataObject withSpans(List<Span> others) {
    return new DataObject(name, checksum, oldestMillis, newestMillis, others, stamps);
  }

  /** The same, with only a range's messages counting. */
  public DataObject within(Range range) {
    return withSpans(
        spans.stream()
            .filter(it -> it.range().overlaps(range))
            .map(it -> new Span(it.lane(), it.range().intersect(range), it.from(), it.to()))
            .toList());
  }

  /** The messages that count, each sub-key's in order. */
  public List<Page.Item> read(Archive archive) {
    if (spans.isEmpty()) {
      return List.of();
    }
    Map<Long, List<Span>> byLane = spans.stream().collect(Collectors.groupingBy(Span::lane));
    long start = spans.stream().mapToLong(it -> it.range().start()).min().orElseThrow();
    long end = spans.stream().mapToLong(it -> it.range().end()).max().orElseThrow();
    List<Page.Item> items = new ArrayList<>();
    open(archive)
        .read(
            start,
            end - 1,
            in -> {
              while (in.remaining() > 0) {
                var item = new Page.Item(in.varint(), in.varint(), in.varint(), in.bytes());
                if (isIn(byLane.getOrDefault(item.lane(), List.of()), item)) {
                  items.add(item);
                }
              }
            });
    return items;
  }

  public static boolean isIn(List<Span> spans, Page.Item item) {
    long position = positionOf(item);
    for (Span span : spans) {
      if (span.lane() == item.lane() && span.contains(position, item.offset())) {
        return true;
      }
    }
    return false;
  }

  public long[] readIndexKeys(Archive archive) {
    return spans.isEmpty()
        ? new long[0]
        : open(archive).readAscending(INDEX_KEYS, INDEX_KEYS).toArray();
  }

  private BlockFile open(Archive archive) {
    BlockFile file = new BlockFile(archive, name);
    if (file.checksum() != checksum) {
      throw file.damaged();
    }
    return file;
  }

  private static long positionOf(Page.Item item) {
    return Records.position(item.record(), 0, item.record().length);
  }
}
