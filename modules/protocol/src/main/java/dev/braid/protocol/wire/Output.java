package dev.braid.protocol.wire;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.Optional;

/**
 * A message that a handler has forwarded. Its record has no ID until its input's log has numbered
 * it.
 *
 * @param offset that of the input, as its slice numbers them
 */
public record Output(long offset, int topic, byte[] record) {
  public static final int FORMAT = 6;

  /** One input's outputs are committed together, so they must fit one request. */
  public static final int MOST_PER_INPUT = 1024;

  public static final int BYTES_PER_INPUT = Limits.RECORD_BYTES;

  /** What a request adds to each record. It is also more than an ID does. */
  private static final int OVERHEAD_BYTES = 20;

  /** Throws {@link IllegalArgumentException} if the message is over a limit. */
  public static Output of(long offset, int topic, Message message) {
    return new Output(offset, topic, Records.encode(new MessageId(0, 0), message));
  }

  /** The record as it is stored. */
  public static byte[] numbered(byte[] record, long producer, long number) {
    ByteReader in = Records.atKey(record, 0, record.length);
    return Checksum.stamp(
        Records.start(producer, number, Records.NO_SALT)
            .raw(record, in.at(), in.remaining())
            .finish());
  }

  /** Why a topic can take none, if so. */
  public static Optional<Problem> problemWith(TopicInfo topic) {
    return switch (topic.role()) {
      case PRIMARY, STANDBY -> Optional.empty(); // A log may be late to hear of a promotion.
      case PARTITIONED ->
          Optional.of(new Problem(Problem.Code.INVALID, Partitioning.TAKES_NO_SENDS));
      case FENCED ->
          Optional.of(
              new Problem(
                  Problem.Code.UNKNOWN_TOPIC, "the topic of an output is fenced at this site"));
    };
  }

  /** What it counts for in a request. */
  public int bytes() {
    return record.length + OVERHEAD_BYTES;
  }

  /** Throws {@link MalformedException} unless all are sound, in order, and below an offset. */
  public static void validate(List<Output> outputs, long to) {
    long least = 0;
    for (Output output : outputs) {
      Records.validate(output.record);
      if (output.offset < least || output.offset >= to || output.bytes() > BYTES_PER_INPUT) {
        throw new MalformedException("an output's offset or size is out of range");
      }
      least = output.offset;
    }
  }
}
