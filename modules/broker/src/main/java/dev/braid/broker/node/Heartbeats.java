package dev.braid.broker.node;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.ControllerContact;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Room;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.controller.PlannedStops;
import dev.braid.broker.recovery.CatalogGate;
import dev.braid.broker.replica.LogLoops;
import dev.braid.broker.replica.LogNews;
import dev.braid.log.Arbitration;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Tells the controller this node's news, and answers the heartbeats of other nodes. */
final class Heartbeats {
  private static final long BEAT_NANOS = 250 * Clock.MILLISECOND;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  private final ControllerContact contact;
  private final CatalogGate gate;
  private final Replicas replicas;
  private final LogLoops logs;
  private final DiskProbe disk;
  private final ControllerSearch search;
  private final Fullness fullness;

  /** Those of nodes that the controller's leader does not answer, for the next heartbeat. */
  private final Set<Change> releases = new LinkedHashSet<>();

  private long beatAt;
  private boolean beatQueued;
  private boolean stopping;

  Heartbeats(
      NodeContext node,
      ControllerContact contact,
      CatalogGate gate,
      Replicas replicas,
      LogLoops logs,
      DiskProbe disk) {
    this.disk = disk;
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.contact = contact;
    this.gate = gate;
    this.replicas = replicas;
    this.logs = logs;
    this.search = new ControllerSearch(node);
    this.fullness = new Fullness(node.loop(), node.marks());
  }

  void tick(long now) {
    if (now >= beatAt || metadata.version() == 0) {
      beat();
    }
  }

  /** There is news that should not wait for the next heartbeat. */
  void beatSoon() {
    if (!beatQueued) {
      beatQueued = true;
      node.loop().execute(this::beat);
    }
  }

  /** The node is being stopped on purpose, so the controller should wait for it. */
  void onStopping() {
    if (node.format().get() >= PlannedStops.FORMAT) {
      stopping = true;
      beatSoon();
    }
  }

  void beatTo(int peer) {
    compose(heartbeat -> node.peers().send(peer, heartbeat));
  }

  private void beat() {
    beatQueued = false;
    beatAt = node.nanos() + node.loop().untilNext(BEAT_NANOS);
    compose(this::send);
  }

  private void send(PeerMessage heartbeat) {
    Set<Integer> targets = new TreeSet<>(List.of(contact.leader()));
    gate.senders().forEach(targets::add);
    if (stopping) {
      metadata
          .log(Ids.CONTROLLER_LOG)
          .ifPresent(log -> log.replicas().forEach(it -> targets.add(it.node())));
    }
    if (!contact.isAnswered()) {
      search.widen(heartbeat, targets);
    }
    targets.forEach(target -> node.peers().send(target, heartbeat));
  }

  /** All of it is as of now, though the logs may answer later, as if the network had delayed it. */
  private void compose(Consumer<PeerMessage> done) {
    History.Point point = metadata.point();
    long savedVersion = gate.savedVersion();
    boolean answered = contact.isAnswered();
    List<Change> own = Stream.concat(fence.promises().stream(), releases.stream()).toList();
    releases.clear();
    var epochs = replicas.controller().map(Controller::epochsToReport).orElse(List.of());
    logs.askForNews(
        disk.hungNanos(),
        news ->
            done.accept(
                new PeerMessage.Heartbeat(
                    node.settings().self(),
                    fence.incarnation(),
                    point,
                    savedVersion,
                    answered,
                    Stream.concat(news.changes().stream(), own.stream()).toList(),
                    news.stalled(),
                    news.led(),
                    news.loads(),
                    news.adopted(),
                    epochs,
                    Format.CURRENT,
                    useWith(news),
                    stopping)),
        this::beatSoon);
  }

  private NodeUse useWith(LogNews news) {
    double led = news.loads().stream().mapToDouble(PeerMessage.Load::messagesPerSecond).sum();
    return new NodeUse(
        Math.max(0, node.disk().freeBytes() - node.tuning().diskReserveBytes()),
        node.settings().heap().laneBytes(news.deduplicationBytes()),
        news.sizes(),
        Optional.of(fullness.sample(led)).filter(_ -> node.format().get() >= Room.FORMAT));
  }

  /**
   * Says whether it has asked. A node that has yet to hear a controller does not: it may be a
   * restored copy, and the peer one that the restore missed.
   */
  boolean askForNews(int peer) {
    if (contact.wasEverAnswered()) {
      node.marks().hit("node.peer_ahead");
      beatTo(peer);
    }
    return contact.wasEverAnswered();
  }

  void onHeartbeat(int from, PeerMessage.Heartbeat heartbeat) {
    if (heartbeat.incarnation() < fence.incarnationOf(from)) {
      // What is sent to its ID goes to its replacement, so it would never learn that it is fenced.
      node.peers()
          .sendToAddress(
              heartbeat.node().address(), new PeerMessage.Fenced(fence.incarnationOf(from)));
    }
    if (!contact.isAnswered()) {
      search.passOnAddress(heartbeat);
    } else if (!heartbeat.answered() && contact.leader() != node.id()) {
      passOnReleases(heartbeat);
    }
    replicas.controller().ifPresent(it -> it.noteIfStopping(heartbeat));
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
   * The sender's log may be stopped until one is committed, which is safe whoever asks. The rest of
   * its heartbeat stays here, or the controller could not tell that it is cut off.
   */
  private void passOnReleases(PeerMessage.Heartbeat heartbeat) {
    if (heartbeat.incarnation() == metadata.incarnationOf(heartbeat.node().id())
        && !metadata.lacks(heartbeat.point())) {
      heartbeat.news().stream()
          .filter(it -> it instanceof Change.Arbitrated(_, Arbitration.Release _))
          .filter(metadata::isNews)
          .forEach(releases::add);
    }
  }

  /**
   * This node may be a stranger to one that is a term behind. That takes a controller's name for
   * proof that this history is still in use, so it is told only of one that answers.
   */
  private int controllerFor(PeerMessage.Heartbeat heartbeat) {
    boolean unproven =
        !contact.isAnswered() && metadata.history().hasTermAfter(heartbeat.version());
    return unproven || contact.leader() == node.id() ? Ids.NO_NODE : contact.leader();
  }
}
