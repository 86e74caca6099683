package dev.braid.log.raft;

import io.microraft.impl.log.RaftLog;
import io.microraft.impl.util.ArrayRingbuffer;
import java.lang.reflect.Field;

/**
 * Guard: at a snapshot, MicroRaft keeps a tenth of an interval of entries, even if it was restored
 * with fewer. Its ring then claims entries that it never had, and a follower that needs one of them
 * stops the leader. No setting avoids that, so the ring's head is put back by hand.
 */
final class RingGuard {
  private final ArrayRingbuffer<?> ring;
  private final long restoredHead;

  RingGuard(RaftLog log) {
    try {
      Field field = RaftLog.class.getDeclaredField("log");
      field.setAccessible(true);
      ring = (ArrayRingbuffer<?>) field.get(log);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this is not the MicroRaft that the guards were written for", e);
    }
    restoredHead = ring.headSequence();
  }

  void afterSnapshot() {
    ring.setHeadSequence(Math.max(ring.headSequence(), restoredHead));
  }
}
