package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.braid.client.Braid;
import dev.braid.client.Handler;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Books each payment event once. After a crash Braid delivers some again, with the same IDs, so the
 * ledger saves each ID in the same write as its entry, and drops those that it has.
 *
 * <p>The book here is one worker's file. Many workers must share a database, since a redelivery may
 * go to any of them: see {@link PostgresLedger}.
 */
public final class Ledger implements Handler {
  private final FileChannel book;
  private final Set<String> booked = new HashSet<>();
  private long end;

  private Ledger(FileChannel book) throws IOException {
    this.book = book;
    book.lock(); // Waits for a ledger that is being replaced. Two would erase each other's entries.
    // Through the same channel, since closing any other would end the lock.
    byte[] entries = Channels.newInputStream(book).readAllBytes();
    int whole = entries.length;
    while (whole > 0 && entries[whole - 1] != '\n') {
      whole--; // A crash tore the last entry, which will therefore be delivered again.
    }
    new String(entries, 0, whole, UTF_8).lines().forEach(line -> booked.add(line.split(" ", 2)[0]));
    book.truncate(whole).force(true);
    end = whole;
  }

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2) {
      System.err.println("usage: Ledger SEEDS FILE");
      System.exit(2);
    }
    Path file = Path.of(arguments[1]);
    try (FileChannel book = FileChannel.open(file, CREATE, READ, WRITE, DSYNC);
        Braid braid = Cluster.connect(arguments[0]);
        Worker worker = braid.worker("payments", "ledger", new Ledger(book))) {
      worker.ready().join();
      worker.stopped().join();
    }
  }

  /** Returning says that the message is done with. If this throws, it is offered again. */
  @Override
  public void handle(Delivery delivery) throws IOException {
    String id = delivery.id().toString();
    if (booked.contains(id)) {
      return;
    }
    Message event = delivery.message();
    String step = new String(event.value(), UTF_8);
    ByteBuffer entry = UTF_8.encode(String.join(" ", id, event.key(), event.subKey(), step) + "\n");
    book.truncate(end); // An attempt that threw may have left part of an entry.
    while (entry.hasRemaining()) {
      book.write(entry, end + entry.position());
    }
    end += entry.limit();
    booked.add(id);
  }
}
