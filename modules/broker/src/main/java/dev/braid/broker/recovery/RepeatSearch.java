package dev.braid.broker.recovery;

import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Operation.ReadLane;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds which records of a log's other history the topic has stored again, as it does when a
 * producer retries or replays. It keeps only the IDs that fall among their producers' counters in
 * those records, so its memory follows the repeats, and not the size of either history.
 */
final class RepeatSearch {
  private static final int MOST_ROWS = 100_000;

  /** An ID with no fingerprint may have been given to two different records. */
  private record Identity(MessageId id, int digest) {
    Identity(byte[] record) {
      this(Records.id(record, 0, record.length), Records.digestTerm(record, 0, record.length));
    }
  }

  private final BiConsumer<ReadLane, Consumer<Result>> reader;
  private final Map<Long, LongSummaryStatistics> counters = new HashMap<>();
  private final Set<Identity> found = new HashSet<>();
  private final ArrayDeque<ReadLane> unread = new ArrayDeque<>();

  RepeatSearch(BiConsumer<ReadLane, Consumer<Result>> reader) {
    this.reader = reader;
  }

  void lookFor(byte[] record) {
    counters
        .computeIfAbsent(Records.producer(record, 0), _ -> new LongSummaryStatistics())
        .accept(Records.counter(record, 0, record.length));
  }

  /** If so it has given up, and another must look for fewer records. */
  boolean isFull() {
    return counters.size() + found.size() > MOST_ROWS;
  }

  boolean hasFoundAny() {
    return !found.isEmpty();
  }

  boolean hasFound(byte[] record) {
    return hasFoundAny() && found.contains(new Identity(record));
  }

  /** Reads each lane from there to the end that it has by then. */
  void run(List<ReadLane> starts, Runnable done) {
    unread.addAll(starts);
    readNext(done);
  }

  private void readNext(Runnable done) {
    ReadLane start = unread.poll();
    if (start == null || isFull()) {
      done.run();
    } else {
      var end = new ReadLane(start.lane(), Range.ALL, ReadLane.END);
      readPage(end, done, page -> scan(start, page.from(), done));
    }
  }

  private void scan(ReadLane read, long end, Runnable done) {
    if (read.offset() >= end || isFull()) {
      readNext(done);
      return;
    }
    readPage(
        read,
        done,
        page -> {
          for (Page.Reader items = new Page.Reader(page); items.hasNext(); ) {
            note(items.nextItem().record());
          }
          scan(new ReadLane(read.lane(), read.range(), page.to()), end, done);
        });
  }

  private void readPage(ReadLane read, Runnable done, Consumer<Page> then) {
    reader.accept(
        read,
        result -> {
          if (result instanceof Result.Messages(Page page)) {
            then.accept(page);
          } else {
            readNext(done); // The lane has been retired.
          }
        });
  }

  private void note(byte[] record) {
    LongSummaryStatistics wanted = counters.get(Records.producer(record, 0));
    long counter = Records.counter(record, 0, record.length);
    if (wanted != null && wanted.getMin() <= counter && counter <= wanted.getMax()) {
      found.add(new Identity(record));
    }
  }
}
