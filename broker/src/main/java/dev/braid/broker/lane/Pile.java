package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages that a scan is making for one range. They are measured from the index before any record
 * is read, so that each is allocated once, at its exact size.
 */
final class Pile {
  /** The most that a page adds to a record: its offset, time and length. */
  static final int MOST_HEAD_BYTES = 16;

  /** A page in the making. */
  static final class Sheet {
    private final long from;
    private int bytes;
    private ByteWriter out;

    private Sheet(long from) {
      this.from = from;
    }

    void write(long offset, long millis, byte[] source, int at, int length) {
      out = out == null ? new ByteWriter(bytes) : out;
      out.varint(offset - from).varint(millis).varint(length).raw(source, at, length);
    }
  }

  private final List<Sheet> sheets = new ArrayList<>(1);

  Pile(long from) {
    sheets.add(new Sheet(from));
  }

  /** Makes room for a message, and returns the sheet that it must be written to. */
  Sheet reserve(long offset, long millis, int length) {
    if (sheets.getLast().bytes >= PageRequest.PAGE_BYTES) {
      sheets.add(new Sheet(offset));
    }
    Sheet sheet = sheets.getLast();
    sheet.bytes +=
        ByteWriter.varintBytes(offset - sheet.from)
            + ByteWriter.varintBytes(millis)
            + ByteWriter.varintBytes(length)
            + length;
    return sheet;
  }

  List<Page> finish(long lane, long to) {
    List<Page> pages = new ArrayList<>(sheets.size());
    for (int i = 0; i < sheets.size(); i++) {
      Sheet sheet = sheets.get(i);
      long end = i + 1 < sheets.size() ? sheets.get(i + 1).from : to;
      pages.add(
          new Page(lane, sheet.from, end, sheet.out == null ? new byte[0] : sheet.out.finish()));
    }
    return pages;
  }
}
