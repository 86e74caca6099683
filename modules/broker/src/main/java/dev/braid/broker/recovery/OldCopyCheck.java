package dev.braid.broker.recovery;

import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogMessage;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An empty disk that {@linkplain Fence#withholdIfAStrangerToAll withholds its directory} still
 * knows the controller's last term from it. If no other voter has an entry of that term, one of
 * them is an old copy, and only this node's own disk may have what was acknowledged since. So this
 * one takes no part in any log until a voter has shown such an entry.
 */
final class OldCopyCheck {
  private static final Logger LOG = LoggerFactory.getLogger(OldCopyCheck.class);

  private final NodeContext node;
  private final Fence fence;
  private final Set<Integer> behind = new TreeSet<>();
  private boolean passed;

  public OldCopyCheck(NodeContext node) {
    this.node = node;
    this.fence = node.peers().fence();
  }

  public boolean admits(int from, PeerMessage.OfLog message) {
    if (isWaiting()
        && message.log() == Ids.CONTROLLER_LOG
        && message.message() instanceof LogMessage.Testimony testimony) {
      passed = testimony.last().term() >= controllersLog().term();
      if (!passed && behind.add(from) && hasFailed()) {
        node.marks().hit("node.empty_beside_old_copies");
        LOG.error("{}", problem());
      }
    }
    return !isWaiting();
  }

  public Stream<NodeReport.Notice> notices() {
    return hasFailed() ? Stream.of(new NodeReport.Notice(true, problem())) : Stream.empty();
  }

  private boolean isWaiting() {
    return fence.withholds() && !passed;
  }

  private boolean hasFailed() {
    return isWaiting() && behind.size() + 1 >= controllersLog().voters().size();
  }

  private LogInfo controllersLog() {
    return node.metadata().log(Ids.CONTROLLER_LOG).orElseThrow();
  }

  private String problem() {
    return ("node %d is empty, and nodes %s have old copies or damaged disks. Start each on its own"
            + " disk, and vouch for none. To go on without what they lack, empty node %d again, and"
            + " start it beside those nodes alone")
        .formatted(node.id(), behind, node.id());
  }
}
