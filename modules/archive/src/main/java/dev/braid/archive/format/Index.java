package dev.braid.archive.format;

import dev.braid.protocol.model.Range;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which objects of a run of manifests have which positions. All that is here is in its name, so a
 * listing shows which indexes a span of time needs. Reads are only slower without one.
 *
 * <p>It is a {@link BlockFile} of sorted entries: 24 bits of a key's hash, the sub-key's 24, and
 * then the manifest and the object. A false match costs a read.
 */
public record Index(long firstManifest, long lastManifest, long oldestMillis, long newestMillis) {
  private static final int KEY_BITS = 48;
  private static final int MANIFEST_BITS = 9;
  private static final int OBJECT_BITS = 6;
  private static final int PLACE_BITS = MANIFEST_BITS + OBJECT_BITS;
  private static final int BLOCK_ENTRIES = 16 << 10;

  /** The key of the first block, which shows that the index has its own name. */
  private static final long BOUNDS = -1;

  public static final int MOST_MANIFESTS = 1 << MANIFEST_BITS;

  /** A manifest's objects whose places in it differ by a multiple of this are not told apart. */
  public static final int OBJECT_SLOTS = 1 << OBJECT_BITS;

  static long keyOf(long position) {
    return position & ((1L << KEY_BITS) - 1);
  }

  /** The manifest is counted from the index's first, and the object from the manifest's. */
  public static long entry(long key, int manifest, int object) {
    return (key << PLACE_BITS) | ((long) manifest << OBJECT_BITS) | (object % OBJECT_SLOTS);
  }

  /** False if it was there already. */
  public boolean write(Archive archive, long[] entries) {
    Arrays.sort(entries);
    var file = new BlockFile.Writer();
    long[] bounds = {firstManifest, lastManifest};
    file.add(BOUNDS, BOUNDS, BlockFile.encodeAscending(bounds, 0, bounds.length));
    for (int from = 0; from < entries.length; from += BLOCK_ENTRIES) {
      int to = Math.min(entries.length, from + BLOCK_ENTRIES);
      file.add(entries[from], entries[to - 1], BlockFile.encodeAscending(entries, from, to));
    }
    return archive.create(Archive.nameOf(this), file.finish());
  }

  /** By manifest, a bit for each slot whose objects may have part of one key's range. */
  public Map<Long, Long> find(Archive archive, Range range) {
    long first = entry(keyOf(range.start()), 0, 0);
    long last = entry(keyOf(range.end() - 1), MOST_MANIFESTS - 1, OBJECT_SLOTS - 1);
    Map<Long, Long> slots = new TreeMap<>();
    BlockFile file = new BlockFile(archive, Archive.nameOf(this));
    if (!file.readAscending(BOUNDS, BOUNDS)
        .boxed()
        .toList()
        .equals(List.of(firstManifest, lastManifest))) {
      throw file.damaged();
    }
    file.readAscending(first, last)
        .filter(it -> first <= it && it <= last)
        .forEach(
            it ->
                slots.merge(
                    firstManifest + (it >> OBJECT_BITS) % MOST_MANIFESTS,
                    1L << (it % OBJECT_SLOTS),
                    (a, b) -> a | b));
    return slots;
  }
}
