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
 * @param replaying whether a named producer goes on past a message that the cluster cannot prove to
 *     be stored, under a number that the name has passed. That send fails with an {@link
 *     UnprovedException}, and so does every later flush
 */
public record ProducerOptions(
    Duration deadline,
    long bufferBytes,
    Duration maxBlock,
    int directConnections,
    boolean replaying) {
  public static final ProducerOptions DEFAULT =
      new ProducerOptions(Duration.ofSeconds(60), 32 << 20, Duration.ofSeconds(60), 32, false);

  public ProducerOptions {
    if (deadline.isNegative() || deadline.isZero() || bufferBytes <= 0 || maxBlock.isNegative()) {
      throw new IllegalArgumentException("a producer needs a positive deadline and buffer");
    }
  }

  public ProducerOptions withDeadline(Duration value) {
    return new ProducerOptions(value, bufferBytes, maxBlock, directConnections, replaying);
  }

  public ProducerOptions withBufferBytes(long value) {
    return new ProducerOptions(deadline, value, maxBlock, directConnections, replaying);
  }

  public ProducerOptions withMaxBlock(Duration value) {
    return new ProducerOptions(deadline, bufferBytes, value, directConnections, replaying);
  }

  public ProducerOptions withDirectConnections(int value) {
    return new ProducerOptions(deadline, bufferBytes, maxBlock, value, replaying);
  }

  public ProducerOptions withReplaying(boolean value) {
    return new ProducerOptions(deadline, bufferBytes, maxBlock, directConnections, value);
  }
}
