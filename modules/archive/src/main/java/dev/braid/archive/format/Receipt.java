package dev.braid.archive.format;

import dev.braid.history.StampedOffset;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.SlicePages;
import java.util.List;

/**
 * A copier's word that an object is saved. Receipts share one sub-key, and a copier reports
 * progress only once a manifest has the object. So every prefix of them has a prefix of each of the
 * topic's sub-keys.
 *
 * @param groups the IDs of the groups under which its messages were read
 * @param stamps where its spans end
 */
public record Receipt(
    List<Integer> groups, DataObject object, @Since(5) List<StampedOffset> stamps) {
  public static final Packed<Receipt> PACKED = new Packed<>(Receipt.class);

  /** From a copier that has found a rollback. No keeper passes it. */
  public static final Receipt ROLLED_BACK =
      new Receipt(List.of(), new DataObject("", 0, 0, 0, List.of(), List.of()), List.of());

  /** Saves a batch as a new object. */
  public static Receipt write(Archive archive, List<SlicePages> batch, long newestManifest) {
    return new Receipt(
        batch.stream().map(SlicePages::group).distinct().toList(),
        DataObject.write(archive, batch, newestManifest),
        batch.stream()
            .map(it -> StampedOffset.of(it.lane(), it.to(), it.history()))
            .filter(StampedOffset::isKnown)
            .toList());
  }
}
