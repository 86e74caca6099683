package dev.braid.protocol.model;

/**
 * Where a group's dead letters go, and when.
 *
 * <p>With a policy, a lane goes on past a message that always fails. That gain has not been
 * measured. A group has none by default, because a parked sub-key's messages go unhandled until
 * somebody replays them. Give it one if that topic is watched. See journal/poison.md.
 *
 * @param topic the ID of the dead-letter topic
 * @param attempts a message goes there once its handler has thrown {@link PoisonMessageException}
 *     this often; or {@link #MANUAL}
 */
public record DeadLetterPolicy(int topic, int attempts) {
  /** Only an operator dead-letters a message. */
  public static final int MANUAL = 0;
}
