package dev.braid.client.core.worker;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Takes the messages of a slice's parked sub-keys out of its pages. Its leader dead-letters them.
 */
final class ParkedFilter {
  private final Set<SubKey> subKeys;

  /** Sorted. Only a message at one of these need be decoded. */
  private final long[] positions;

  ParkedFilter(List<SubKey> parked) {
    this.subKeys = new HashSet<>(parked);
    this.positions = parked.stream().mapToLong(SubKey::position).sorted().toArray();
  }

  /** Throws {@link MalformedException} if the page is damaged. */
  Page apply(Page page) {
    if (subKeys.isEmpty()) {
      return page;
    }
    byte[] items = page.items();
    ByteWriter kept = new ByteWriter(items.length);
    for (ByteReader in = new ByteReader(items); in.remaining() > 0; ) {
      int itemAt = in.at();
      in.varint();
      in.varint();
      int length = in.length();
      if (!isParked(items, in.skip(length), length)) {
        kept.raw(items, itemAt, in.at() - itemAt);
      }
    }
    return new Page(page.lane(), page.from(), page.to(), kept.finish(), page.history());
  }

  private boolean isParked(byte[] items, int at, int length) {
    return Arrays.binarySearch(positions, Records.position(items, at, length)) >= 0
        && Checksum.isStamped(items, at, length)
        && subKeys.contains(SubKey.of(Records.message(items, at, length)));
  }
}
