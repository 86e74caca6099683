package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.Optional;

/**
 * A consumer group. A seek replaces it with one of the same name and a higher ID.
 *
 * @param firstId the ID that it was created with. A seek keeps it, and a delete ends it
 * @param owner as a {@linkplain TopicInfo topic's}
 * @param passesStuck whether a sealed lane's children go on without its stuck sub-keys. It is off
 *     because parents first is a promise. Turn it on for a group whose sub-keys do not depend on
 *     each other, so that one failing message stops no other. See journal/passing.md
 */
public record GroupInfo(
    int id,
    int topic,
    String name,
    GroupSettings settings,
    Optional<DeadLetterPolicy> deadLetters,
    RetentionHold hold,
    @Since(3) int firstId,
    @Since(4) String owner,
    @Since(4) boolean passesStuck) {
  public GroupInfo {
    firstId = firstId == 0 ? id : firstId;
  }

  public GroupInfo(int id, int topic, String name, GroupSettings settings) {
    this(id, topic, name, settings, Optional.empty(), RetentionHold.UNLIMITED, id, "", false);
  }

  public GroupInfo withDeadLetters(DeadLetterPolicy policy) {
    return new GroupInfo(
        id, topic, name, settings, Optional.of(policy), hold, firstId, owner, passesStuck);
  }

  public GroupInfo withOwner(String principal) {
    return new GroupInfo(
        id, topic, name, settings, deadLetters, hold, firstId, principal, passesStuck);
  }

  public GroupInfo withPassesStuck(boolean value) {
    return new GroupInfo(id, topic, name, settings, deadLetters, hold, firstId, owner, value);
  }

  public GroupInfo withHold(long maxLagMillis, boolean overtaken) {
    return new GroupInfo(
        id,
        topic,
        name,
        settings,
        deadLetters,
        new RetentionHold(maxLagMillis, overtaken),
        firstId,
        owner,
        passesStuck);
  }

  /** A log that adopts the group only now would take "the end" for a later place than was meant. */
  public GroupInfo neverLate() {
    var early = new GroupSettings(GroupSettings.BEGINNING, settings.strict());
    return settings.startMillis() == GroupSettings.END
        ? new GroupInfo(id, topic, name, early, deadLetters, hold, firstId, owner, passesStuck)
        : this;
  }

  /** The part of each parent that the group must finish before it reads this child. */
  public Range awaitedBy(LaneInfo child) {
    return settings.strict() ? Range.ALL : child.range();
  }

  /** Whether it has the name and the settings of an archive's, a mirror's or partitions' group. */
  public boolean mayBeOfCopiers() {
    return name.equals(Partitioning.COPIERS)
        || (!settings.strict()
            && deadLetters.isEmpty()
            && name.matches("(archive|mirror)-[0-9a-f]{8}"));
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

  public boolean hasDeadLettersIn(int topicId) {
    return deadLetters.filter(it -> it.topic() == topicId).isPresent();
  }

  /**
   * In a standby, the ID of the source's group that it follows. That is kept as its start, which is
   * then a time before any message.
   */
  public long followed() {
    return settings.startMillis();
  }
}
