package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.Optional;

/**
 * A topic. Its ID is never reused, even if its name is.
 *
 * @param owner the principal that created it; empty if that administers the whole cluster, or was
 *     not recorded
 * @param closing whether its writes wait, while the controller decides on a delete that must drop
 *     nothing unread
 * @param partitioning empty unless it is another topic's partitioned copy
 */
public record TopicInfo(
    int id,
    String name,
    int startingLanes,
    TopicSettings settings,
    long createdMillis,
    @Since(4) String owner,
    @Since(5) boolean closing,
    @Since(Partitioning.FORMAT) Optional<Partitioning> partitioning) {
  public TopicInfo(
      int id,
      String name,
      int startingLanes,
      TopicSettings settings,
      long createdMillis,
      String owner,
      boolean closing) {
    this(id, name, startingLanes, settings, createdMillis, owner, closing, Optional.empty());
  }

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
    return new TopicInfo(
        id, value, startingLanes, settings, createdMillis, owner, false, partitioning);
  }

  public TopicInfo withClosing(boolean value) {
    return new TopicInfo(
        id, name, startingLanes, settings, createdMillis, owner, value, partitioning);
  }

  public TopicInfo withSettings(TopicSettings value) {
    return new TopicInfo(id, name, startingLanes, value, createdMillis, owner, false, partitioning);
  }

  public TopicInfo withPartitioning(Partitioning value) {
    return new TopicInfo(
        id, name, startingLanes, settings, createdMillis, owner, closing, Optional.of(value));
  }

  /** Whether it is the partitioned copy of the topic with this ID. */
  public boolean partitions(int source) {
    return partitioning.filter(it -> it.source() == source).isPresent();
  }

  public TopicRole role() {
    return partitioning.isPresent() ? TopicRole.PARTITIONED : TopicRole.of(name);
  }

  /** The name that it has where it takes writes. */
  public String ownName() {
    return TopicRole.ownName(name);
  }
}
