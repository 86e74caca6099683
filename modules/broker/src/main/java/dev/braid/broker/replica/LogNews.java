package dev.braid.broker.replica;

import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.PeerMessage;
import java.util.List;

/**
 * What some logs have for the controller, in their node's next heartbeat.
 *
 * @param changes what they know that the metadata does not
 * @param stalled those whose replicas here are getting nowhere, and had better be placed elsewhere
 * @param sizes of those that are led here
 */
public record LogNews(
    List<Change> changes,
    List<Integer> stalled,
    List<Integer> led,
    List<PeerMessage.Load> loads,
    List<Adopted> adopted,
    List<NodeUse.OfLog> sizes,
    long deduplicationBytes) {
  static LogNews join(List<LogNews> all) {
    return new LogNews(
        LogLoops.join(all, LogNews::changes),
        LogLoops.join(all, LogNews::stalled),
        LogLoops.join(all, LogNews::led),
        LogLoops.join(all, LogNews::loads),
        LogLoops.join(all, LogNews::adopted),
        LogLoops.join(all, LogNews::sizes),
        all.stream().mapToLong(LogNews::deduplicationBytes).sum());
  }
}
