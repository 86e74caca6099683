package dev.braid.protocol.model;

/** A topic. Its ID is never reused, even if its name is. */
public record TopicInfo(
    int id, String name, int startingLanes, TopicSettings settings, long createdMillis) {

  /** Ends a topic's name until its restore is whole. */
  public static final String RESTORING = ".restoring";

  public boolean isBeingRestored() {
    return name.endsWith(RESTORING);
  }

  public TopicInfo withName(String value) {
    return new TopicInfo(id, value, startingLanes, settings, createdMillis);
  }
}
