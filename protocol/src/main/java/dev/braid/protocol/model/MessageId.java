package dev.braid.protocol.model;

/** Given before the first attempt, and the same in every delivery. */
public record MessageId(long producer, long counter) {
  @Override
  public String toString() {
    return Long.toHexString(producer) + "-" + counter;
  }
}
