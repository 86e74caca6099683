package dev.braid.bench.load;

import dev.braid.bench.history.Send;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * What a generator knows of its unanswered sends. It is off the heap: a backlog of it would be
 * copied by every collection, and the pause would count against the broker.
 *
 * <p>One thread issues tickets, and any may redeem them. A ticket is {@code check:int32 book:int22
 * row:int10}, where the check tells it from the other tickets that have had its row.
 */
final class Tickets {
  private static final int ROWS = 1 << 10;

  // A row.
  private static final int ORDER = 0;
  private static final int SERIAL = 8;
  private static final int SCHEDULED = 16;
  private static final int SENT = 24;
  private static final int KEY = 32;
  private static final int DIGEST = 36;
  private static final int SIZE = 40;
  private static final int CHECK = 44;
  private static final int ROW_BYTES = 48;

  /** It is used again once all its rows have been redeemed. */
  private record Book(int number, ByteBuffer rows, AtomicInteger unredeemed) {}

  private final List<Book> books = new CopyOnWriteArrayList<>();
  private final Queue<Book> free = new ConcurrentLinkedQueue<>();
  private Book open;
  private int nextRow = ROWS;

  /** It is odd, and that of a row which has been redeemed is 0. */
  private int check = 1;

  long issue(Schedule.Event event, long serial, int digest, int size, long sent) {
    if (nextRow == ROWS) {
      openBook();
    }
    int at = nextRow * ROW_BYTES;
    open.rows
        .putLong(at + ORDER, event.order())
        .putLong(at + SERIAL, serial)
        .putLong(at + SCHEDULED, event.at())
        .putLong(at + SENT, sent)
        .putInt(at + KEY, event.key())
        .putInt(at + DIGEST, digest)
        .putInt(at + SIZE, size)
        .putInt(at + CHECK, check);
    return ((long) check << 32) + (long) open.number * ROWS + nextRow++;
  }

  private void openBook() {
    open = free.poll();
    if (open == null) {
      ByteBuffer rows = ByteBuffer.allocateDirect(ROWS * ROW_BYTES).order(ByteOrder.nativeOrder());
      open = new Book(books.size(), rows, new AtomicInteger());
      books.add(open);
    }
    open.unredeemed.set(ROWS);
    nextRow = 0;
    check += 2;
  }

  /** The size of its payload, until it is redeemed. */
  int sizeOf(long ticket) {
    return bookOf(ticket).rows.getInt(rowOf(ticket) + SIZE);
  }

  /** Null if it has been redeemed before. */
  Send redeem(long ticket, int producer, long settled, Send.Outcome outcome, int id) {
    Book book = bookOf(ticket);
    ByteBuffer rows = book.rows;
    int at = rowOf(ticket);
    if (rows.getInt(at + CHECK) != (int) (ticket >> 32)) {
      return null;
    }
    Send send =
        new Send(
            rows.getLong(at + ORDER),
            rows.getLong(at + SERIAL),
            rows.getInt(at + KEY),
            producer,
            rows.getLong(at + SCHEDULED),
            rows.getLong(at + SENT),
            settled,
            outcome,
            id,
            rows.getInt(at + DIGEST));
    rows.putInt(at + CHECK, 0);
    if (book.unredeemed.decrementAndGet() == 0) {
      free.add(book);
    }
    return send;
  }

  /** How many sends it has room for. */
  int capacity() {
    return books.size() * ROWS;
  }

  private Book bookOf(long ticket) {
    return books.get((int) ticket / ROWS);
  }

  private static int rowOf(long ticket) {
    return (int) ticket % ROWS * ROW_BYTES;
  }
}
