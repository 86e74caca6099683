package dev.braid.broker.storage;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Page;
import java.util.ArrayList;
import java.util.List;

/**
 * The pages that a scan is making for one range. They are measured from the index before any record
 * is read, so that each is allocated once, at its exact size.
 */
final class PageBuilder {
  /** The most that a page adds to a record: its offset, time and length. */
  static final int MOST_HEAD_BYTES = 16;

  /** A page in the making. */
  static final class Draft {
    private final long from;
    private int bytes;
    private ByteWriter out;

    private Draft(long from) {
      this.from = from;
    }

    void write(long offset, long millis, byte[] source, int at, int length) {
      out = out == null ? new ByteWriter(bytes) : out;
      out.varint(offset - from).varint(millis).varint(length).raw(source, at, length);
    }
  }

  private final List<Draft> drafts = new ArrayList<>(1);

  PageBuilder(long from) {
    drafts.add(new Draft(from));
  }

  /** Makes room for a message, and returns the draft that it must be written to. */
  Draft reserve(long offset, long millis, int length) {
    if (drafts.getLast().bytes >= PageRequest.PAGE_BYTES) {
      drafts.add(new Draft(offset));
    }
    Draft draft = drafts.getLast();
    draft.bytes +=
        ByteWriter.varintBytes(offset - draft.from)
            + ByteWriter.varintBytes(millis)
            + ByteWriter.varintBytes(length)
            + length;
    return draft;
  }

  List<Page> finish(long lane, long to) {
    List<Page> pages = new ArrayList<>(drafts.size());
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      long end = i + 1 < drafts.size() ? drafts.get(i + 1).from : to;
      pages.add(
          new Page(lane, draft.from, end, draft.out == null ? new byte[0] : draft.out.finish()));
    }
    return pages;
  }
}
