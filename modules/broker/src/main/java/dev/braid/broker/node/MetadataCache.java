package dev.braid.broker.node;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.ControllerContact;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.controller.Broadcast;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.recovery.NodeState;
import dev.braid.broker.replica.LogLoops;
import dev.braid.protocol.model.Ids;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of the metadata up to date, from its own replica of the controller and
 * from its peers' updates. An update of another history is a {@link Fork}.
 */
final class MetadataCache {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  private final ControllerContact contact;
  private final NodeState state;
  private final Replicas replicas;
  private final LogLoops logs;
  private final Heartbeats heartbeats;
  private final MetadataStore store;
  private final SplitNews splits;

  MetadataCache(
      NodeContext node,
      ControllerContact contact,
      NodeState state,
      Replicas replicas,
      LogLoops logs,
      Heartbeats heartbeats,
      MetadataStore store,
      SplitNews splits) {
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.contact = contact;
    this.state = state;
    this.replicas = replicas;
    this.logs = logs;
    this.heartbeats = heartbeats;
    this.store = store;
    this.splits = splits;
  }

  void followOwnReplica() {
    replicas
        .controller()
        .map(Controller::metadata)
        .filter(own -> own.version() > metadata.version())
        .map(own -> PeerMessage.Update.from(own, metadata.version(), Ids.NO_NODE))
        .filter(update -> !update.forksFrom(metadata))
        .ifPresent(this::adopt);
  }

  void onUpdate(int from, PeerMessage.Update update) {
    if (!state.mayHear(from, update)) {
      return;
    } else if (update.forksFrom(metadata)) {
      onForkedUpdate(from, update);
      return;
    } else if (from == update.controller() && !contact.isAnswered()) {
      heartbeats.beatSoon(); // It counts as up only once it has said that it hears the controller.
    }
    contact.onUpdate(from, update);
    adopt(update);
    if (update.since() <= metadata.version()) {
      replicas.onNewsFrom(from);
    }
  }

  void passOn(int from, PeerMessage.PassOn message) {
    Broadcast.passOn(node.peers(), message.nodes(), message.update());
    onUpdate(from, message.update());
  }

  /** The controller answers a heartbeat of another history with the whole of its own. */
  void onForkedUpdate(int from, PeerMessage.Update update) {
    if (from != update.controller() || update.image().isEmpty() || !update.forksFrom(metadata)) {
      return;
    }
    Fork fork = new Fork(node.id(), metadata, update.toDirectory());
    if (fork.mayRecover()) {
      state.offers().offerTo(from, fork);
    } else if (!fork.mayGiveWay()) {
      state
          .offers()
          .stop(fork, new RolledBackException(Ids.CONTROLLER_LOG, "this node has another history"));
    } else if (!store.isSaving()) {
      LOG.warn("the controller has lost some news: this node goes back to its directory");
      node.marks().hit("node.directory_given_up");
      replicas.setAside(fork);
      update.replace(metadata);
      state.onGaveWay();
      store.saveOnceLogsHaveHeard();
      onAdmissions(0);
      replicas.onMetadataChanged();
    }
  }

  void onInvitation(int from, PeerMessage.Update update) {
    Fork fork = new Fork(node.id(), metadata, update.toDirectory());
    if (fork.isOusted(node.settings().self())) {
      state.offers().stopAsOusted(fork);
    } else if (fork.mayRecover()
        ? fork.isAccident()
        : fork.isPartlyRecovered() && fork.mayGiveWay()) {
      onForkedUpdate(from, update);
    }
  }

  private void adopt(PeerMessage.Update update) {
    long before = metadata.version();
    update
        .image()
        .filter(image -> image.view().version() > before)
        .ifPresent(_ -> update.replace(metadata));
    if (update.since() <= before) {
      update.changes().stream().skip(before - update.since()).forEach(this::apply);
    }
    if (metadata.version() != before) {
      fence.keepClusterId(metadata.clusterId());
      state.onMetadataChanged();
      onAdmissions(before);
      if (update.image().isPresent()) {
        replicas.onMetadataChanged();
      } else {
        replicas.onApplied(update.changes());
      }
    }
  }

  private void apply(Change change) {
    metadata.apply(change);
    splits.onApplied(change);
  }

  private void onAdmissions(long since) {
    for (int admitted : metadata.admittedSince(since)) {
      node.peers().followMetadata(admitted);
      if (metadata.fenceVersion() > since) {
        logs.onDiskReplaced(admitted);
      }
    }
    store.onReplacedBy(metadata.incarnationOf(node.id()));
  }
}
