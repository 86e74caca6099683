package dev.braid.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * All of one slice's messages between two offsets, undecoded.
 *
 * @param group the ID of the slice's group, which a seek changes
 * @param pages in order. They may overlap, and begin before {@code from}
 */
public record SlicePages(int group, long lane, Range range, long from, long to, List<Page> pages) {
  /** The stamps of its offsets, and of the one before them. */
  public List<HistoryStamp> history() {
    List<HistoryStamp> rows = new ArrayList<>();
    for (Page page : pages) {
      for (HistoryStamp row : page.history()) {
        if (rows.isEmpty() || row.offset() > rows.get(rows.size() - 1).offset()) {
          rows.add(row);
        }
      }
    }
    return HistoryStamps.around(rows, from, to);
  }

  /** Gives each message once, in order. */
  public void forEach(Consumer<Page.Item> action) {
    forEachInPlace(it -> action.accept(it.copy()));
  }

  /** The same, and it copies nothing. */
  public void forEachInPlace(Consumer<Page.View> action) {
    long next = from;
    for (Page page : pages) {
      for (Page.Reader reader = new Page.Reader(page); reader.hasNext(); ) {
        Page.View item = reader.nextView();
        if (item.offset() >= next) {
          next = item.offset() + 1;
          action.accept(item);
        }
      }
    }
  }
}
