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
   * The only limit that a standby enforces. A mirror sets it while a group has been overtaken at
   * the source, and not yet there.
   */
  public static final long AT_ONCE_MILLIS = 1;

  public boolean isLimited() {
    return maxLagMillis != UNLIMITED.maxLagMillis;
  }
}
