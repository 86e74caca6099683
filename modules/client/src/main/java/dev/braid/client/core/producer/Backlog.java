package dev.braid.client.core.producer;

import java.nio.ByteBuffer;

/**
 * The sends of surging keys that wait for one lane, in order. They have no numbers yet, so other
 * keys can overtake them.
 *
 * <p>They are packed into slabs, since a collector that had to trace and copy them one by one would
 * stop every key. One that is large, or has a history, stays whole. See journal/quiet-producer.md.
 */
final class Backlog extends IntrusiveList.Element {
  private static final int SMALLEST_SLAB_BYTES = 2 << 10;
  private static final int LARGEST_SLAB_BYTES = 64 << 10;

  /** A buffer holds too few larger records to trouble a collector. */
  private static final int LARGEST_PACKED_BYTES = 8 << 10;

  /** A length, two times, and whether it is heat. */
  private static final int HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES + 1;

  /** A slab has a place for a send in each so many of its bytes. */
  private static final int LEAST_SEND_BYTES = 96;

  private static final class Slab {
    /** Its position is where the next send goes. */
    final ByteBuffer bytes;

    /** For each send: itself, or what its {@link Packer} keeps. */
    final Object[] kept;

    int added;
    int removed;
    int readAt;
    Slab next;

    Slab(int size) {
      bytes = ByteBuffer.allocate(size);
      kept = new Object[size / LEAST_SEND_BYTES];
    }
  }

  private final Backlogs backlogs;
  private final QueuedKeys keys = new QueuedKeys();

  // Null while it is empty.
  private Slab first;
  private Slab last;

  private long packedBytes;

  Backlog(Backlogs backlogs) {
    this.backlogs = backlogs;
  }

  int sends() {
    return keys.sends();
  }

  boolean hasKeyOf(Send send) {
    return keys.includeKeyOf(send);
  }

  void add(Send send) {
    Packer packer = backlogs.packer;
    boolean packs =
        packer != null
            && !send.hasLeft
            && send.record.length <= LARGEST_PACKED_BYTES
            && packer.mayPack(send);
    Slab slab = slabFor(packs ? HEADER_BYTES + send.record.length + Packer.STATE_BYTES : 0);
    Object kept = packs ? pack(send, slab.bytes) : send;
    keys.onAdded(send);
    // From here nothing allocates, so after an error either it or its owner has the send.
    if (first == null) {
      first = slab;
      backlogs.all.add(this);
    } else if (slab != last) {
      last.next = slab;
    }
    last = slab;
    slab.kept[slab.added++] = kept;
    if (packs) {
      packer.onPacked(send);
    }
  }

  /** A new one is in proportion to the backlog, so that little of it is wasted. */
  private Slab slabFor(int bytes) {
    if (last != null && last.added < last.kept.length && last.bytes.remaining() >= bytes) {
      return last;
    }
    long size = Math.min(packedBytes / 4, LARGEST_SLAB_BYTES);
    return new Slab((int) Math.max(size, Math.max(SMALLEST_SLAB_BYTES, bytes)));
  }

  private Object pack(Send send, ByteBuffer into) {
    into.putInt(send.record.length).put(send.record);
    into.putLong(send.madeAt).putLong(send.deadlineNanos).put((byte) (send.resent ? 1 : 0));
    packedBytes += send.record.length;
    return backlogs.packer.pack(send, into);
  }

  /** Returns its oldest send. It must have one. */
  Send remove() {
    Slab slab = first;
    Object kept = slab.kept[slab.removed];
    Send send = kept instanceof Send whole ? whole : unpack(slab, kept);
    slab.kept[slab.removed++] = null;
    keys.onRemoved();
    if (slab.removed == slab.added) {
      first = slab.next;
      slab.next = null; // Or a dead slab in the old generation would keep all the later ones.
    }
    if (first == null) {
      last = null;
      backlogs.all.remove(this);
    }
    return send;
  }

  private Send unpack(Slab slab, Object kept) {
    ByteBuffer from = slab.bytes;
    int end = from.position();
    byte[] record = new byte[from.position(slab.readAt).getInt()];
    long madeAt = from.get(record).getLong();
    long deadlineNanos = from.getLong();
    boolean resent = from.get() != 0;
    Send send = backlogs.packer.unpack(record, kept, from);
    send.madeAt = madeAt;
    send.deadlineNanos = deadlineNanos;
    send.resent = resent;
    send.isSurge = true;
    slab.readAt = from.position();
    from.position(end);
    packedBytes -= record.length;
    return send;
  }
}
