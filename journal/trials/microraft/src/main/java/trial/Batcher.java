package trial;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/** Keeps up to two entries in flight for one log; arrivals gather into the next entry. */
final class Batcher {
  /** Due time (8 bytes), lane (1), payload (256). */
  static final int MESSAGE_BYTES = 8 + 1 + 256;

  private static final int MAX_MESSAGES = (1 << 20) / MESSAGE_BYTES, MAX_BACKLOG = 500_000;

  private record Message(byte[] chunk, int offset) {}

  private final ArrayDeque<Message> waiting = new ArrayDeque<>();
  private final Engine engine;
  private final int log;
  private final LongConsumer committed;
  private int inFlight;

  Batcher(Engine engine, int log, LongConsumer committed) {
    this.engine = engine;
    this.log = log;
    this.committed = committed;
  }

  /** Messages that are shed or fail show up as offered but not committed. */
  void add(byte[] chunk, int offset) {
    if (waiting.size() < MAX_BACKLOG) waiting.add(new Message(chunk, offset));
  }

  void pump() {
    while (inFlight < 2 && !waiting.isEmpty()) {
      ByteBuffer entry =
          ByteBuffer.allocate(Math.min(waiting.size(), MAX_MESSAGES) * MESSAGE_BYTES);
      while (entry.hasRemaining()) {
        Message message = waiting.poll();
        entry.put(message.chunk, message.offset, MESSAGE_BYTES);
      }
      inFlight++;
      engine.append(
          log,
          entry.array(),
          ok -> {
            for (int at = 0; ok && at < entry.capacity(); at += MESSAGE_BYTES)
              committed.accept(entry.getLong(at));
            inFlight--;
            pump();
          });
    }
  }
}
