package dev.braid.protocol.model;

/**
 * How long a group may keep retention from dropping what it has not read.
 *
 * <p>A limit keeps a forgotten group from stopping its topic's writes. That gain has not been
 * measured. There is none by default, because a group that is overtaken never gets those messages.
 * Set one for a group that can do without them, and never for a ledger. See journal/age.md.
 *
 * @param maxLagMillis the age of an unread message past which the group no longer holds it
 * @param overtaken whether that has happened. Such a group holds nothing and is sent nothing, until
 *     it is sought.
 */
public record RetentionHold(long maxLagMillis, boolean overtaken) {
  public static final RetentionHold UNLIMITED = new RetentionHold(Long.MAX_VALUE, false);

  /**
   * In place of a limit, tells a standby that its source has overtaken the group with this ID. The
   * follower is then overtaken too, and keeps its limit.
   */
  public static long overtaking(long sourceGroup) {
    return -sourceGroup;
  }

  public boolean isLimited() {
    return maxLagMillis != UNLIMITED.maxLagMillis;
  }
}
