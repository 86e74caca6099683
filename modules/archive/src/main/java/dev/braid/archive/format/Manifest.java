package dev.braid.archive.format;

import dev.braid.history.Offsets;
import dev.braid.history.StampedOffset;
import dev.braid.protocol.codec.Since;
import java.util.List;

/**
 * One step of an archive. Manifests are numbered from 0 with no gap. The objects of those up to any
 * one, in order, have a prefix of each sub-key, and each message once.
 *
 * @param timeMillis when the cluster saved its last receipt, which is just before it was written
 * @param objects those that are new since the last
 * @param archived how far all the objects so far reach
 * @param stamps the histories of those offsets
 */
public record Manifest(
    Start start,
    long number,
    long timeMillis,
    List<DataObject> objects,
    List<Offsets.Row> archived,
    TopicState topic,
    @Since(5) List<StampedOffset> stamps) {
  static final Packed<Manifest> PACKED = new Packed<>(Manifest.class);

  public Manifest(
      Start start,
      long number,
      long timeMillis,
      List<DataObject> objects,
      List<Offsets.Row> archived,
      TopicState topic) {
    this(start, number, timeMillis, objects, archived, topic, List.of());
  }

  /**
   * How the archive began. A seek gives a group another ID, and might leave a gap.
   *
   * @param droppedMillis the time up to which messages were already dropped, or never copied; or 0
   */
  public record Start(Identity identity, int copiersGroup, int keeperGroup, long droppedMillis) {}
}
