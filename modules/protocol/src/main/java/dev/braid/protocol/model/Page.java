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
 * @param items for each message: its offset less {@code from}, its log's time, and its record
 */
public record Page(long lane, long from, long to, byte[] items) {
  /** Throws {@link MalformedException} if a record is damaged. */
  public List<Delivery> deliveries() {
    List<Delivery> deliveries = new ArrayList<>();
    for (Reader reader = new Reader(this); reader.hasNext(); ) {
      deliveries.add(reader.next());
    }
    return deliveries;
  }

  /** Decodes a page one message at a time. */
  public static final class Reader {
    private final Page page;
    private final ByteReader in;
    private int at;
    private int length;

    public Reader(Page page) {
      this.page = page;
      this.in = new ByteReader(page.items);
    }

    public boolean hasNext() {
      return in.remaining() > 0;
    }

    /** Throws {@link MalformedException} if the record is damaged. */
    public Delivery next() {
      long offset = page.from + in.varint();
      long logTimeMillis = in.varint();
      length = in.length();
      at = in.skip(length);
      if (!Checksum.isStamped(page.items, at, length)) {
        throw new MalformedException("the record at offset " + offset + " is damaged");
      }
      return new Delivery(
          Records.id(page.items, at, length),
          Records.message(page.items, at, length),
          page.lane,
          offset,
          Era.timeOfDay(logTimeMillis),
          1,
          logTimeMillis);
    }

    /** The size of the record that was last returned. */
    public int recordBytes() {
      return length;
    }

    /** The position of the message that was last returned. */
    public long position() {
      return Records.position(page.items, at, length);
    }
  }
}
