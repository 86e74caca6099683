package dev.braid.protocol.model;

import dev.braid.api.GroupSettings;
import java.util.Optional;

/**
 * A consumer group. A seek replaces it with one of the same name and a higher ID.
 *
 * @param owner the principal that created it, whose quotas it counts against
 */
public record GroupInfo(
    int id,
    int topic,
    String name,
    GroupSettings settings,
    Optional<DeadLetterPolicy> deadLetters,
    RetentionHold hold,
    String owner) {
  public GroupInfo(int id, int topic, String name, GroupSettings settings, String owner) {
    this(id, topic, name, settings, Optional.empty(), RetentionHold.UNLIMITED, owner);
  }

  public GroupInfo withDeadLetters(DeadLetterPolicy policy) {
    return new GroupInfo(id, topic, name, settings, Optional.of(policy), hold, owner);
  }

  public GroupInfo withHold(long maxLagMillis, boolean overtaken) {
    return new GroupInfo(
        id, topic, name, settings, deadLetters, new RetentionHold(maxLagMillis, overtaken), owner);
  }

  public boolean isOvertaken() {
    return hold.overtaken();
  }

  /** The error that the group's workers get if it {@link #isOvertaken}. */
  public String overtakenMessage() {
    return "group "
        + name
        + " fell further behind than its limit, and retention has dropped messages that it had not"
        + " read: seek it to go on";
  }
}
