package dev.braid.client.core.worker;

import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Page;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The pages of one slice, put back in order and read one message at a time. */
final class PageQueue {
  /** Pages that may wait for an earlier one. More are dropped, and sent again. */
  private static final int MAX_EARLY_PAGES = 256;

  private record Ready(Page page, long arrivedAt) {}

  private final ArrayDeque<Ready> pages = new ArrayDeque<>();
  private final TreeMap<Long, Page> early = new TreeMap<>();
  private Page.Reader reader;
  private long readBytes;
  private long queuedBytes;
  private long earlyBytes;
  private long received;
  private long consumed;

  /** That of the offset before {@link #received}. */
  private Optional<HistoryStamp> held;

  PageQueue(long offset, Optional<HistoryStamp> held) {
    this.held = held;
    this.received = offset;
    this.consumed = offset;
  }

  void add(Page page, long now) {
    if (isEarly(page)) {
      if (early.size() < MAX_EARLY_PAGES && early.putIfAbsent(page.from(), page) == null) {
        earlyBytes += page.items().length;
      }
      return;
    }
    append(page, now);
    while (!early.isEmpty() && early.firstKey() <= received) {
      Page next = early.pollFirstEntry().getValue();
      earlyBytes -= next.items().length;
      append(next, now);
    }
    skipEmptyPages();
  }

  boolean isEarly(Page page) {
    return page.from() > received;
  }

  /** A page of another history is dropped. The next report has its leader take the slice back. */
  private void append(Page page, long now) {
    if (page.to() > received
        && !(held.isPresent() && HistoryStamps.contradict(page.history(), held.get()))) {
      held = HistoryStamps.before(page.history(), page.to());
      pages.add(new Ready(page, now));
      queuedBytes += page.items().length;
      received = page.to();
    }
  }

  private void skipEmptyPages() {
    while (!pages.isEmpty() && pages.peek().page.items().length == 0) {
      consumed = pages.poll().page.to();
    }
  }

  boolean isEmpty() {
    return pages.isEmpty();
  }

  /** When the page of the next message became ready. It must not be empty. */
  long firstArrivedAt() {
    return pages.peek().arrivedAt;
  }

  /** Of the messages that have been read from that page. */
  long readBytes() {
    return readBytes;
  }

  /**
   * Reads the next message into a slice's unfinished ones. Returns null if overlapping pages have
   * repeated it, and throws {@link MalformedException} if it is damaged.
   */
  Pending read(HeldSlice slice, Unfinished unfinished) {
    reader = reader == null ? new Page.Reader(pages.peek().page) : reader;
    Page.Item item = reader.nextItem();
    readBytes += item.record().length;
    Pending message = null;
    if (item.offset() >= consumed) {
      message = new Pending(slice, item);
      unfinished.add(message);
      consumed = item.offset() + 1; // Last, so that a full heap cannot make progress skip it.
    }
    if (!reader.hasNext()) {
      Page page = pages.poll().page;
      reader = null;
      readBytes = 0;
      queuedBytes -= page.items().length;
      consumed = page.to();
      skipEmptyPages();
    }
    return message;
  }

  /** Gives up pages that are ready, unread, until they have so many bytes. Returns their size. */
  long moveTo(List<Page> taken, long enoughBytes) {
    long bytes = 0;
    while (!pages.isEmpty() && bytes < enoughBytes) {
      Page page = pages.poll().page;
      taken.add(page);
      bytes += page.items().length;
      consumed = page.to();
    }
    queuedBytes -= bytes;
    consumed = pages.isEmpty() ? received : consumed;
    return bytes;
  }

  void discard() {
    pages.clear();
    reader = null;
    readBytes = 0;
    queuedBytes = 0;
    dropEarlyPages();
  }

  void dropEarlyPages() {
    early.clear();
    earlyBytes = 0;
  }

  /** The size of the pages that are ready to be read. */
  long queuedBytes() {
    return queuedBytes;
  }

  long bytes() {
    return queuedBytes + earlyBytes;
  }

  /** Everything below this offset has arrived. */
  long received() {
    return received;
  }

  Optional<HistoryStamp> held() {
    return held;
  }

  /** Everything below this offset has been read. */
  long consumed() {
    return consumed;
  }
}
