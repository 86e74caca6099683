package dev.braid.protocol.model;

import java.util.Optional;

/** A consumer group. A seek replaces it with one of the same name and a higher ID. */
public record GroupInfo(
    int id,
    int topic,
    String name,
    GroupSettings settings,
    Optional<DeadLetterPolicy> deadLetters) {
  public GroupInfo(int id, int topic, String name, GroupSettings settings) {
    this(id, topic, name, settings, Optional.empty());
  }

  public GroupInfo withDeadLetters(DeadLetterPolicy policy) {
    return new GroupInfo(id, topic, name, settings, Optional.of(policy));
  }
}
