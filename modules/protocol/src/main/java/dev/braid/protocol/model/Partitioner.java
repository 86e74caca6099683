package dev.braid.protocol.model;

import dev.braid.protocol.codec.BigEndian;
import dev.braid.protocol.codec.ByteReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Gives each sub-key one of a fixed number of partitions: the one that Kafka's Java producer gives
 * to {@link #keyOf}. It never changes.
 */
public enum Partitioner {
  /** By key and sub-key, so a hot key spreads over every partition. */
  SUB_KEY,
  /** By the key alone, for readers that keep state for each key. A hot key fills one partition. */
  KEY;

  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  /** The key; or {@code KEY/SUB-KEY} with the key escaped, so that no two sub-keys share one. */
  public byte[] keyOf(Message message) {
    byte[] key = message.key().getBytes(StandardCharsets.UTF_8);
    byte[] subKey = message.subKey().getBytes(StandardCharsets.UTF_8);
    return keyOf(key, 0, key.length, subKey, 0, subKey.length);
  }

  private byte[] keyOf(
      byte[] key, int keyAt, int keyLength, byte[] subKey, int subKeyAt, int subKeyLength) {
    if (this == KEY) {
      return Arrays.copyOfRange(key, keyAt, keyAt + keyLength);
    }
    int escaped = 0;
    for (int i = keyAt; i < keyAt + keyLength; i++) {
      escaped += isEscaped(key[i]) ? 1 : 0;
    }
    byte[] both = new byte[keyLength + 2 * escaped + (subKeyLength == 0 ? 0 : 1 + subKeyLength)];
    int at = escaped == 0 ? keyLength : escape(key, keyAt, keyLength, both);
    if (escaped == 0) {
      System.arraycopy(key, keyAt, both, 0, keyLength);
    }
    if (subKeyLength > 0) {
      both[at] = '/';
      System.arraycopy(subKey, subKeyAt, both, at + 1, subKeyLength);
    }
    return both;
  }

  /** Returns how many bytes it wrote. */
  private static int escape(byte[] key, int keyAt, int keyLength, byte[] out) {
    int at = 0;
    for (int i = keyAt; i < keyAt + keyLength; i++) {
      if (isEscaped(key[i])) {
        out[at++] = '%';
        out[at++] = '2';
        out[at++] = (byte) (key[i] == '%' ? '5' : 'F');
      } else {
        out[at++] = key[i];
      }
    }
    return at;
  }

  private static boolean isEscaped(byte it) {
    return it == '%' || it == '/';
  }

  /** Of the record at this place. */
  public int partitionOf(byte[] bytes, int from, int length, int partitions) {
    ByteReader in = Records.atKey(bytes, from, length);
    int keyLength = in.length();
    int keyAt = in.skip(keyLength);
    int subKeyLength = in.length();
    int subKeyAt = in.skip(subKeyLength);
    return partitionOf(keyOf(bytes, keyAt, keyLength, bytes, subKeyAt, subKeyLength), partitions);
  }

  /** Of what {@link #keyOf} returns: its 32-bit MurmurHash2, less the top bit, in a modulus. */
  public static int partitionOf(byte[] key, int partitions) {
    int hash = SEED ^ key.length;
    int whole = key.length & ~3;
    for (int at = 0; at < whole; at += 4) {
      int word = Integer.reverseBytes(BigEndian.int32(key, at)) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    if (whole < key.length) {
      hash = (hash ^ littleEndian(key, whole, key.length)) * MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return ((hash ^ (hash >>> 15)) & Integer.MAX_VALUE) % partitions;
  }

  private static int littleEndian(byte[] bytes, int from, int to) {
    int word = 0;
    for (int at = to - 1; at >= from; at--) {
      word = (word << 8) | (bytes[at] & 0xFF);
    }
    return word;
  }
}
