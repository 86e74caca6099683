package dev.braid.gateway.kafka;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Message;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Decodes one batch, within a limit on memory and work. It is checked whole before any of it is
 * sent, and alike on every node, so no attempt at a rejected batch stores anything.
 *
 * <p>The library's reader is not used, because it allocates for as many headers as a record
 * declares.
 */
final class BatchDecoder {
  static final int MAX_COST_BYTES = 16 << 20;

  /** Estimates of the heap that each takes on its way, besides its own bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  /** A repeated name grows by a suffix. */
  private static final int HEADER_OVERHEAD_BYTES = 16;

  private final Decompressor decompressor;
  private long costBytes;

  BatchDecoder(Decompressor decompressor) {
    this.decompressor = decompressor;
  }

  /** The heap that the batch takes. If it was rejected, the most that it can have taken. */
  long costBytes() {
    return costBytes;
  }

  /** Each message is packed at once, since a map of headers takes many times their bytes. */
  <T> List<T> decode(KafkaBatch batch, String subKeyHeader, Function<Message, T> pack)
      throws Rejection {
    if (batch.packed() == null) {
      throw Rejection.tooLarge(
          "a request may have %d bytes, and a record %d"
              .formatted(RequestReader.MAX_BYTES, Limits.MESSAGE_BYTES));
    } else if (batch.count() < 1) {
      throw Rejection.invalid("a batch needs at least one record");
    }
    try {
      ByteBuffer in = unpack(batch);
      // A random one would send the retry of a record with no key to another lane.
      long spread =
          batch.producer() == null
              ? batch.checksum() << Integer.SIZE
              : batch.producer().id() + batch.sequence();
      spend((long) batch.count() * RECORD_OVERHEAD_BYTES);
      List<T> messages = new ArrayList<>(batch.count());
      for (int i = 0; i < batch.count(); i++) {
        messages.add(pack.apply(readRecord(in, subKeyHeader, spread + i)));
      }
      if (in.hasRemaining()) {
        throw Rejection.invalid("the batch has more than its " + batch.count() + " records");
      }
      return messages;
    } catch (IOException | RuntimeException e) {
      throw Rejection.malformed(e);
    }
  }

  /** The worst case is spent first, so that a failure half way is paid for too. */
  private ByteBuffer unpack(KafkaBatch batch) throws IOException, Rejection {
    costBytes = batch.codec() == CompressionType.NONE ? 0 : Decompressor.MAX_BYTES;
    ByteBuffer unpacked = decompressor.decompress(batch.codec(), batch.packed());
    costBytes = unpacked.remaining();
    return unpacked;
  }

  private Message readRecord(ByteBuffer in, String subKeyHeader, long spread) throws Rejection {
    int length = ByteUtils.readVarint(in);
    int start = in.position();
    in.get(); // Attributes.
    ByteUtils.readVarlong(in); // Timestamp.
    ByteUtils.readVarint(in); // Offset.
    MessageBuilder message = new MessageBuilder(readBytes(in), readBytes(in), subKeyHeader);
    int headers = ByteUtils.readVarint(in);
    if (headers < 0) {
      throw Rejection.invalid("a record declares " + headers + " headers");
    }
    spend((long) headers * HEADER_OVERHEAD_BYTES);
    for (int i = 0; i < headers; i++) {
      byte[] name = readBytes(in);
      if (name == null) {
        throw Rejection.invalid("a header needs a name");
      }
      message.addHeader(name, readBytes(in));
    }
    if (in.position() - start != length) {
      throw Rejection.invalid("a record is not as long as it declares");
    }
    return message.build(spread);
  }

  /** Null if it is absent. */
  private static byte[] readBytes(ByteBuffer in) {
    int length = ByteUtils.readVarint(in);
    if (length < 0) {
      return null;
    } else if (length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private void spend(long bytes) throws Rejection {
    if (costBytes + bytes > MAX_COST_BYTES) {
      throw Rejection.tooLarge("the batch has too many records or headers: lower batch.size");
    }
    costBytes += bytes;
  }
}
