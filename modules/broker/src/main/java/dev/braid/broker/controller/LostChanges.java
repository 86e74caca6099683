package dev.braid.broker.controller;

import dev.braid.broker.cluster.Adopted;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.LastChanges;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Strays;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets back, in one term, what the controller may have lost with two of its disks. After such a
 * {@linkplain Restarts restart} it gives out no ID of a topic or group until the {@link LogReports}
 * are complete. A node that knows more offers its metadata, at any time, and that is merged in.
 */
final class LostChanges {
  private static final Logger LOG = LoggerFactory.getLogger(LostChanges.class);

  /** By then each log that can elect a leader has had time to contradict an offer. */
  private static final long REPORT_NANOS = 5 * Clock.SECOND;

  /** A restart is committed along with the term that it begins. */
  private static final int RESTART_CHANGES = 2;

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private LogReports reports;
  private long since;
  private long restarted;
  private final Set<Integer> strangers = new HashSet<>();

  /** The latest; or null. Each node repeats its own with every heartbeat. */
  private PeerMessage.Offer offer;

  /** The incarnation of each node that has offered its metadata. */
  private final Map<Integer, Long> offerers = new HashMap<>();

  private long tellAt;

  /** The latest. Each log repeats its own with every heartbeat. */
  private Strays strays = Strays.NONE;

  /** Why each node's offer was last refused. */
  private final Map<Integer, String> conflicts = new HashMap<>();

  LostChanges(NodeContext node, ClusterMetadata metadata) {
    this.node = node;
    this.metadata = metadata;
    forgetReports();
  }

  /** A leader that stalled may lead on, though others have led, and lost what they committed. */
  private void forgetReports() {
    reports = new LogReports(metadata);
    since = node.nanos();
    restarted = metadata.lastChanges().restarted();
  }

  void onApplied() {
    if (restarted != metadata.lastChanges().restarted()) {
      forgetReports();
      // Each node would otherwise learn of this leader, and report, only at its next heartbeat.
      node.peers()
          .sendToAll(
              metadata.nodes().stream().map(NodeStatus::id).toList(),
              PeerMessage.Update.from(metadata, restarted - RESTART_CHANGES, node.id()));
    }
  }

  /**
   * From an admitted disk that follows this metadata. Until it has saved the restart, it may yet
   * take a lost directory from another node.
   */
  void hear(PeerMessage.Heartbeat heartbeat) {
    if (heartbeat.savedVersion() >= restarted) {
      reports.hear(heartbeat);
    }
    for (Adopted log : heartbeat.adopted()) {
      if (!log.strays().isEmpty() && !log.strays().unknownTo(metadata).isEmpty()) {
        strays = log.strays();
      }
    }
  }

  void onOffer(PeerMessage.Offer latest) {
    offer = latest;
    offerers.put(latest.node(), latest.incarnation());
  }

  /** Sends the merged metadata to the nodes that have yet to follow it. */
  void tellUnseenNodes() {
    LastChanges last = metadata.lastChanges();
    if (last.hasRecovered() && node.nanos() >= tellAt) {
      tellAt = node.nanos() + REPORT_NANOS;
      List<Integer> unseen =
          metadata.nodes().stream().map(NodeStatus::id).filter(last::isUnseen).toList();
      if (!unseen.isEmpty()) {
        var whole = PeerMessage.Update.from(metadata, PeerMessage.Update.WHOLE, node.id());
        node.peers().sendToAll(unseen, new PeerMessage.Invitation(whole));
      }
    }
  }

  /** Whether a log waits for that node, and this disk's admission may be among the lost changes. */
  boolean awaitsLaterDisk(int id, long incarnation) {
    return metadata.lastChanges().isInDoubt()
        && incarnation > metadata.incarnationOf(id)
        && reports.awaited().anyMatch(it -> it == id);
  }

  /** Whether a node that has yet to be heard may know that this stranger's disk was admitted. */
  boolean mayYetAdmit(int stranger) {
    if (metadata.node(stranger).isPresent()) {
      strangers.add(stranger);
    }
    return metadata.lastChanges().isInDoubt() && !reports.awaited().allMatch(strangers::contains);
  }

  /** Refuses a decision that would give out an ID too soon. */
  Decisions.Decision permit(Decisions.Decision decision) {
    if (!metadata.lastChanges().isInDoubt()
        || decision.changes().stream().noneMatch(Change::givesId)) {
      return decision;
    }
    List<Integer> awaited = reports.awaited().distinct().sorted().toList();
    String wayOut =
        awaited.stream()
            .filter(conflicts::containsKey)
            .map(it -> "Node " + it + " is refused: " + conflicts.get(it))
            .findFirst()
            .orElse("Start them; or if one is gone for good, 'braid node drain' it");
    return Decisions.Decision.refuse(
        Problem.Code.UNAVAILABLE,
        "the controller has restarted, and nodes "
            + awaited
            + " may know of topics or groups that it has lost. "
            + wayOut);
  }

  /** What to commit next, before any other change. A refusal is sent only after a commit. */
  Optional<Change> decide(Consumer<Runnable> afterCommit) {
    PeerMessage.Offer taken = offer;
    offer = null;
    if (taken != null && !isEarly(taken.node())) {
      try {
        Optional<Change> recovered = recover(taken);
        if (recovered.isPresent()) {
          return recovered;
        }
      } catch (ConflictException e) {
        afterCommit.accept(() -> refuse(taken, e));
      }
    }
    boolean heard = metadata.lastChanges().isInDoubt() && reports.awaited().findAny().isEmpty();
    return heard ? Optional.of(new Change.LogsHeard()) : listStrays();
  }

  private Optional<Change> listStrays() {
    Strays unknown = strays.isEmpty() ? strays : strays.unknownTo(metadata);
    strays = Strays.NONE;
    if (unknown.isEmpty()) {
      return Optional.empty();
    }
    try {
      Change change = fitting(MetadataMerge.withStrays(metadata, unknown, node.clock().millis()));
      node.marks().hit("controller.strays_listed");
      return Optional.of(change);
    } catch (ConflictException e) {
      LOG.warn("a log has lanes that cannot be listed: {}", e.getMessage());
      return Optional.empty();
    }
  }

  private static Change.Recovered fitting(Change.Recovered change) throws ConflictException {
    if (ClusterMetadata.Image.CODEC.encode(change.image()).length
        > ControllerLeader.DECISION_BYTES) {
      throw new ConflictException("its directory is too large to commit");
    }
    return change;
  }

  /** The node's own logs may be waiting for it. */
  private boolean isEarly(int from) {
    return node.nanos() - since < REPORT_NANOS
        && metadata.logsOfLanes().stream()
            .filter(log -> log.voters().stream().noneMatch(it -> it.node() == from))
            .anyMatch(log -> !reports.isLed(log.id()));
  }

  private Optional<Change> recover(PeerMessage.Offer taken) throws ConflictException {
    Fork fork = new Fork(taken.node(), taken.directory().toDirectory(), metadata);
    ClusterMetadata admitting =
        awaitsLaterDisk(taken.node(), taken.incarnation()) ? fork.ofNode() : metadata;
    // One stranger may be a node that a restore missed. Those that have a log's majority are owed
    // it.
    boolean believed =
        taken.incarnation() == admitting.incarnationOf(taken.node())
            || fork.hasIntactLog(
                id -> offerers.getOrDefault(id, -1L) == fork.ofNode().incarnationOf(id));
    if (!believed || !fork.mayRecover()) {
      return Optional.empty();
    }
    Change.Recovered recovered =
        fitting(new MetadataMerge(fork, reports).merge(node.clock().millis()));
    tellAt = 0;
    LOG.warn("the controller had lost changes, and takes them back from node {}", taken.node());
    node.marks().hit("controller.changes_recovered");
    return Optional.of(recovered);
  }

  private void refuse(PeerMessage.Offer taken, ConflictException conflict) {
    if (!conflict.getMessage().equals(conflicts.put(taken.node(), conflict.getMessage()))) {
      LOG.warn(
          "node {} has another history, and is refused: {}", taken.node(), conflict.getMessage());
    }
    node.peers()
        .send(
            taken.node(),
            new PeerMessage.OfferRefused(
                taken.incarnation(), conflict.getMessage(), conflict.isForGood()));
  }
}
