package dev.braid.protocol.model;

/**
 * How long a group may keep retention from dropping what it has not read.
 *
 * @param maxLagMillis the age of an unread message past which the group no longer holds it
 * @param overtaken whether that has happened. Such a group holds nothing and is sent nothing, until
 *     an operator seeks it.
 */
public record RetentionHold(long maxLagMillis, boolean overtaken) {
  public static final RetentionHold UNLIMITED = new RetentionHold(Long.MAX_VALUE, false);

  public boolean isLimited() {
    return maxLagMillis != UNLIMITED.maxLagMillis;
  }
}
