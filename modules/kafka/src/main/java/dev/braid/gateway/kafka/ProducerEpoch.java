package dev.braid.gateway.kafka;

/**
 * An idempotent Kafka producer's ID and epoch, and how they map to a named producer.
 *
 * <p>A record's number is its epoch, then its sequence, then a checksum. So a log that has stored a
 * record of one epoch has passed every number of the epochs before it, which fences them. Only 8
 * bits of the epoch fit in the number, and the rest are part of the name.
 *
 * <p>Without the checksum, a reused sequence could give two records one ID, and a worker that
 * deduplicates by ID would drop the second.
 */
record ProducerEpoch(long id, short epoch) {
  private static final int EPOCH_BITS = 8;
  private static final int SEQUENCE_BITS = 30;
  private static final int CHECKSUM_BITS = Long.SIZE - 1 - EPOCH_BITS - SEQUENCE_BITS;

  /** A producer must take a new epoch before it reaches this sequence. */
  static final int MAX_SEQUENCE = 1 << SEQUENCE_BITS;

  String name() {
    return "kafka/" + id + "/" + (epoch >> EPOCH_BITS);
  }

  long number(int sequence, int checksum) {
    long number = lowBits(epoch, EPOCH_BITS) << SEQUENCE_BITS | sequence;
    return number << CHECKSUM_BITS | lowBits(checksum, CHECKSUM_BITS);
  }

  private static long lowBits(int value, int bits) {
    return value & ((1L << bits) - 1);
  }
}
