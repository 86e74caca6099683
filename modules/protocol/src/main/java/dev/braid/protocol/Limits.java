package dev.braid.protocol;

/** The limits that both ends of a connection must agree on. */
public final class Limits {
  /** The newest version of the client, peer and disk formats that this release knows. */
  public static final int PROTOCOL_VERSION = 1;

  /** The oldest version that this release still reads and writes. */
  public static final int OLDEST_VERSION = 1;

  /** The limit on a message's key, sub-key, headers and value together. */
  public static final int MESSAGE_BYTES = 1 << 20;

  /** A message of the largest size, with the lengths, ID and checksum that a record adds. */
  public static final int RECORD_BYTES = MESSAGE_BYTES + 2048;

  public static final int KEY_BYTES = 1024;
  public static final int HEADERS = 128;

  /** The limit on any string in a request. A key fits even if each byte decodes to U+FFFD. */
  public static final int STRING_BYTES = 3 * KEY_BYTES;

  /**
   * The limit on any list in a request. An operation may have a lower one, which its error states.
   */
  public static final int LIST_ITEMS = 4096;

  /** The largest frame that a client may send. */
  public static final int REQUEST_BYTES = RECORD_BYTES + 1024;

  /** The largest frame that a node may send. */
  public static final int FRAME_BYTES = 32 << 20;

  /** The most lanes that one merge may join. Larger merges happen in stages. */
  public static final int MERGE_LANES = 256;

  /**
   * A worker reports at once when this many bytes of a slice have arrived since its last report.
   */
  public static final int UNREPORTED_PAGE_BYTES = 16 << 10;

  /** A worker reports any progress within this time. */
  public static final long PROGRESS_NANOS = 50_000_000L;

  /** How long a worker may go on handling a slice after asking for its lease. */
  public static final long LEASE_NANOS = 2_000_000_000L;

  /** For how long a client reports a delay that it has measured. */
  public static final long DELAY_REPORT_NANOS = 250_000_000L;

  /** How long a node waits for a lease to expire, allowing for clock drift. */
  public static final long LEASE_WAIT_NANOS = LEASE_NANOS + LEASE_NANOS / 10;

  /** How long a relay may hold the reply to an append that lingered. */
  public static final long REPLY_HOLD_NANOS = 10_000_000L;

  private Limits() {}
}
