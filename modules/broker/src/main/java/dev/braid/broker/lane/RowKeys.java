package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Identities;

/**
 * A producer's ID is public, so another secret with the same ID can be searched for. Its rows in
 * {@link Sequences} are therefore under a second hash of its secret, which no client is ever told.
 * See journal/bugs/forged-id.md.
 */
public final class RowKeys {
  public static final int FORMAT = 5;

  /** What a relay says until it hears of that format. */
  public static final long UNKNOWN = 0;

  /** The producer has shown no proof, so its rows are under its ID. */
  public static final long NONE = 1;

  private RowKeys() {}

  /** It is negative, which no ID is. */
  public static long of(String secret) {
    byte[] source = new ByteWriter().string("rows").string(secret).finish();
    return new ByteReader(Identities.sha256().digest(source)).int64() | Long.MIN_VALUE;
  }
}
