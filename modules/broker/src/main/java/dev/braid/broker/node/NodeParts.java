package dev.braid.broker.node;

import dev.braid.broker.cluster.ControllerContact;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.LinearizableReads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.recovery.FormerVoterWatch;
import dev.braid.broker.recovery.NodeState;
import dev.braid.protocol.model.Ids;

/** Puts together the parts by which a node belongs to its cluster, and holds its replicas. */
final class NodeParts {
  final NodeFolder folder;
  final LinearizableReads reads;
  final ControllerContact contact;
  final NodeState state;
  final Founding founding;
  final FormerVoterWatch formerVoters;
  final SplitNews splits;
  final Replicas replicas;
  final Heartbeats heartbeats;
  final MetadataStore store;
  final MetadataCache cache;
  private final NodeContext node;

  NodeParts(NodeContext node, WorkerRegistry registry) {
    this.node = node;
    folder = new NodeFolder(node);
    reads = new LinearizableReads(node);
    contact = new ControllerContact(node.loop(), this::leaderOfOwnController);
    state = new NodeState(node, contact, this::beatSoon);
    founding = new Founding(node);
    formerVoters = new FormerVoterWatch(node, folder);
    splits = new SplitNews(node);
    replicas = new Replicas(node, registry, this);
    heartbeats = new Heartbeats(node, contact, state.gate(), replicas);
    store = new MetadataStore(node, folder, state, replicas, heartbeats);
    cache = new MetadataCache(node, contact, state, replicas, heartbeats, store, splits);
  }

  private int leaderOfOwnController() {
    return replicas.controller().map(it -> it.replica().leader()).orElse(Ids.NO_NODE);
  }

  void beatSoon() {
    heartbeats.beatSoon();
  }

  void tick() {
    long now = node.nanos();
    Fence fence = node.peers().fence();
    fence.setControllerAnswers(contact.isAnswered());
    fence.setControllerLost(contact.isLongLost());
    fence.withholdIfAStrangerToAll(node.id(), replicas::areEmpty);
    cache.followOwnReplica();
    state.tick(now);
    heartbeats.tick(now);
    founding.tick(replicas);
    formerVoters.tick(contact.isAnswered());
    folder.tick();
    store.saveIfDue(now);
  }
}
