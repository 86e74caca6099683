package dev.braid.archive.format;

import dev.braid.history.Offsets;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.Optional;

/**
 * What a restore needs besides messages. Every offset in it may be too low, and none is too high.
 *
 * @param version that of the cluster's metadata
 * @param listed the lanes that the metadata has, and retired ones whose heirs have yet to be seen
 * @param unlisted the archived lanes that it lacks: nearly always because they are retired
 * @param expired how far retention has come
 */
public record TopicState(
    long version,
    int startingLanes,
    TopicSettings settings,
    List<Long> listed,
    List<Unlisted> unlisted,
    List<Offsets.Row> expired,
    List<Group> groups) {
  public record Unlisted(long lane, long sinceManifest) {}

  /**
   * One group.
   *
   * @param parked the positions of its parked sub-keys, which it has not handled whatever the
   *     offsets say
   */
  public record Group(
      int id,
      String name,
      boolean strict,
      boolean passesStuck,
      RetentionHold hold,
      Optional<DeadLetters> deadLetters,
      List<Offsets.Row> handled,
      List<Long> parked) {}

  /** The topic is empty if no copier was allowed to see it. */
  public record DeadLetters(String topic, int attempts) {}
}
