package dev.braid.broker.node;

import dev.braid.broker.cluster.ControllerContact;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.LinearizableReads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.recovery.FormerVoterWatch;
import dev.braid.broker.recovery.NodeState;
import dev.braid.broker.replica.LogHost;
import dev.braid.broker.replica.LogLoops;
import dev.braid.protocol.model.Ids;
import java.util.List;

/** Puts together the parts by which a node belongs to its cluster, and holds its replicas. */
final class NodeParts {
  final NodeFolder folder;
  final LinearizableReads reads;
  final ControllerContact contact;
  final NodeState state;
  final Founding founding;
  final FormerVoterWatch formerVoters;
  final SplitNews splits;
  final long processId;
  final LogLoops logs;
  final Replicas replicas;
  final Heartbeats heartbeats;
  final MetadataStore store;
  final MetadataCache cache;
  private final NodeContext node;

  NodeParts(NodeContext node, List<LogHost> logHosts) {
    this.node = node;
    folder = new NodeFolder(node);
    reads = new LinearizableReads(node);
    contact = new ControllerContact(node.loop(), node.facts(), this::leaderOfOwnController);
    state = new NodeState(node, contact, this::beatSoon);
    founding = new Founding(node);
    formerVoters = new FormerVoterWatch(node, folder);
    splits = new SplitNews(node);
    processId = node.host().random().nextLong();
    logs = new LogLoops(node, logHosts, processId, reads, this::beatSoon, this::beatTo);
    replicas = new Replicas(node, state, logs, this::beatSoon, founding::nodes);
    heartbeats = new Heartbeats(node, contact, state.gate(), replicas, logs, folder.probe);
    store = new MetadataStore(node, folder, state, replicas, logs, heartbeats);
    cache = new MetadataCache(node, contact, state, replicas, logs, heartbeats, store, splits);
  }

  private int leaderOfOwnController() {
    return replicas.controller().map(Controller::leadingNode).orElse(Ids.NO_NODE);
  }

  private void beatSoon() {
    heartbeats.beatSoon();
  }

  private void beatTo(int peer) {
    heartbeats.beatTo(peer);
  }

  void tick() {
    long now = node.nanos();
    Fence fence = node.peers().fence();
    fence.setControllerAnswers(contact.isAnswered());
    fence.setControllerLost(contact.isLongLost());
    fence.withholdIfAStrangerToAll(node.id(), logs::areEmpty);
    cache.followOwnReplica();
    state.tick(now);
    heartbeats.tick(now);
    founding.tick(replicas);
    formerVoters.tick(contact.isAnswered());
    folder.tick();
    store.saveIfDue(now);
  }
}
