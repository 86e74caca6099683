package dev.braid.protocol.model;

/**
 * Where a group's dead letters go, and when.
 *
 * @param topic the ID of the dead-letter topic
 * @param attempts a message goes there once it has failed this often while others succeeded; or
 *     {@link #MANUAL}
 */
public record DeadLetterPolicy(int topic, int attempts) {
  /** Only an operator dead-letters a message. */
  public static final int MANUAL = 0;
}
