package dev.braid.protocol.model;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Since;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of a lane, between two offsets, that fall in the reader's range.
 *
 * @param to the offset after the last one looked at
 * @param items for each message: its offset less {@code from}, its log's time, and its record
 * @param history the stamps of these offsets and of the one before them, as far as they are known
 */
public record Page(
    long lane, long from, long to, byte[] items, @Since(5) List<HistoryStamp> history) {
  public Page(long lane, long from, long to, byte[] items) {
    this(lane, from, to, items, List.of());
  }

  /** Throws {@link MalformedException} if a record is damaged. */
  public List<Delivery> deliveries() {
    List<Delivery> deliveries = new ArrayList<>();
    for (Reader reader = new Reader(this); reader.hasNext(); ) {
      deliveries.add(reader.next());
    }
    return deliveries;
  }

  /** A message whose checksum has been checked, but which has yet to be decoded. */
  public record Item(long lane, long offset, long logTimeMillis, byte[] record) {
    /** New objects each time, which share no array with the record. */
    public Delivery decode(int attempt) {
      return new Delivery(
          Records.id(record, 0, record.length),
          Records.message(record, 0, record.length),
          lane,
          offset,
          Era.timeOfDay(logTimeMillis),
          attempt,
          logTimeMillis);
    }
  }

  /** An {@link Item} that is still in its page, for whoever is soon done with both. */
  public record View(long lane, long offset, long logTimeMillis, ByteSlice record) {
    public Item copy() {
      return new Item(lane, offset, logTimeMillis, record.copy());
    }
  }

  /** Reads a page one message at a time. */
  public static final class Reader {
    private final Page page;
    private final ByteReader in;

    public Reader(Page page) {
      this.page = page;
      this.in = new ByteReader(page.items);
    }

    public boolean hasNext() {
      return in.remaining() > 0;
    }

    /** Throws {@link MalformedException} if the record is damaged. */
    public Delivery next() {
      return nextItem().decode(1);
    }

    /** The same, undecoded. The record is a copy, so a message that waits keeps no page alive. */
    public Item nextItem() {
      long offset = page.from + in.varint();
      long logTimeMillis = in.varint();
      byte[] record = in.bytes();
      requireWhole(offset, record, 0, record.length);
      return new Item(page.lane, offset, logTimeMillis, record);
    }

    View nextView() {
      long offset = page.from + in.varint();
      long logTimeMillis = in.varint();
      ByteSlice record = in.slice();
      requireWhole(offset, record.bytes(), record.from(), record.length());
      return new View(page.lane, offset, logTimeMillis, record);
    }

    private static void requireWhole(long offset, byte[] bytes, int from, int length) {
      if (!Checksum.isStamped(bytes, from, length)) {
        throw new MalformedException("the record at offset " + offset + " is damaged");
      }
    }
  }
}
