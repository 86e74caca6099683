package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.OldFolders;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The nodes of another history that the controller has heard in one term, for health to name. Some
 * are in no list of nodes, and may have the only copies of messages. So one that stops goes on the
 * list of {@link OldFolders}, which outlasts the term.
 */
final class RefusedNodes {
  private static final int MOST_NODES = 64;

  /** One that has been silent for this long has stopped. */
  private static final long SILENT_NANOS = 2 * Clock.SECOND;

  private record Heard(NodeInfo node, long incarnation, long at) {
    boolean runs(long now) {
      return now - at < SILENT_NANOS;
    }

    Change listing() {
      return new Change.FolderRefused(node.id(), node.address(), incarnation);
    }
  }

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final LostChanges lostChanges;
  private final SequencedMap<Address, Heard> heard = new LinkedHashMap<>();

  RefusedNodes(NodeContext node, ClusterMetadata metadata, LostChanges lostChanges) {
    this.node = node;
    this.metadata = metadata;
    this.lostChanges = lostChanges;
  }

  void refuse(PeerMessage.Introduce stranger) {
    NodeInfo it = stranger.node();
    if (lostChanges.awaitsLaterDisk(it.id(), stranger.incarnation())) {
      node.peers().sendToAddress(it.address(), whole()); // It offers its own, or stops.
    } else if (metadata.lacks(stranger.point()) && !lostChanges.mayYetAdmit(it.id())) {
      onRefused(it, stranger.incarnation());
      var notice = new PeerMessage.OtherHistory(it.id(), stranger.incarnation(), whole());
      node.peers().sendToAddress(it.address(), notice);
    }
  }

  private PeerMessage.Update whole() {
    return PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, node.id());
  }

  void onRefused(NodeInfo other, long incarnation) {
    heard.put(other.address(), new Heard(other, incarnation, node.nanos()));
    forgetListed();
    if (heard.size() > MOST_NODES) {
      heard.pollFirstEntry();
    }
  }

  /** Gives the news, if this settles a folder at its address. */
  Optional<Change> onAccepted(PeerMessage.Heartbeat heartbeat) {
    Address address = heartbeat.node().address();
    heard.remove(address);
    return metadata.lastChanges().oldFolders().isKnownTo(heartbeat)
        ? Optional.<Change>of(new Change.FolderSettled(address, heartbeat.incarnation()))
            .filter(metadata::isNews)
        : Optional.empty();
  }

  /** A node that ends by itself has its folder listed first, and may then have it settled. */
  void forgetListed() {
    heard.values().removeIf(it -> !metadata.isNews(it.listing()));
  }

  /** Lists the folders of those that have stopped, if the format allows. */
  List<Change> review(long now) {
    if (metadata.format().get() < OldFolders.FORMAT) {
      return List.of();
    }
    List<Heard> stopped = heard.values().stream().filter(it -> !it.runs(now)).toList();
    heard.values().removeAll(stopped);
    return stopped.stream().map(Heard::listing).toList();
  }

  Stream<NodeReport.Notice> notices(long now) {
    return Stream.concat(
        heard.values().stream().map(it -> notice(it.node, it.runs(now))),
        metadata.lastChanges().oldFolders().notices());
  }

  private static NodeReport.Notice notice(NodeInfo node, boolean runs) {
    return new NodeReport.Notice(
        runs,
        "node %d at %s %s refused, since its folder has another history: its log says what to do"
            .formatted(node.id(), node.address(), runs ? "is" : "was"));
  }
}
