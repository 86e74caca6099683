package dev.braid.log.store;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Ids;
import java.util.List;

/**
 * What a leader knows as it writes an entry: how far the log is committed, and how much of that
 * each voter has synced. Any two disks commit, so the first says nothing of any one disk.
 */
public record Commit(long index, List<Synced> voters) {
  public record Synced(int node, long index) {}

  private static final int SLOTS = 3;
  private static final Synced VACANT = new Synced(Ids.NO_NODE, 0);

  /** In a frame, each slot has a node, and how many entries that was behind the frame's own. */
  static final int SLOTS_BYTES = SLOTS * 2 * Integer.BYTES;

  /**
   * A fourth voter is left out. It is recorded in the next entry, once another has been removed.
   */
  void writeSlots(ByteWriter out, long entryIndex) {
    for (int slot = 0; slot < SLOTS; slot++) {
      Synced voter = slot < voters.size() ? voters.get(slot) : VACANT;
      out.int32(voter.node).int32((int) Math.min(entryIndex - voter.index, Integer.MAX_VALUE));
    }
  }

  /** How far a frame's slots say that a node had synced; 0 if they do not name it. */
  static long readSynced(ByteReader in, long entryIndex, int node) {
    for (int slot = 0; slot < SLOTS; slot++) {
      Synced voter = new Synced(in.int32(), entryIndex - in.int32());
      if (voter.node == node) {
        return voter.index;
      }
    }
    return 0;
  }
}
