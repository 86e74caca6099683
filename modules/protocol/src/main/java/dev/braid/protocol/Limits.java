package dev.braid.protocol;

import dev.braid.protocol.codec.Format;

/** The limits that both ends of a connection must agree on. */
public final class Limits {
  /** The newest that this release speaks. */
  public static final int PROTOCOL_VERSION = Format.CURRENT + Format.VERSION_OFFSET;

  /** A message's key, sub-key, headers and value together. */
  public static final int MESSAGE_BYTES = 1 << 20;

  /** A message of the largest size, with the lengths, ID and checksum that a record adds. */
  public static final int RECORD_BYTES = MESSAGE_BYTES + 2048;

  public static final int KEY_BYTES = 1024;
  public static final int HEADERS = 128;

  /** Of a named producer's name. */
  public static final int NAME_CHARACTERS = 255;

  /** Any string in a request. A key fits even if each of its bytes decodes to U+FFFD. */
  public static final int STRING_BYTES = 3 * KEY_BYTES;

  /** Any list in a request. An operation may allow fewer, and then says so in its answer. */
  public static final int LIST_ITEMS = 4096;

  /** The largest frame that a client may send. */
  public static final int REQUEST_BYTES = RECORD_BYTES + 1024;

  /** The most that a node's frame may carry, besides its headers. */
  public static final int PAYLOAD_BYTES = 32 << 20;

  /** The largest frame that a node may send. */
  public static final int FRAME_BYTES = PAYLOAD_BYTES + 1024;

  /** The most parts into which one split may cut a key. */
  public static final int SPLIT_WAYS = 32;

  /** The most lanes that one merge may join. More than this merge in stages. */
  public static final int MERGE_LANES = 256;

  /** A worker reports at once when this much of a slice's pages has arrived since it last did. */
  public static final int UNREPORTED_PAGE_BYTES = 16 << 10;

  /** How long a worker may go on handling a slice after asking for its lease. */
  public static final long LEASE_NANOS = 2_000_000_000L;

  /** How long a node waits for a lease to run out: their clocks may differ in rate. */
  public static final long LEASE_WAIT_NANOS = LEASE_NANOS + LEASE_NANOS / 10;

  private Limits() {}
}
