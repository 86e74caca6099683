package dev.braid.client.core.worker;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Request;
import java.util.Arrays;
import java.util.List;

/**
 * A message that has been read from its page, and has yet to be handled. It stays encoded: each
 * attempt decodes it on the handler's thread, outside the {@link Inbox}'s lock.
 */
final class Pending {
  /** About what the objects of a decoded message take, and those of each of its headers. */
  private static final int OBJECT_BYTES = 320;

  private static final int HEADER_OBJECT_BYTES = 112;

  final HeldSlice slice;

  /** Its encoded size, which credit goes by. */
  final int recordBytes;

  /** The heap that it takes. */
  final int bytes;

  private final Page.Item item;

  // Where its key and sub-key are in its record.
  private final int keyAt;
  private final int keyBytes;
  private final int subKeyAt;
  private final int subKeyBytes;

  /** See {@link Delivery#attempt}. */
  int attempt;

  /** Of its key's and sub-key's bytes, which its strings do not keep unless they are UTF-8. */
  final long position;

  /** Its neighbours by offset, among its slice's unfinished messages. */
  Pending earlier;

  Pending later;

  /** Its neighbours among the unfinished messages with its sub-key. */
  Pending predecessor;

  Pending successor;

  /** One more than its predecessor's. */
  long rank;

  /** The messages of the call that it is in, or null. */
  List<Pending> call;

  /** Whether it is counted in {@link HeldSlice#inSlowCalls}. */
  boolean defersDrain;

  /** The largest call that it may be in, once a call with it has failed; until then 0. */
  int batchLimit;

  /** When it may be tried again, once it has failed alone. */
  long retryAt;

  /** How many calls have failed on it alone under this grant. */
  int failures;

  /** How many of the last of those, in a row, said that it is poison. */
  int rejections;

  /** What its last call forwarded. */
  List<Output> outputs = List.of();

  /** Throws {@link MalformedException} if the record could not be decoded. */
  Pending(HeldSlice slice, Page.Item item) {
    byte[] record = item.record();
    ByteReader in = Records.atKey(record, 0, record.length);
    this.keyBytes = in.length();
    this.keyAt = in.skip(keyBytes);
    this.subKeyBytes = in.length();
    this.subKeyAt = in.skip(subKeyBytes);
    int headers = in.length();
    for (int fields = 2 * headers + 1; fields > 0; fields--) {
      in.skip(in.length());
    }
    this.slice = slice;
    this.item = item;
    this.attempt = 1 + slice.earlierAttemptsAt(item.offset());
    this.position = Records.position(record, 0, record.length);
    this.recordBytes = record.length;
    this.bytes = recordBytes + OBJECT_BYTES + HEADER_OBJECT_BYTES * headers;
  }

  long offset() {
    return item.offset();
  }

  Delivery decode() {
    return item.decode(attempt);
  }

  Request.Failed toFailed(String error) {
    Delivery delivery = decode();
    SubKey subKey = SubKey.of(delivery.message());
    var failure = new Failure(offset(), delivery.id(), subKey, attempt, rejections, error);
    return new Request.Failed(
        slice.grant, failure, Retries.failingKeyOf(slice), slice.pages.held());
  }

  /** By their bytes, since sub-keys may share a position. */
  boolean hasSubKeyOf(Pending other) {
    byte[] mine = item.record();
    byte[] theirs = other.item.record();
    return Arrays.equals(
            mine, keyAt, keyAt + keyBytes, theirs, other.keyAt, other.keyAt + other.keyBytes)
        && Arrays.equals(
            mine,
            subKeyAt,
            subKeyAt + subKeyBytes,
            theirs,
            other.subKeyAt,
            other.subKeyAt + other.subKeyBytes);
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
