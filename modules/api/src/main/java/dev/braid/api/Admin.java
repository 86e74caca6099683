package dev.braid.api;

import java.time.Duration;
import java.util.Optional;

/** Manages topics and groups. Each method blocks, and throws {@link BraidException} if it fails. */
public interface Admin extends AutoCloseable {
  /** Creates a topic with this many starting lanes. */
  void createTopic(String topic, int lanes, TopicSettings settings);

  /** Replaces a topic's settings. */
  void alterTopic(String topic, TopicSettings settings);

  /** Deletes a topic, with its messages and groups. */
  void deleteTopic(String topic);

  /** Creates the group, unless it exists. */
  void ensureGroup(String topic, String group, GroupSettings settings);

  /** Makes a group read again, or skip, from a start as in {@link GroupSettings}. */
  void seekGroup(String topic, String group, long startMillis);

  /** Deletes a group and its progress. Its workers stop with an error. */
  void deleteGroup(String topic, String group);

  /**
   * Gives a group a dead-letter topic, for life. A topic that has to be created keeps its messages
   * for ever. Calling this again changes only the attempts.
   *
   * @param attempts how often a message must fail while others succeed, or 0 to leave that to an
   *     operator
   */
  void setDeadLetters(String topic, String group, String deadLetterTopic, int attempts);

  /**
   * Lets retention drop what a group has left unread for longer than {@code maxLag}. If it does,
   * the group's workers stop with an error until it is sought. Empty lifts the limit.
   */
  void limitGroup(String topic, String group, Optional<Duration> maxLag);

  @Override
  void close();
}
