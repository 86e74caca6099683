package dev.braid.client.core.worker;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Delivery;
import java.util.List;

/** A message that has been read from its page, and has yet to be handled. */
final class Pending {
  /** About what the objects of a decoded message take, and those of each of its headers. */
  private static final int OBJECT_BYTES = 320;

  private static final int HEADER_OBJECT_BYTES = 112;

  final HeldSlice slice;

  /** Its encoded size, which credit goes by. */
  final int recordBytes;

  /** The heap that it takes. */
  final int bytes;

  Delivery delivery;

  /** Of its key's and sub-key's bytes, which its strings do not keep unless they are UTF-8. */
  final long position;

  /** Its neighbours by offset, among its slice's unfinished messages. */
  Pending earlier;

  Pending later;

  /** Its neighbours among the unfinished messages with its sub-key. */
  Pending predecessor;

  Pending successor;

  /** The messages of the call that it is in, or null. */
  List<Pending> call;

  /** The largest call that it may be in, once a call with it has failed; until then 0. */
  int batchLimit;

  /** When it may be tried again, once it has failed alone. */
  long retryAt;

  /** How many calls have failed on it alone under this grant. */
  int failures;

  /** How many of the last of those, in a row, said that it is poison. */
  int rejections;

  Pending(HeldSlice slice, Delivery delivery, long position, int recordBytes) {
    this.slice = slice;
    this.delivery = delivery;
    this.position = position;
    this.recordBytes = recordBytes;
    this.bytes =
        recordBytes + OBJECT_BYTES + HEADER_OBJECT_BYTES * delivery.message().headers().size();
  }

  boolean isBlocked() {
    return predecessor != null;
  }

  void join(List<Pending> messages) {
    check(
        call == null && (predecessor == null || predecessor.call == messages),
        "a sub-key is in one call at a time");
    call = messages;
    messages.add(this);
  }
}
