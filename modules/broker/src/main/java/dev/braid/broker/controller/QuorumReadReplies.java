package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.Members;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One controller replica's replies to quorum reads, as leader or as follower. Any entry in its log
 * may be committed, so it replies only once it has applied all that it held when it was asked.
 */
final class QuorumReadReplies {
  private record Pending(PeerMessage.QuorumRead question, long lastIndex) {}

  private final NodeContext node;
  private final Controller controller;

  /** Each node's latest question. */
  private final Map<Integer, Pending> pending = new TreeMap<>();

  QuorumReadReplies(NodeContext node, Controller controller) {
    this.node = node;
    this.controller = controller;
  }

  /** A replica that has yet to catch up may have forgotten what it acknowledged, and is silent. */
  void onQuestion(int from, PeerMessage.QuorumRead question) {
    NodeReport.OfReplica replica = controller.replica().report();
    if (replica.role() != NodeReport.Role.LEADER && replica.role() != NodeReport.Role.FOLLOWER) {
      return;
    } else if (replica.appliedIndex() >= replica.lastIndex()) {
      reply(from, question);
    } else {
      pending.put(from, new Pending(question, replica.lastIndex()));
    }
  }

  void onApplied() {
    if (!pending.isEmpty()) {
      node.loop().execute(this::replyToPending);
    }
  }

  private void replyToPending() {
    for (int from : List.copyOf(pending.keySet())) {
      if (controller.replica().appliedIndex() >= pending.get(from).lastIndex) {
        reply(from, pending.remove(from).question);
      }
    }
  }

  private void reply(int to, PeerMessage.QuorumRead question) {
    ClusterMetadata metadata = controller.metadata();
    // A replica's generation is the version that placed it.
    long needed =
        metadata.logs().stream()
            .flatMap(log -> log.voters().stream())
            .mapToLong(ReplicaId::generation)
            .reduce(metadata.catalogVersion(), Math::max);
    if (question.version() < needed) {
      node.peers().send(to, PeerMessage.Update.from(metadata, question.version(), Ids.NO_NODE));
    }
    Members members = controller.replica().views().getLast();
    node.peers()
        .send(
            to,
            new PeerMessage.QuorumReply(
                question.id(), needed, members, node.metadata().fenceVersion()));
  }
}
