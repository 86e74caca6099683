package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * The watermarks that a log keeps for no principal, and only while it has room: those of names that
 * have been silent for their whole memory, and those that it infers from a mirror's or a restore's
 * records. A name's next stored record makes them its principal's.
 *
 * <p>Like any watermarks, they confirm nothing. They make the leader search for a record that it
 * would otherwise store again.
 */
public final class SpareNames {
  public static final int FORMAT = 5;
  public static final int OWNER = 1;

  private SpareNames() {}

  /**
   * The source stored each of these after all of its name's lower numbers in this range, and a copy
   * has a prefix of the range. The records must be slices of the frame.
   */
  static void infer(Lanes lanes, int topic, Range range, List<ByteSlice> records, byte[] frame) {
    Map<Long, ByteSlice> highest = new TreeMap<>();
    for (ByteSlice record : records) {
      long producer = Records.producer(frame, record.from());
      if (producer > 0 && Records.isNumbered(frame, record.from(), record.length())) {
        ByteSlice before = highest.get(producer);
        if (before == null || numberOf(before, frame) < numberOf(record, frame)) {
          highest.put(producer, record);
        }
      }
    }
    for (Map.Entry<Long, ByteSlice> each : highest.entrySet()) {
      ByteSlice last = each.getValue();
      int digest = Records.digest(0, frame, last.from(), last.length());
      infer(lanes, topic, new PassedNumber(each.getKey(), range, numberOf(last, frame), digest));
    }
  }

  private static void infer(Lanes lanes, int topic, PassedNumber passed) {
    WatermarkTable table = lanes.namedProducers().table();
    Watermarks known = table.get(topic, passed.producer());
    if (known == null || known.owner() != StandbyLanes.OWNER) {
      Range range = passed.range();
      var mark = new Watermarks.Mark(range.start(), range.end(), passed.number(), passed.digest());
      table.merge(
          topic, passed.producer(), Watermarks.inferredFrom(mark, lanes.clock().uptimeMillis()));
    }
  }

  static void learn(Lanes lanes, Command.LearnNames news) {
    if (!lanes.isDeleted(news.topic())) {
      news.notes().ifPresent(lanes.namedProducers().notes()::merge);
      news.passed().forEach(it -> infer(lanes, news.topic(), it));
    }
  }

  /** The same, for the range that the records span. */
  static void infer(Lanes lanes, int topic, List<ByteSlice> records, byte[] frame) {
    long start = Long.MAX_VALUE;
    long end = 0;
    for (ByteSlice record : records) {
      long position = Records.position(frame, record.from(), record.length());
      start = Math.min(start, position);
      end = Math.max(end, position + 1);
    }
    if (start < end) {
      infer(lanes, topic, new Range(start, end), records, frame);
    }
  }

  private static long numberOf(ByteSlice record, byte[] frame) {
    return Records.counter(frame, record.from(), record.length());
  }

  /** The topic that has most loses its oldest, so that none can push out a modest topic's. */
  static void trim(WatermarkTable table, long bytes, BiConsumer<Integer, Long> onDropped) {
    var topics =
        new PriorityQueue<>(
            Comparator.<OfTopic>comparingLong(it -> -it.bytes).thenComparingInt(it -> it.topic));
    table.topics().forEach(topic -> topics.add(new OfTopic(table, topic)));
    while (table.spareBytes() > bytes && !topics.isEmpty() && topics.peek().bytes > 0) {
      OfTopic most = topics.remove();
      long producer = most.oldestFirst.remove();
      most.bytes -= table.get(most.topic, producer).heapBytes();
      table.remove(most.topic, producer);
      table.noteLapse(most.topic);
      onDropped.accept(most.topic, producer);
      topics.add(most);
    }
  }

  private static final class OfTopic {
    final int topic;
    final ArrayDeque<Long> oldestFirst = new ArrayDeque<>();
    long bytes;

    OfTopic(WatermarkTable table, int topic) {
      this.topic = topic;
      table.of(topic).entrySet().stream()
          .filter(it -> it.getValue().isSpare() && !it.getValue().isLapse())
          .sorted(Comparator.comparingLong(it -> it.getValue().expiresAtMillis()))
          .forEachOrdered(
              it -> {
                oldestFirst.add(it.getKey());
                bytes += it.getValue().heapBytes();
              });
    }
  }
}
