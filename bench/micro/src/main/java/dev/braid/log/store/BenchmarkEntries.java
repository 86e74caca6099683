package dev.braid.log.store;

import dev.braid.log.EntryId;
import java.util.List;

/** Makes entries with no disk. It is in this package to reach the log's own encoder. */
public final class BenchmarkEntries {
  private BenchmarkEntries() {}

  public static byte[] frameOf(int log, byte[] body) {
    return Entry.create(
            log, new EntryId(1, 1), new Commit(0, List.of()), 1, Entry.Kind.DATA, false, body)
        .frame;
  }
}
