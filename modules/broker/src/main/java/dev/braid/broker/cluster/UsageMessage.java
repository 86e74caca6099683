package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Tag;
import java.util.List;

/**
 * How nodes add up what principals use of their quotas, once a second. The controller's node does
 * the sums, in memory: nothing is committed, and no write waits for them.
 */
public sealed interface UsageMessage {
  /** A principal's bytes in one log. */
  record Stored(int log, long bytes) {}

  /**
   * What one node has seen of a principal.
   *
   * @param offered bytes a second, refused ones included
   * @param stored in the logs that the node leads
   */
  record Use(String principal, long offered, List<Stored> stored) {}

  /**
   * What the cluster has seen of a principal.
   *
   * @param offeredHere the part of {@code offered} that the receiver reported
   */
  record Total(String principal, long offered, long offeredHere, long storedBytes) {}

  @Tag(1)
  record Report(List<Use> uses) implements UsageMessage {}

  @Tag(2)
  record Totals(List<Total> totals) implements UsageMessage {}
}
