package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;

/**
 * A topic. Its ID is never reused, even if its name is.
 *
 * @param owner the principal that created it; empty if that administers the whole cluster, or was
 *     not recorded
 * @param closing whether its writes wait, while the controller decides on a delete that must drop
 *     nothing unread
 */
public record TopicInfo(
    int id,
    String name,
    int startingLanes,
    TopicSettings settings,
    long createdMillis,
    @Since(4) String owner,
    @Since(5) boolean closing) {
  public TopicInfo(
      int id, String name, int startingLanes, TopicSettings settings, long createdMillis) {
    this(id, name, startingLanes, settings, createdMillis, "", false);
  }

  /** Ends a topic's name until its restore is whole. */
  public static final String RESTORING = ".restoring";

  public boolean isBeingRestored() {
    return name.endsWith(RESTORING);
  }

  public TopicInfo withName(String value) {
    return new TopicInfo(id, value, startingLanes, settings, createdMillis, owner, false);
  }

  public TopicInfo withClosing(boolean value) {
    return new TopicInfo(id, name, startingLanes, settings, createdMillis, owner, value);
  }

  public TopicRole role() {
    return TopicRole.of(name);
  }

  /** The name that it has where it takes writes. */
  public String ownName() {
    return TopicRole.ownName(name);
  }
}
