package dev.braid.client;

import java.time.Duration;

/**
 * How a producer behaves.
 *
 * @param deadline how long a send is retried before it fails
 * @param bufferBytes the most that unanswered sends may hold, with failed ones that are in doubt
 * @param maxBlock how long {@link Producer#send} waits for room in that buffer
 * @param directConnections the most that it holds; in a cluster with more nodes, those relay to the
 *     rest
 */
public record ProducerOptions(
    Duration deadline, long bufferBytes, Duration maxBlock, int directConnections) {
  public static final ProducerOptions DEFAULT =
      new ProducerOptions(Duration.ofSeconds(60), 32 << 20, Duration.ofSeconds(60), 32);

  public ProducerOptions {
    if (deadline.isNegative() || deadline.isZero() || bufferBytes <= 0 || maxBlock.isNegative()) {
      throw new IllegalArgumentException("a producer needs a positive deadline and buffer");
    }
  }

  public ProducerOptions withDeadline(Duration value) {
    return new ProducerOptions(value, bufferBytes, maxBlock, directConnections);
  }

  public ProducerOptions withBufferBytes(long value) {
    return new ProducerOptions(deadline, value, maxBlock, directConnections);
  }

  public ProducerOptions withMaxBlock(Duration value) {
    return new ProducerOptions(deadline, bufferBytes, value, directConnections);
  }

  public ProducerOptions withDirectConnections(int value) {
    return new ProducerOptions(deadline, bufferBytes, maxBlock, value);
  }
}
