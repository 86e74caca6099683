package dev.braid.archive.format;

import java.util.List;

/**
 * A copier's word that an object is saved. Receipts share one sub-key, and a copier reports
 * progress only once a manifest has the object. So every prefix of them has a prefix of each of the
 * topic's sub-keys.
 *
 * @param groups the IDs of the groups under which its messages were read
 */
public record Receipt(List<Integer> groups, DataObject object) {
  public static final Packed<Receipt> PACKED = new Packed<>(Receipt.class);

  /** From a copier that has found a rollback. No keeper passes it. */
  public static final Receipt ROLLED_BACK =
      new Receipt(List.of(), new DataObject("", 0, 0, 0, List.of()));
}
