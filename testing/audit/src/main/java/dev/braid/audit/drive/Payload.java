package dev.braid.audit.drive;

import dev.braid.audit.history.Event.Copy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/** Values that follow from a serial and the keys, so that a reader can tell any change. */
final class Payload {
  private static final int BYTES = 200;

  private Payload() {}

  static Message message(long serial, String key, String subKey) {
    byte[] value = new byte[BYTES];
    new SplittableRandom(Objects.hash(serial, key, subKey)).nextBytes(value);
    ByteBuffer.wrap(value).putLong(serial);
    return Message.of(key, subKey, value);
  }

  static Copy copyOf(Delivery delivery) {
    Message got = delivery.message();
    long serial = got.value().length == BYTES ? ByteBuffer.wrap(got.value()).getLong() : -1;
    boolean intact = Arrays.equals(got.value(), message(serial, got.key(), got.subKey()).value());
    return new Copy(intact ? serial : -1, delivery.id(), delivery.lane(), delivery.offset());
  }
}
