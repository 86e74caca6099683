package dev.braid.broker.node;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LinearizableReads;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.controller.Broadcast;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.recovery.CatalogGate;
import dev.braid.broker.recovery.FinalCopy;
import dev.braid.broker.recovery.FormerVoterWatch;
import dev.braid.broker.recovery.Offers;
import dev.braid.broker.recovery.OldCopyCheck;
import dev.braid.broker.recovery.Reopening;
import dev.braid.broker.recovery.RetirementCheck;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of the metadata up to date, and tells the controller the node's news. The
 * copy is saved now and then, so that a node that restarts can serve without the controller. What
 * the {@link Fence} depends on is saved at once.
 */
public final class MetadataCache {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);

  private static final long BEAT_NANOS = 250 * Clock.MILLISECOND;
  private static final long LOST_NANOS = 600 * Clock.MILLISECOND;

  /** Longer than it takes to elect the controller, even as a whole cluster starts. */
  private static final long LONG_LOST_NANOS = 10 * Clock.SECOND;

  private static final long SAVE_NANOS = Clock.SECOND;
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  private static final long TURN_NANOS = 100 * Clock.MILLISECOND;
  private static final int TURNS = 5;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  final NodeFolder folder;
  private final CatalogGate gate;
  private final Offers offers;
  private final ControllerSearch search;
  private final Reopening reopening = new Reopening();
  final SplitNews splits;
  final Founding founding;
  final OldCopyCheck oldCopies;
  final FormerVoterWatch formerVoters;
  final RetirementCheck retirement;
  final FinalCopy finalCopy;
  final LinearizableReads reads;
  private Replicas replicas;
  private LogLoads loads = LogLoads.UNKNOWN;
  private int controller = Ids.NO_NODE;
  private final long startedAt;
  private long answeredAt;
  private long beatAt;
  private boolean beatQueued;
  private long savedVersion;
  private long saveAt;
  private boolean saving;
  private boolean hasFollowedOwnReplica;
  private long askedCatalog;

  /** The disk's incarnation. The {@link Fence} uses it once it has been saved. */
  private long incarnation;

  public MetadataCache(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.folder = new NodeFolder(node);
    this.gate = new CatalogGate(metadata);
    this.reads = new LinearizableReads(node);
    this.finalCopy = new FinalCopy(node);
    this.offers = new Offers(node, this::isAnswered, finalCopy);
    this.search = new ControllerSearch(node);
    this.splits = new SplitNews(node);
    this.founding = new Founding(node);
    this.oldCopies = new OldCopyCheck(node);
    this.formerVoters = new FormerVoterWatch(node, folder);
    this.retirement = new RetirementCheck(node, finalCopy);
    this.startedAt = node.nanos();
  }

  public void start(Replicas hosted, Runnable started) {
    folder.read(
        saved -> {
          replicas = hosted;
          finalCopy.onStarted(hosted);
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
    if (metadata.version() > 0) {
      retirement.onRestarted();
    }
    incarnation = saved.incarnation();
    fence.setFormerIncarnation(saved.formerIncarnation());
    replicas.folders().load(saved.setAside());
    fence.onSaved(incarnation, metadata.fenceVersion(), saved.promises());
    gate.onSaved(metadata.image(), metadata.catalogPoint(), replicas::onMessage);
  }

  DiskProbe diskProbe() {
    return folder.probe;
  }

  CatalogGate gate() {
    return gate;
  }

  /** Whether the {@link CatalogGate} does. If this copy is behind, it asks the sender for news. */
  boolean admits(int from, PeerMessage.OfLog message) {
    if (!retirement.admits()
        || !oldCopies.admits(from, message)
        || (message.fromGeneration() > metadata.version() && awaitsOwnReplica())) {
      return false;
    } else if (gate.admits(from, message)) {
      return true;
    }
    node.marks().hit("node.entries_await_catalog");
    if (message.catalog().version() > Math.max(askedCatalog, metadata.version())) {
      askedCatalog = message.catalog().version();
      beatSoon();
    }
    return false;
  }

  /**
   * Old disks may just have reopened the controller and its nodes' logs. Until its term begins,
   * nothing would show that a node which is ahead is of another history, with other leaders.
   */
  private boolean awaitsOwnReplica() {
    return !hasFollowedOwnReplica
        && metadata.version() > 0
        && node.nanos() - startedAt < LONG_LOST_NANOS
        && !reopening.lacksAMajority(node.nanos())
        && replicas.controller().filter(Controller::hasRejoined).isPresent();
  }

  LogLoads loads() {
    return loads;
  }

  /** The node that leads the controller, as far as this one knows. */
  int controller() {
    int own = replicas.controller().map(it -> it.replica().leader()).orElse(Ids.NO_NODE);
    return own != Ids.NO_NODE ? own : controller;
  }

  public void tick() {
    long now = node.nanos();
    fence.setControllerAnswers(isAnswered());
    fence.setControllerLost(now - (answeredAt == 0 ? startedAt : answeredAt) > LONG_LOST_NANOS);
    fence.withholdIfAStrangerToAll(node.id(), replicas::areEmpty);
    replicas
        .controller()
        .map(Controller::metadata)
        .filter(own -> own.version() > metadata.version())
        .map(own -> PeerMessage.Update.from(own, metadata.version(), Ids.NO_NODE))
        .filter(update -> !update.forksFrom(metadata))
        .ifPresent(this::adopt);
    hasFollowedOwnReplica |= replicas.controller().filter(Controller::hasTerm).isPresent();
    if (!hasFollowedOwnReplica) {
      replicas.controller().ifPresent(own -> reopening.look(own, now));
    }
    if (now >= beatAt || metadata.version() == 0) {
      beat();
    }
    founding.tick(replicas);
    formerVoters.tick(isAnswered());
    folder.tick();
    saveIfDue(now);
  }

  /**
   * A save holds up the logs' syncs. So it is not made just as a lane has split, nor by all of a
   * log's replicas at once.
   */
  private void saveIfDue(long now) {
    if (saving) {
      return;
    } else if (mustSave() || (metadata.version() > savedVersion && now >= saveAt)) {
      save(() -> saveIfDue(node.nanos()));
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
            replicas.all().toList().forEach(Replica::distrust);
          }
          fence.onSaved(saved.incarnation(), saved.image().fenceVersion(), saved.promises());
          gate.onSaved(saved.image(), catalog, replicas::onMessage);
          if (replicas.folders().hasUnsaved()) {
            replicas.folders().onSaved(saved.setAside());
            replicas.onMetadataChanged();
          }
          replicas.leaders().forEach(Leader::onMetadataChanged);
          if (metadata.lastChanges().isInDoubt()) {
            beatSoon();
          }
          then.run();
        });
  }

  /** There is news that should not wait for the next heartbeat. */
  void beatSoon() {
    if (!beatQueued) {
      beatQueued = true;
      node.loop().execute(this::beat);
    }
  }

  private void beat() {
    beatQueued = false;
    beatAt = node.nanos() + node.loop().untilNext(BEAT_NANOS);
    PeerMessage heartbeat = heartbeat();
    Set<Integer> targets = new TreeSet<>(List.of(controller()));
    gate.senders().forEach(targets::add);
    if (!isAnswered()) {
      search.widen(heartbeat, targets);
    }
    targets.forEach(target -> node.peers().send(target, heartbeat));
  }

  private PeerMessage heartbeat() {
    return new PeerMessage.Heartbeat(
        node.settings().self(),
        fence.incarnation(),
        metadata.point(),
        gate.savedVersion(),
        isAnswered(),
        Stream.concat(replicas.news().stream(), fence.promises().stream()).toList(),
        replicas.stalled(),
        replicas.led(),
        replicas.leaders().map(Leader::load).toList(),
        replicas.adopted(),
        replicas.controller().map(Controller::epochsToReport).orElse(List.of()),
        Format.CURRENT,
        replicas.use());
  }

  /**
   * Says whether it has asked. A node that has yet to hear a controller does not: it may be a
   * restored copy, and the peer one that the restore missed.
   */
  boolean askForNews(int peer) {
    if (answeredAt != 0) {
      node.marks().hit("node.peer_ahead");
      node.peers().send(peer, heartbeat());
    }
    return answeredAt != 0;
  }

  boolean isAnswered() {
    return answeredAt != 0 && node.nanos() - answeredAt <= LOST_NANOS;
  }

  void onHeartbeat(int from, PeerMessage.Heartbeat heartbeat) {
    if (heartbeat.incarnation() < fence.incarnationOf(from)) {
      // What is sent to its ID goes to its replacement, so it would never learn that it is fenced.
      node.peers()
          .sendToAddress(
              heartbeat.node().address(), new PeerMessage.Fenced(fence.incarnationOf(from)));
    }
    if (!isAnswered()) {
      search.passOnAddress(heartbeat);
    }
    replicas
        .controller()
        .filter(Controller::isLeading)
        .ifPresentOrElse(
            it -> it.onHeartbeat(heartbeat),
            () ->
                node.peers()
                    .answer(heartbeat, metadata, controllerFor(heartbeat), LogLoads.UNKNOWN));
  }

  /**
   * This node may be a stranger to one that is a term behind. That takes a controller's name for
   * proof that this history is still in use, so it is told only of one that answers.
   */
  private int controllerFor(PeerMessage.Heartbeat heartbeat) {
    boolean unproven = !isAnswered() && metadata.history().hasTermAfter(heartbeat.version());
    return unproven || controller() == node.id() ? Ids.NO_NODE : controller();
  }

  void passOn(int from, PeerMessage.PassOn message) {
    Broadcast.passOn(node.peers(), message.nodes(), message.update());
    onUpdate(from, message.update());
  }

  void onUpdate(int from, PeerMessage.Update update) {
    // A replica that has missed its term's beginning hears no leader until this copy has it.
    boolean ofALeader = from == controller() || from == update.controller();
    if (update.clusterId() != fence.clusterId() || (awaitsOwnReplica() && !ofALeader)) {
      return;
    } else if (update.forksFrom(metadata)) {
      onForkedUpdate(from, update);
      return;
    } else if (from == update.controller()) {
      if (!isAnswered()) {
        beatSoon(); // It counts as up only once it has said that it hears the controller.
      }
      answeredAt = node.nanos();
      controller = from;
      loads = update.loads().logs() == 0 ? loads : update.loads();
    } else if (update.controller() != Ids.NO_NODE
        && (from == controller || node.nanos() - answeredAt > LOST_NANOS)) {
      controller = update.controller();
    }
    adopt(update);
  }

  /** The controller answers a heartbeat of another history with the whole of its own. */
  void onForkedUpdate(int from, PeerMessage.Update update) {
    if (from != update.controller() || update.image().isEmpty() || !update.forksFrom(metadata)) {
      return;
    }
    Fork fork = new Fork(node.id(), metadata, update.toDirectory());
    if (fork.mayRecover()) {
      offers.offerTo(from, fork);
    } else if (!fork.mayGiveWay()) {
      offers.stop(
          fork, new RolledBackException(Ids.CONTROLLER_LOG, "this node has another history"));
    } else if (!saving) {
      LOG.warn("the controller has lost some news: this node goes back to its directory");
      node.marks().hit("node.directory_given_up");
      replicas.setAside(fork);
      update.replace(metadata);
      gate.onGaveWay();
      askedCatalog = 0;
      save(() -> saveIfDue(node.nanos()));
      onAdmissions(0);
      replicas.onMetadataChanged();
    }
  }

  void onInvitation(int from, PeerMessage.Update update) {
    Fork fork = new Fork(node.id(), metadata, update.toDirectory());
    if (fork.isOusted(node.settings().self())) {
      offers.stopAsOusted(fork);
    } else if (fork.mayRecover()
        ? fork.isAccident()
        : fork.isPartlyRecovered() && fork.mayGiveWay()) {
      onForkedUpdate(from, update);
    }
  }

  Offers offers() {
    return offers;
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
      retirement.onMetadataChanged();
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
        replicas.all().forEach(replica -> replica.onDiskReplaced(admitted));
      }
    }
    onReplacedBy(metadata.incarnationOf(node.id()));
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
