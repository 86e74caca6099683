package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Clients;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.apache.pulsar.client.api.MessageIdAdv;
import org.apache.pulsar.client.api.v5.MessageId;
import org.apache.pulsar.client.impl.v5.MessageIdV5;

/**
 * Where a message is stored. An ID gives that out only by serializing itself, which would add to
 * the CPU counted against Pulsar's clients, so this reads its fields.
 */
record Place(long segment, long offset) {
  private static final int BATCH_BITS = 10;
  private static final int ENTRY_BITS = 30;
  static final int LARGEST_BATCH = 1 << BATCH_BITS;

  private static final VarHandle SEGMENT = field("segmentId", long.class);
  private static final VarHandle ENTRY =
      field("v4MessageId", org.apache.pulsar.client.api.MessageId.class);

  private static VarHandle field(String name, Class<?> type) {
    try {
      return MethodHandles.privateLookupIn(MessageIdV5.class, MethodHandles.lookup())
          .findVarHandle(MessageIdV5.class, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Pulsar's message IDs have changed", e);
    }
  }

  static Place of(MessageId id) {
    MessageIdAdv stored = (MessageIdAdv) ENTRY.get((MessageIdV5) id);
    long entry = (stored.getLedgerId() << ENTRY_BITS) + stored.getEntryId();
    return new Place(
        (long) SEGMENT.get((MessageIdV5) id),
        (entry << BATCH_BITS) + Math.max(0, stored.getBatchIndex()));
  }

  int fingerprint() {
    return Clients.fingerprint(segment, offset);
  }
}
