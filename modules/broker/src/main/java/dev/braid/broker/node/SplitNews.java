package dev.braid.broker.node;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.Routing;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/**
 * Tells some of this node's producers that a hot key has been split, on whichever node. Each would
 * otherwise have to be refused by the parent's leader, ahead of the lane-mates' sends.
 */
final class SplitNews {
  /** About how many of a producer's nodes tell it. With more it hears sooner, but more often. */
  private static final int TELLERS = 6;

  /** A producer is connected to no more. */
  private static final int MOST_NODES = 32;

  /** By then the producers that have yet to send to the parent are no crowd. */
  private static final long FRESH_NANOS = 2 * Clock.SECOND;

  private static final int MOST_SPLITS = 4;

  private record Split(long number, int topic, long heardAt, List<Long> children, Reply news) {}

  private final NodeContext node;
  private final ArrayDeque<Split> splits = new ArrayDeque<>();
  private long latest;

  SplitNews(NodeContext node) {
    this.node = node;
  }

  /** The number of the last split. */
  long latest() {
    return latest;
  }

  void onApplied(Change change) {
    if (change instanceof Change.LanesSealed(Seal seal)
        && seal.kind() == Seal.Kind.SPLIT
        && seal.children().stream().anyMatch(it -> it.range().isWithinOneKey())
        && node.metadata().lineage().lists(seal.children().getFirst())) {
      int topic = seal.children().getFirst().topic();
      List<Long> children = seal.children().stream().map(LaneInfo::id).toList();
      splits.add(
          new Split(
              ++latest, topic, node.nanos(), children, newsOf(seal, seal.parents().getFirst())));
      if (splits.size() > MOST_SPLITS) {
        splits.remove();
      }
    }
  }

  /** For a send that this node will not relay, and that may have no need to go there at all. */
  Optional<Reply> ofSealed(int topic, long lane) {
    Lineage lineage = node.metadata().lineage();
    return lineage
        .sealOf(lane)
        .filter(it -> !it.children().isEmpty() && it.children().getFirst().topic() == topic)
        .filter(it -> it.children().stream().allMatch(lineage::lists))
        .map(it -> newsOf(it, lane));
  }

  private Reply newsOf(Seal seal, long lane) {
    Routing routing = node.metadata().routing();
    Routes children =
        routing.to(
            seal.children().stream()
                .map(it -> new Routes.ToLane(it.id(), it.epoch(), it.range()))
                .toList(),
            seal.children().stream()
                .map(LaneInfo::log)
                .distinct()
                .flatMap(log -> routing.toLog(log).stream())
                .toList());
    var parent = new Reply.Moved.Ended(lane, Reply.Moved.Ended.UNSETTLED, 0);
    return new Reply.Moved(List.of(parent), 0, children);
  }

  /** The news of the splits after that number, for a producer that has sent to that lane. */
  List<Reply> drawFor(int topic, long lane, long after) {
    int nodes = Math.clamp(node.metadata().nodes().size(), 1, MOST_NODES);
    return splits.stream()
        .filter(
            it -> it.number > after && it.topic == topic && node.nanos() - it.heardAt < FRESH_NANOS)
        .filter(it -> !it.children.contains(lane))
        .filter(_ -> node.host().random().nextInt(nodes) < TELLERS)
        .map(Split::news)
        .toList();
  }
}
