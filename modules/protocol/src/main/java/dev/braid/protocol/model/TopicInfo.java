package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.List;
import java.util.Optional;

/**
 * A topic. Its ID is never reused, even if its name is.
 *
 * @param owner the principal that created it; empty if that administers the whole cluster, or was
 *     not recorded
 * @param closing whether its writes wait, while the controller decides on a delete that must drop
 *     nothing unread
 * @param partitioning empty unless it is another topic's partitioned copy
 * @param announcements one that has ended stays, with no effect, until the next is made or released
 */
public record TopicInfo(
    int id,
    String name,
    int startingLanes,
    TopicSettings settings,
    long createdMillis,
    @Since(4) String owner,
    @Since(5) boolean closing,
    @Since(Partitioning.FORMAT) Optional<Partitioning> partitioning,
    @Since(Announcement.FORMAT) List<Announcement> announcements) {
  public TopicInfo(
      int id,
      String name,
      int startingLanes,
      TopicSettings settings,
      long createdMillis,
      String owner,
      boolean closing) {
    this(
        id,
        name,
        startingLanes,
        settings,
        createdMillis,
        owner,
        closing,
        Optional.empty(),
        List.of());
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
        id,
        value,
        startingLanes,
        settings,
        createdMillis,
        owner,
        false,
        partitioning,
        announcements);
  }

  public TopicInfo withClosing(boolean value) {
    return new TopicInfo(
        id,
        name,
        startingLanes,
        settings,
        createdMillis,
        owner,
        value,
        partitioning,
        announcements);
  }

  public TopicInfo withSettings(TopicSettings value) {
    return new TopicInfo(
        id, name, startingLanes, value, createdMillis, owner, false, partitioning, announcements);
  }

  public TopicInfo withPartitioning(Partitioning value) {
    return new TopicInfo(
        id,
        name,
        startingLanes,
        settings,
        createdMillis,
        owner,
        closing,
        Optional.of(value),
        announcements);
  }

  public TopicInfo withAnnouncements(List<Announcement> value) {
    return new TopicInfo(
        id, name, startingLanes, settings, createdMillis, owner, false, partitioning, value);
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
