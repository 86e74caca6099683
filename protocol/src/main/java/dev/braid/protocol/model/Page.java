package dev.braid.protocol.model;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of a lane, between two offsets, that fall in the reader's range.
 *
 * @param to the offset after the last one looked at
 * @param items for each message: its offset less {@code from}, its time, and its record
 */
public record Page(long lane, long from, long to, byte[] items) {
  /** Throws {@link MalformedException} if a record is damaged. */
  public List<Delivery> deliveries() {
    List<Delivery> deliveries = new ArrayList<>();
    ByteReader in = new ByteReader(items);
    while (in.remaining() > 0) {
      long offset = from + in.varint();
      long timeMillis = in.varint();
      int length = in.length();
      int at = in.skip(length);
      if (!Checksum.isStamped(items, at, length)) {
        throw new MalformedException("the record at offset " + offset + " is damaged");
      }
      deliveries.add(
          new Delivery(
              Records.id(items, at, length),
              Records.message(items, at, length),
              lane,
              offset,
              timeMillis));
    }
    return deliveries;
  }
}
