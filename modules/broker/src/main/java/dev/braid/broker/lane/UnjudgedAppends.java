package dev.braid.broker.lane;

import dev.braid.log.store.Entry;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.Records;
import java.util.function.Consumer;

/** Reads an entry's appends without its log's state, which alone knows which of them were saved. */
public final class UnjudgedAppends implements Batch.Visitor {
  public static final long NO_OFFSET = -1;

  private final byte[] frame;
  private final long wanted;
  private final Consumer<Delivery> each;
  private long timeMillis;

  private UnjudgedAppends(byte[] frame, long wanted, Consumer<Delivery> each) {
    this.frame = frame;
    this.wanted = wanted;
    this.each = each;
  }

  /** Those that were sent to one lane. */
  public static void read(Entry entry, long lane, Consumer<Delivery> each) {
    if (entry.kind() == Entry.Kind.DATA) {
      Batch.read(entry.frame(), entry.format(), new UnjudgedAppends(entry.frame(), lane, each));
    }
  }

  @Override
  public void onClock(LogClock clock) {
    timeMillis = clock.timeMillis();
  }

  @Override
  public void onAppend(Batch.Sequenced append, int at, int length) {
    onRecord(append.lane, at, length);
  }

  @Override
  public void onNumbered(Batch.Numbered append, int at, int length) {
    onRecord(append.lane(), at, length);
  }

  @Override
  public void onCommand(Command command) {}

  private void onRecord(long lane, int at, int length) {
    if (lane == wanted) {
      each.accept(
          new Delivery(
              Records.id(frame, at, length),
              Records.message(frame, at, length),
              lane,
              NO_OFFSET,
              Era.timeOfDay(timeMillis),
              1,
              timeMillis));
    }
  }
}
