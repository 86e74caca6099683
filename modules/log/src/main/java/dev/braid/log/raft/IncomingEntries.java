package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the entries of an append that a follower accepts. The leader's view of the follower's
 * free space is stale, and other leaders use the same disk, so the follower enforces its own
 * reserve. To Raft, dropping the rest is the same as having been sent fewer.
 */
final class IncomingEntries {
  private IncomingEntries() {}

  static List<Entry> of(
      ReplicaContext context, LogMessage.Append append, Tail tail, DiskSpace space) {
    List<Entry> entries = new ArrayList<>(append.frames().size());
    long bytes = 0;
    for (byte[] frame : append.frames()) {
      Entry entry = Entry.parse(context.log(), frame);
      if (entry.index() != append.previous().index() + entries.size() + 1) {
        throw new MalformedException("an append's entries are not in order");
      } else if (!tail.holds(entry.point())) {
        if (!hasRoom(append, entry, bytes, space)) {
          context.counters().hit("log.entries_refused");
          break;
        }
        bytes += entry.length();
      }
      entries.add(entry);
    }
    return entries;
  }

  /**
   * A small, uncommitted entry that the log needs is never refused: nothing could commit after it.
   */
  private static boolean hasRoom(
      LogMessage.Append append, Entry entry, long earlierBytes, DiskSpace space) {
    return (!space.isFull() && earlierBytes <= space.availableBytes())
        || (append.useReserve()
            && ((entry.index() > append.commitIndex() && entry.length() <= space.smallEntryBytes())
                || earlierBytes + entry.length() <= space.borrowableBytes()));
  }
}
