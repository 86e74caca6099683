package dev.braid.broker.recovery;

import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.wire.Reply;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps old disks from making a second cluster, once a {@link FormerVoterWatch} has shown that the
 * controller has left every node on which this one knows it. The node takes no part in any log
 * until its metadata has caught up. If it has already begun another history, it stops.
 */
public final class RetirementCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RetirementCheck.class);

  /** Time for two of the controller's dials. */
  private static final long WAIT_NANOS = 5 * FormerVoterWatch.REDIAL_NANOS / 2;

  private final NodeContext node;
  private final FinalCopy finalCopy;
  private long waitUntil = Long.MIN_VALUE;
  private boolean awaitsAPeer;

  /** The later metadata beside this node's; or null. */
  private Fork fork;

  public RetirementCheck(NodeContext node, FinalCopy finalCopy) {
    this.finalCopy = finalCopy;
    this.node = node;
  }

  /** Lets a client make this check too, for old disks that the controller cannot reach. */
  public static Reply.Voters votersIn(ClusterMetadata metadata) {
    LongSummaryStatistics all =
        metadata.log(Ids.CONTROLLER_LOG).stream()
            .flatMap(it -> it.voters().stream())
            .mapToLong(ReplicaId::generation)
            .summaryStatistics();
    long newest = Math.max(0, all.getMax());
    return new Reply.Voters(metadata.clusterId(), Math.min(all.getMin(), newest), newest);
  }

  public void onRestarted() {
    waitUntil = node.nanos() + WAIT_NANOS;
    awaitsAPeer = node.metadata().founding().replicas() > 1;
  }

  /** Of a message from another replica. The first shows that this process can be reached by now. */
  public boolean admits() {
    if (awaitsAPeer) {
      awaitsAPeer = false;
      waitUntil = node.nanos() + WAIT_NANOS;
    }
    return fork == null;
  }

  /** From when the node may confirm a map, and take commands and appends. */
  long passesAt() {
    return fork == null ? waitUntil : Long.MAX_VALUE;
  }

  boolean hasFailed() {
    return fork != null;
  }

  public void onControllerMoved(int leader, PeerMessage.Update later) {
    if (later.clusterId() != node.metadata().clusterId() || later.image().isEmpty()) {
      return;
    }
    Fork latest = new Fork(leader, later.toDirectory(), node.metadata());
    if (latest.isControllerRetired()) {
      boolean isNews = fork == null;
      fork = latest;
      onMetadataChanged();
      if (isNews) {
        node.marks().hit("node.controller_retired");
        LOG.warn("{}", problem());
      }
    }
  }

  public void onMetadataChanged() {
    if (fork != null && !fork.isControllerRetired()) {
      fork = null;
    } else if (fork != null && !fork.ofNode().knows(node.metadata().point())) {
      finalCopy.begin(
          fork.ofNode(),
          new WrongFolderException(
              "this folder and other old ones have begun a second cluster: the controller has moved"
                  + " to "
                  + leader()
                  + ". 'braid node export' reads any messages that they have saved. Then empty"
                  + " them; or if you meant a restore, declare it with 'braid cluster restore'"));
    }
  }

  public Stream<NodeReport.Notice> notices() {
    return fork != null ? Stream.of(new NodeReport.Notice(true, problem())) : Stream.empty();
  }

  private String problem() {
    return ("node %d has a folder from before the controller moved to %s, and serves nothing until"
            + " it has caught up. Give it that seed, or stop it; or if you meant a restore, declare"
            + " it with 'braid cluster restore'")
        .formatted(node.id(), leader());
  }

  private String leader() {
    return "node "
        + fork.node()
        + fork.ofNode().node(fork.node()).map(it -> " at " + it.info().address()).orElse("");
  }
}
