package dev.braid.broker.lane;

import dev.braid.protocol.model.Records;
import java.util.Collection;

/**
 * A first pass over an entry, which changes nothing, and brings its producers' rows into the CPU's
 * cache. With thousands of producers each row is several cache misses away. Here those of many
 * appends overlap, where applying them would wait for each in turn.
 */
final class RowPrefetcher implements Batch.Visitor {
  /** Less state than this stays in the cache anyway. */
  private static final long LEAST_BYTES = 64 << 10;

  /** A smaller entry has too few appends to overlap. */
  private static final int LEAST_ENTRY_BYTES = 8 << 10;

  private static final int AT_ONCE = 32;

  private final LaneTable lanes;
  private final byte[] frame;
  private final Sequences[] tables = new Sequences[AT_ONCE];
  private final long[] producers = new long[AT_ONCE];
  private final ProducerRows[] rows = new ProducerRows[AT_ONCE];
  private int count;

  /** The sum of what it has read, without which the compiler would drop the reads. */
  long read;

  private RowPrefetcher(LaneTable lanes, byte[] frame) {
    this.lanes = lanes;
    this.frame = frame;
  }

  static void run(LaneTable lanes, Collection<Sequences> all, byte[] frame, int format) {
    if (frame.length < LEAST_ENTRY_BYTES || all.stream().allMatch(it -> it.bytes() < LEAST_BYTES)) {
      return;
    }
    RowPrefetcher prefetcher = new RowPrefetcher(lanes, frame);
    Batch.read(frame, format, prefetcher);
    prefetcher.fetch();
  }

  @Override
  public void onAppend(Batch.Sequenced append, int at, int length) {
    Lane lane = lanes.get(append.lane);
    long producer = append.rowKey == RowKeys.NONE ? Records.producer(frame, at) : append.rowKey;
    if (lane != null && (count == 0 || producer != producers[count - 1])) {
      tables[count] = lane.sequences();
      producers[count] = producer;
      if (++count == AT_ONCE) {
        fetch();
      }
    }
  }

  private void fetch() {
    for (int i = 0; i < count; i++) {
      rows[i] = tables[i].rowsOf(producers[i]);
    }
    for (int i = 0; i < count; i++) {
      read += rows[i] == null ? 0 : rows[i].touch();
    }
    count = 0;
  }

  @Override
  public void onClock(LogClock clock) {}

  @Override
  public void onNumbered(Batch.Numbered append, int at, int length) {}

  @Override
  public void onCommand(Command command) {}
}
