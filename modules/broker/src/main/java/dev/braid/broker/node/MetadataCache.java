package dev.braid.broker.node;

import static dev.braid.broker.cluster.Founding.FOUNDERS;

import dev.braid.api.Address;
import dev.braid.broker.UnsupportedClusterException;
import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.controller.Controller;
import dev.braid.log.replica.Replica;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Folder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's copy of the metadata up to date, and sends heartbeats to the controller. The
 * copy is saved periodically, so that a node that restarts can serve without the controller. What
 * the {@link Fence} depends on is saved at once.
 */
public final class MetadataCache {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);

  private static final long HEARTBEAT_NANOS = 250 * Clock.MILLISECOND;
  private static final long LOST_NANOS = 600 * Clock.MILLISECOND;

  // The copy is saved at no more than this rate, so a large one is saved less often.
  private static final int SAVE_BYTES = 64 << 10;
  private static final long SAVE_NANOS = Clock.SECOND;

  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;
  private static final long TURN_NANOS = 100 * Clock.MILLISECOND;
  private static final int TURNS = 5;

  private static final String FILE = "directory";

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final Fence fence;
  private final Folder folder;

  @SuppressWarnings("NullAway.Init") // Set by start.
  private Replicas replicas;

  private List<PeerMessage.Load> quietest = List.of();
  private int controller = Ids.NO_NODE;
  private long answeredAt;
  private long heartbeatAt;
  private boolean heartbeatQueued;
  private int turn;
  private long savedVersion;
  private long saveAt;
  private boolean saving;

  /** The disk's incarnation. The {@link Fence} uses it once it has been saved. */
  private long incarnation;

  public MetadataCache(NodeContext node) {
    this.node = node;
    this.metadata = node.metadata();
    this.fence = node.peers().fence();
    this.folder = node.disk().open("node");
  }

  public void start(Replicas hosted, Runnable started) {
    folder.read(
        files -> files.readAll(FILE).flatMap(bytes -> SmallFile.decode(Saved.CODEC, bytes)),
        saved -> {
          replicas = hosted;
          saved.ifPresent(
              it -> {
                if (it.node != node.id()) {
                  throw new WrongFolderException(it.node, node.id());
                }
                metadata.restore(it.image);
                requireKnownFormat();
                incarnation = it.incarnation;
                fence.onSaved(incarnation, metadata.fenceVersion(), it.promises);
              });
          savedVersion = metadata.version();
          SmallFile.discardDraft(folder, FILE);
          Runnable open =
              () -> {
                replicas.start();
                replicas.onMetadataChanged();
                started.run();
              };
          if (saved.isPresent()) {
            open.run();
          } else {
            incarnation = Fence.incarnationAbove(0, node.host().random());
            save(open);
          }
        });
  }

  private record Saved(
      int node,
      long incarnation,
      List<MetadataChange.NodeAdmitted> promises,
      ClusterMetadata.Image image) {
    static final Codec<Saved> CODEC = Codec.of(Saved.class);
  }

  List<PeerMessage.Load> quietestLogs() {
    return quietest;
  }

  /** The node that leads the controller, as far as this one knows. */
  int controller() {
    int own = replicas.controller().map(it -> it.replica().leader()).orElse(Ids.NO_NODE);
    return own != Ids.NO_NODE ? own : controller;
  }

  public void tick() {
    long now = node.nanos();
    fence.setControllerAnswers(isAnswered());
    replicas
        .controller()
        .map(Controller::metadata)
        .filter(own -> own.version() > metadata.version())
        .ifPresent(
            own -> adopt(PeerMessage.Update.from(own, metadata.version(), Ids.NO_NODE, List.of())));
    if (now >= heartbeatAt || metadata.version() == 0) {
      sendHeartbeat();
    }
    if (metadata.version() == 0 && node.founding().nodes() > 0) {
      found();
    }
    saveIfDue(now);
  }

  /**
   * A save delays the logs' fsyncs. So it waits a moment after a change, such as a split, and nodes
   * stagger their saves.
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

  /** Whether the cluster's ID, a fence or this disk's incarnation has yet to be saved. */
  private boolean mustSave() {
    return (savedVersion == 0 && metadata.version() > 0)
        || fence.hasUnsavedFence()
        || fence.incarnation() != incarnation;
  }

  private void save(Runnable then) {
    Saved saved = new Saved(node.id(), incarnation, fence.promises(), metadata.image());
    saving = true;
    savedVersion = metadata.version();
    byte[] bytes = SmallFile.encode(Saved.CODEC, saved);
    SmallFile.replace(folder, FILE, bytes);
    folder.sync(
        () -> {
          saving = false;
          saveAt = node.nanos() + SAVE_NANOS * Math.ceilDiv(bytes.length, SAVE_BYTES);
          if (saved.incarnation != fence.incarnation()) {
            // Only now: a log status that was sent to the previous incarnation does not fence for
            // this one.
            replicas.all().toList().forEach(Replica::distrust);
          }
          fence.onSaved(saved.incarnation, saved.image.fenceVersion(), saved.promises);
          then.run();
        });
  }

  private void found() {
    List<Address> seeds = node.settings().seeds();
    int count = Math.min(seeds.size(), node.founding().nodes()) >= FOUNDERS ? FOUNDERS : 1;
    List<Integer> founders =
        seeds.isEmpty()
            ? List.of(node.id())
            : seeds.stream().limit(count).map(node.peers()::nodeAt).toList();
    if (!founders.contains(Ids.NO_NODE) && founders.stream().distinct().count() == count) {
      replicas.found(founders.stream().map(id -> new ReplicaId(id, 0)).toList());
    }
  }

  /** Sends a heartbeat now, for changes that should not wait for the next one. */
  void heartbeatSoon() {
    if (!heartbeatQueued) {
      heartbeatQueued = true;
      node.loop().execute(this::sendHeartbeat);
    }
  }

  private void sendHeartbeat() {
    heartbeatQueued = false;
    heartbeatAt = node.nanos() + node.loop().untilNext(HEARTBEAT_NANOS);
    PeerMessage heartbeat =
        new PeerMessage.Heartbeat(
            node.settings().self(),
            Limits.PROTOCOL_VERSION,
            fence.incarnation(),
            metadata.version(),
            isAnswered(),
            Stream.concat(replicas.news().stream(), fence.promises().stream()).toList(),
            replicas.stalled(),
            replicas.leaders().map(Leader::load).toList(),
            replicas.leaders().map(Leader::adopted).toList());
    Set<Integer> targets = new TreeSet<>(List.of(controller()));
    if (!isAnswered()) {
      // Any node can say where the controller has gone, and pass on what it has heard from it.
      metadata
          .log(Ids.CONTROLLER_LOG)
          .ifPresent(log -> log.replicas().forEach(replica -> targets.add(replica.node())));
      List<Integer> known = node.peers().known();
      targets.add(known.isEmpty() ? Ids.NO_NODE : known.get(Math.floorMod(turn, known.size())));
      // The first seeds found a cluster, so they are the first to know of it.
      List<Address> seeds = node.settings().seeds();
      for (int i = 0; i < seeds.size(); i++) {
        if (i < FOUNDERS
            || i == FOUNDERS + Math.floorMod(node.id() + turn, seeds.size() - FOUNDERS)) {
          node.peers().sendToAddress(seeds.get(i), heartbeat);
        }
      }
      turn++;
    }
    targets.forEach(target -> node.peers().send(target, heartbeat));
  }

  private boolean isAnswered() {
    return answeredAt != 0 && node.nanos() - answeredAt <= LOST_NANOS;
  }

  void onHeartbeat(int from, PeerMessage.Heartbeat heartbeat) {
    if (heartbeat.incarnation() < fence.incarnationOf(from)) {
      // Reply by address: messages to the sender's ID go to its replacement.
      node.peers()
          .sendToAddress(
              heartbeat.node().address(), new PeerMessage.Fenced(fence.incarnationOf(from)));
    }
    replicas
        .controller()
        .filter(Controller::isLeading)
        .ifPresentOrElse(
            it -> it.onHeartbeat(heartbeat),
            () ->
                node.peers()
                    .send(
                        from,
                        PeerMessage.Update.from(
                            metadata,
                            heartbeat.version(),
                            controller() == node.id() ? Ids.NO_NODE : controller(),
                            List.of())));
  }

  void onUpdate(int from, PeerMessage.Update update) {
    if (update.clusterId() != fence.clusterId()) {
      return;
    } else if (from == update.controller()) {
      if (!isAnswered()) {
        heartbeatSoon(); // A node is up only once it reports that it hears the controller.
      }
      answeredAt = node.nanos();
      controller = from;
      quietest = update.quietest().isEmpty() ? quietest : update.quietest();
    } else if (update.controller() != Ids.NO_NODE
        && (from == controller || node.nanos() - answeredAt > LOST_NANOS)) {
      controller = update.controller();
    }
    adopt(update);
  }

  private void adopt(PeerMessage.Update update) {
    long before = metadata.version();
    update.image().filter(image -> image.view().version() > before).ifPresent(metadata::restore);
    if (update.since() <= before) {
      update.changes().stream().skip(before - update.since()).forEach(metadata::apply);
    }
    if (metadata.version() != before) {
      requireKnownFormat();
      onAdmissions(before);
      replicas.onMetadataChanged();
    }
  }

  private void requireKnownFormat() {
    if (metadata.format() > Limits.PROTOCOL_VERSION) {
      throw new UnsupportedClusterException(metadata.format());
    }
  }

  private void onAdmissions(long since) {
    for (int admitted : metadata.admittedSince(since)) {
      node.peers().useMetadataAddress(admitted);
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
      node.counters().hit("node.fenced");

      incarnation = Fence.incarnationAbove(admitted, node.host().random());
    }
    if (mustSave()) {
      saveIfDue(node.nanos());
    }
  }
}
