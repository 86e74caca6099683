package dev.braid.broker.recovery;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.OldFolders;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;

/** Has the controller list a refused node's folder among the {@link OldFolders}, and settle it. */
final class FolderReport {
  private final Address address;
  private final long incarnation;
  private final ArrayDeque<PeerMessage.OfFolder> uncommitted = new ArrayDeque<>();

  /** Those whose welcome shows the format. A frame of it would raise any other's. */
  private final Set<Connection> able = new HashSet<>();

  private boolean welcomed;

  FolderReport(NodeContext node) {
    this.address = node.settings().self().address();
    this.incarnation = node.peers().fence().incarnation();
    uncommitted.add(
        new PeerMessage.OfFolder(new Change.FolderRefused(node.id(), address, incarnation)));
  }

  void onCopied() {
    uncommitted.add(new PeerMessage.OfFolder(new Change.FolderSettled(address, incarnation)));
  }

  void onWelcome(Connection from, Reply.Welcome welcome) {
    welcomed = true;
    if (welcome.version() - Format.VERSION_OFFSET >= OldFolders.FORMAT) {
      able.add(from);
    }
  }

  void sendTo(Stream<Connection> controllers) {
    if (!uncommitted.isEmpty()) {
      byte[] frame = PeerMessage.CODEC.encode(uncommitted.element(), OldFolders.FORMAT);
      controllers.filter(able::contains).forEach(it -> it.send(frame));
    }
  }

  void onCommitted(PeerMessage.OfFolder report) {
    uncommitted.remove(report);
  }

  /** A cluster of an earlier format keeps no such list. */
  boolean isOver() {
    return uncommitted.isEmpty() || (welcomed && able.isEmpty());
  }
}
