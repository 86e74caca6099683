package dev.braid.migration;

import dev.braid.broker.lane.Run;
import dev.braid.protocol.codec.BigEndian;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Where one lane's messages are in one segment of 6f46935. */
final class OldRun {
  private static final int BLOCK_BYTES = Integer.BYTES + Run.BLOCK_ITEMS * Run.ITEM_BYTES;

  /** One message's place in the segment's log file. */
  record Item(int at, int length, long timeMillis) {}

  final int segment;
  final long firstOffset;

  /** Null if the segment is after the checkpoint. Its items then come from its entries. */
  private final Old.ClosedRun closed;

  private final List<Item> replayed = new ArrayList<>();

  OldRun(Old.ClosedRun closed) {
    this.segment = closed.segment();
    this.firstOffset = closed.firstOffset();
    this.closed = closed;
  }

  OldRun(int segment, long firstOffset) {
    this.segment = segment;
    this.firstOffset = firstOffset;
    this.closed = null;
  }

  void add(Item item) {
    replayed.add(item);
  }

  long endOffset() {
    return firstOffset + (closed == null ? replayed.size() : closed.count());
  }

  long firstMillis() {
    return closed == null ? replayed.getFirst().timeMillis : closed.firstMillis();
  }

  long lastMillis() {
    return closed == null ? replayed.getLast().timeMillis : closed.lastMillis();
  }

  /** Given the whole of the segment's index file, if the checkpoint lists one. */
  List<Item> items(byte[] index) {
    return closed == null
        ? replayed
        : IntStream.range(0, closed.count()).mapToObj(i -> item(index, i)).toList();
  }

  private Item item(byte[] index, int number) {
    int at = (int) closed.indexAt() + number / Run.BLOCK_ITEMS * BLOCK_BYTES + Run.itemAt(number);
    return new Item(
        BigEndian.int32(index, at + Run.AT),
        BigEndian.int32(index, at + Run.LENGTH),
        closed.firstMillis() + BigEndian.int32(index, at + Run.MILLIS));
  }
}
