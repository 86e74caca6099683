package dev.braid.bench.pulsar;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.bench.history.Positions;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.pulsar.common.scalable.ScalableTopicHashing;

/**
 * A message's key and payload, which travel together as its value. Pulsar's own key only routes it.
 * That key is chosen to hash to the message's position, so a segment owns a range of positions, and
 * a hot key has the same lane-mates as in Braid and Kafka.
 */
record Envelope(String key, byte[] payload) {
  private static final int HASHES = 1 << 16;
  static final long POSITIONS_PER_HASH = Positions.END / HASHES;
  private static final String[] ROUTING_KEYS = findRoutingKeys();

  private static String[] findRoutingKeys() {
    String[] keys = new String[HASHES];
    for (int next = 0, found = 0; found < HASHES; next++) {
      String key = Integer.toString(next, Character.MAX_RADIX);
      int hash = ScalableTopicHashing.segmentHash(ScalableTopicHashing.murmur(key.getBytes(UTF_8)));
      if (keys[hash] == null) {
        keys[hash] = key;
        found++;
      }
    }
    return keys;
  }

  static String routingKey(long position) {
    return ROUTING_KEYS[(int) (position / POSITIONS_PER_HASH)];
  }

  static Envelope of(byte[] value) {
    int length = ByteBuffer.wrap(value).getShort();
    return new Envelope(
        new String(value, Short.BYTES, length, UTF_8),
        Arrays.copyOfRange(value, Short.BYTES + length, value.length));
  }

  byte[] value() {
    byte[] name = key.getBytes(UTF_8);
    return ByteBuffer.allocate(Short.BYTES + name.length + payload.length)
        .putShort((short) name.length)
        .put(name)
        .put(payload)
        .array();
  }
}
