package dev.braid.protocol.model;

import java.util.Optional;

/** A consumer group. A seek replaces it with one of the same name and a higher ID. */
public record GroupInfo(
    int id,
    int topic,
    String name,
    GroupSettings settings,
    Optional<DeadLetterPolicy> deadLetters,
    RetentionHold hold) {
  public GroupInfo(int id, int topic, String name, GroupSettings settings) {
    this(id, topic, name, settings, Optional.empty(), RetentionHold.UNLIMITED);
  }

  public GroupInfo withDeadLetters(DeadLetterPolicy policy) {
    return new GroupInfo(id, topic, name, settings, Optional.of(policy), hold);
  }

  public GroupInfo withHold(long maxLagMillis, boolean overtaken) {
    return new GroupInfo(
        id, topic, name, settings, deadLetters, new RetentionHold(maxLagMillis, overtaken));
  }

  /** The part of each parent that the group must finish before it reads this child. */
  public Range awaitedBy(LaneInfo child) {
    return settings.strict() ? Range.ALL : child.range();
  }

  public boolean isOvertaken() {
    return hold.overtaken();
  }

  /** What its workers are told, if it {@link #isOvertaken}. */
  public String overtakenMessage() {
    return "group "
        + name
        + " fell further behind than its limit, and retention has dropped messages that it had not"
        + " read: seek it to go on";
  }
}
