package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.recovery.NodeState;
import dev.braid.broker.replica.LogLoops;
import dev.braid.protocol.port.Clock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves this node's copy of the metadata now and then, so that a node that restarts can serve
 * without the controller. What the {@link Fence} depends on is saved at once, and that includes
 * this disk's incarnation.
 */
final class MetadataStore {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataStore.class);

  private static final long SAVE_NANOS = Clock.SECOND;
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  private static final long TURN_NANOS = 100 * Clock.MILLISECOND;
  private static final int TURNS = 5;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  private final NodeFolder folder;
  private final NodeState state;
  private final Replicas replicas;
  private final LogLoops logs;
  private final Heartbeats heartbeats;
  private long savedVersion;
  private long saveAt;
  private boolean saving;

  /** The disk's incarnation. The {@link Fence} uses it once it has been saved. */
  private long incarnation;

  MetadataStore(
      NodeContext node,
      NodeFolder folder,
      NodeState state,
      Replicas replicas,
      LogLoops logs,
      Heartbeats heartbeats) {
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.folder = folder;
    this.state = state;
    this.replicas = replicas;
    this.logs = logs;
    this.heartbeats = heartbeats;
  }

  void start(Runnable started) {
    folder.read(
        saved -> {
          state.onStarted(replicas);
          saved.ifPresent(this::load);
          savedVersion = metadata.version();
          folder.discardDraft();
          Runnable open =
              () -> {
                replicas.start();
                replicas.onMetadataChanged();
                started.run();
              };
          if (saved.isEmpty()) {
            incarnation = Fence.incarnationAbove(0, node.host().random());
            replicas.folders().findSetAside(() -> save(open));
          } else if (folder.isInClusterFormat()
              && saved.orElseThrow().image().view().clusterId() == metadata.clusterId()) {
            open.run();
          } else {
            save(open);
          }
        });
  }

  private void load(SavedMetadata saved) {
    saved.requireOwner(node.id());
    fence.keepClusterId(saved.image().view().clusterId());
    metadata.restore(saved.image(), saved.terms(), saved.arbitrations(), saved.lastChanges());
    state.onLoaded();
    incarnation = saved.incarnation();
    fence.setFormerIncarnation(saved.formerIncarnation());
    replicas.folders().load(saved.setAside());
    fence.onSaved(incarnation, metadata.fenceVersion(), saved.promises());
    state.gate().onSaved(metadata.image(), metadata.catalogPoint(), replicas::onMessage);
  }

  /**
   * A save holds up the logs' syncs. So it is not made just as a lane has split, nor by all of a
   * log's replicas at once.
   */
  void saveIfDue(long now) {
    if (saving) {
      return;
    } else if (mustSave() || (metadata.version() > savedVersion && now >= saveAt)) {
      saveNow();
    } else if (metadata.version() == savedVersion && savedVersion > 0) {
      saveAt = Math.max(saveAt, now + SETTLE_NANOS + node.id() % TURNS * TURN_NANOS);
    }
  }

  /**
   * Whether the cluster's ID or format, a catalog, the controller's restart, a fence or this disk's
   * incarnation has yet to be saved.
   */
  private boolean mustSave() {
    return (savedVersion == 0 && metadata.version() > 0)
        || metadata.catalogVersion() > savedVersion
        || metadata.lastChanges().restarted() > savedVersion
        || fence.hasUnsavedFence()
        || !folder.isInClusterFormat()
        || replicas.folders().hasUnsaved()
        || fence.incarnation() != incarnation;
  }

  boolean isSaving() {
    return saving;
  }

  /** Only if no save is under way. It saves which replicas the loops have set aside by then. */
  void saveOnceLogsHaveHeard() {
    saving = true;
    logs.afterAll(this::saveNow);
  }

  private void saveNow() {
    save(() -> saveIfDue(node.nanos()));
  }

  private void save(Runnable then) {
    var saved =
        new SavedMetadata(
            node.id(),
            incarnation,
            fence.promises(),
            metadata.image(),
            metadata.history().terms(),
            metadata.arbitrations().all(),
            metadata.lastChanges().image(),
            replicas.folders().allSetAside(),
            fence.formerIncarnation());
    History.Point catalog = metadata.catalogPoint();
    saving = true;
    savedVersion = metadata.version();
    folder.save(
        saved,
        () -> {
          saving = false;
          saveAt = node.nanos() + SAVE_NANOS;
          if (saved.incarnation() != fence.incarnation()) {
            // No sooner: a testimony given to the last incarnation promises nothing to this one.
            logs.distrust();
          }
          fence.onSaved(saved.incarnation(), saved.image().fenceVersion(), saved.promises());
          state.gate().onSaved(saved.image(), catalog, replicas::onMessage);
          if (replicas.folders().hasUnsaved()) {
            replicas.folders().onSaved(saved.setAside());
            replicas.onMetadataChanged();
          }
          logs.onMetadataChanged();
          if (metadata.lastChanges().isInDoubt()) {
            heartbeats.beatSoon();
          }
          then.run();
        });
  }

  /** Does nothing unless that incarnation is later than this disk's. */
  void onReplacedBy(long admitted) {
    if (admitted > incarnation) {
      LOG.warn(
          "another disk has acted as node {}: this one must be admitted, and catch up", node.id());
      node.marks().hit("node.fenced");
      if (incarnation == metadata.incarnationOf(node.id())) {
        fence.setFormerIncarnation(incarnation);
      }
      incarnation = Fence.incarnationAbove(admitted, node.host().random());
    }
    if (mustSave()) {
      saveIfDue(node.nanos());
    }
  }
}
