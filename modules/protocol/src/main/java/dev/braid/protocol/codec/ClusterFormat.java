package dev.braid.protocol.codec;

/**
 * The {@link Format} in which a node stores and sends. Only the controller decides to raise it, and
 * it never falls. So a peer's frame, an entry or a file in a later format proves that decision, and
 * raises it before the node acts on what it has read.
 */
public final class ClusterFormat {
  private int format = Format.FIRST_ROLLING;

  public int get() {
    return format;
  }

  public void raiseTo(int seen) {
    if (seen > Format.CURRENT) {
      throw new IllegalStateException(needsUpgrade(seen, Format.CURRENT));
    }
    format = Math.max(format, seen);
  }

  /** Why a node cannot take part. */
  public static String needsUpgrade(int format, int newest) {
    return "the cluster is in format %d, and this node's release ends at format %d: upgrade it"
        .formatted(format, newest);
  }
}
