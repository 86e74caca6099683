package dev.braid.broker.recovery;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Ids;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers this node's metadata to a controller of another history, or stops the node. */
public final class Offers {
  private static final Logger LOG = LoggerFactory.getLogger(Offers.class);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  private final BooleanSupplier hasController;
  private final FinalCopy finalCopy;
  private String refusal = "";

  /** That of the controller which was last made an offer; or null. */
  private ClusterMetadata offeredTo;

  public Offers(NodeContext node, BooleanSupplier hasController, FinalCopy finalCopy) {
    this.finalCopy = finalCopy;
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.hasController = hasController;
  }

  /** A history whose own controller answers must not give way to a mere copy of the cluster. */
  public void offerTo(int leader, Fork fork) {
    if ((!hasController.getAsBoolean() || fork.isAccident()) && !fork.isControllerRetired()) {
      offeredTo = fork.ofController();
      var whole = PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, Ids.NO_NODE);
      var offer = new PeerMessage.Offer(node.id(), fence.incarnation(), whole);
      if (metadata.node(leader).isPresent()) {
        node.peers().send(leader, offer);
      } else {
        fork.ofController()
            .node(leader)
            .ifPresent(it -> node.peers().sendToAddress(it.info().address(), offer));
      }
    }
  }

  public void onOfferRefused(PeerMessage.OfferRefused answer) {
    if (answer.incarnation() != fence.incarnation()
        || hasController.getAsBoolean()
        || offeredTo == null) {
      return;
    } else if (answer.forGood()) {
      finalCopy.endWithNoCopy(
          offeredTo,
          new RolledBackException(
              Ids.CONTROLLER_LOG, "this node has another history, and " + answer.why()));
    } else if (!answer.why().equals(refusal)) {
      refusal = answer.why();
      LOG.warn("the controller has lost changes, and refuses this node: {}", refusal);
    }
  }

  /** A stranger stops, unless it is in a history that may have an intact log. */
  public void onOtherHistory(int from, PeerMessage.OtherHistory notice) {
    if (notice.node() != node.id() || notice.incarnation() != fence.incarnation()) {
      return;
    }
    Fork fork = new Fork(node.id(), metadata, notice.directory().toDirectory());
    if (fork.mayRecover() && fork.hasIntactLog(_ -> true)) {
      offerTo(from, fork);
    } else if (notice.directory().forksFrom(metadata) && !isTakenBack(fork)) {
      stop(
          fork,
          new WrongFolderException(
              "this folder is newer than the backup that the cluster was restored from:"
                  + " move it aside, and start the node on an empty one. If you meant no restore,"
                  + " it may have the only copy of some messages: 'braid node export' reads them"));
    }
  }

  public void stopAsOusted(Fork fork) {
    stop(
        fork,
        new WrongFolderException(
            "other nodes have taken the place of this one and of its peers. It may have the only"
                + " copy of some messages: 'braid node export' reads them"));
  }

  /** What a restore of stopped nodes has dropped was meant to go. */
  public void stop(Fork fork, RuntimeException why) {
    if (fork.isRestore()) {
      finalCopy.endWithNoCopy(fork.ofController(), why);
    } else {
      finalCopy.begin(fork.ofController(), why);
    }
  }

  /** A node that is behind may have gone on reporting it as a stranger. */
  private boolean isTakenBack(Fork fork) {
    return fork.isPartlyRecovered()
        && fork.ofController().node(node.id()).isPresent()
        && fork.ofController().incarnationOf(node.id()) == fence.incarnation();
  }
}
