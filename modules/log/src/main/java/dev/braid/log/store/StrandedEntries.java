package dev.braid.log.store;

import dev.braid.protocol.port.Files;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds the whole entries of open segments, also those that damage has cut off from their log. */
final class StrandedEntries {
  /** Small, so that a bad sector hides little else. */
  private static final int SEARCH_BYTES = 4 << 10;

  private final Recovery recovery;
  private final Files files;

  /** Without it a message could pass for an entry, so nothing is searched for until it is known. */
  private long secret;

  StrandedEntries(Recovery recovery, Files files) {
    this.recovery = recovery;
    this.files = files;
    this.secret = recovery.checkpoint().map(Checkpoint::secret).orElse(Entry.NO_SECRET);
  }

  void scan(String file, Consumer<Entry> each) {
    long size = files.size(file);
    for (long at = 0; at < size; ) {
      Optional<Entry> entry = recovery.frameAt(files, file, size, at);
      if (entry.isPresent()) {
        secret = entry.get().secret();
        at += entry.get().length();
        each.accept(entry.get());
      } else {
        at = secret == Entry.NO_SECRET ? size : nextHeader(file, at + 1, size);
      }
    }
  }

  /** The size, if there is none. */
  private long nextHeader(String file, long from, long size) {
    for (long base = from + Entry.SECRET_AT; base < size; base += SEARCH_BYTES) {
      ByteBuffer window =
          ByteBuffer.allocate((int) Math.min(size - base, SEARCH_BYTES + Long.BYTES));
      boolean readable = files.read(file, base, window.array(), 0, window.limit());
      for (int at = 0; readable && at + Long.BYTES <= window.limit(); at++) {
        if (window.getLong(at) == secret) {
          return base + at - Entry.SECRET_AT;
        }
      }
    }
    return size;
  }
}
