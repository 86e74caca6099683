package dev.braid.broker.node;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas on this node: those on its disk, and those that the metadata says it should have.
 */
public final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);
  private static final String FOLDER = "log-\\d{1,4}-\\d{1,18}";

  private static final long STALL_NANOS = 30 * Clock.SECOND;

  private record Hosted(ReplicaId id, Replica replica) {}

  private final NodeContext node;
  private final WorkerRegistry workers;
  private final MetadataCache metadataCache;
  private final Map<Integer, Hosted> hosted = new TreeMap<>();
  private final Map<Integer, LaneLog> laneLogs = new TreeMap<>();
  private final Supplier<List<NodeReport.OfUsage>> connections;
  private @Nullable Controller controller;

  public Replicas(
      NodeContext node,
      WorkerRegistry workers,
      MetadataCache metadataCache,
      Supplier<List<NodeReport.OfUsage>> connections) {
    this.connections = connections;
    this.node = node;
    this.workers = workers;
    this.metadataCache = metadataCache;
  }

  /**
   * Opens what is on the disk, without waiting for the metadata: this node may host the controller.
   */
  public void start() {
    List<String[]> folders =
        node.disk().folders().stream()
            .filter(name -> name.matches(FOLDER))
            .map(name -> name.split("-"))
            .sorted(Comparator.comparingLong(parts -> Long.parseLong(parts[2])))
            .toList();
    folders.forEach(parts -> host(Integer.parseInt(parts[1]), Long.parseLong(parts[2])));
  }

  /** Founds the controller's log, if this node is one of its founders. */
  void found(List<ReplicaId> founders) {
    if (founders.contains(new ReplicaId(node.id(), 0))) {
      host(Ids.CONTROLLER_LOG, 0);
      requireNonNull(hosted.get(Ids.CONTROLLER_LOG))
          .replica
          .direct(LogInfo.founding(Ids.CONTROLLER_LOG, founders), 0);
    }
  }

  public void onMetadataChanged() {
    node.metadata().logs().forEach(this::follow);
    leaders().forEach(Leader::onMetadataChanged);
  }

  /** Called periodically, since a replica's own log decides when the replica may be deleted. */
  void deleteReplaced() {
    List.copyOf(hosted.keySet()).forEach(id -> node.metadata().log(id).ifPresent(this::follow));
  }

  /** A node has one replica of a log at most, so a new one waits until the old one may go. */
  private void follow(LogInfo log) {
    direct(log);
    if (hosted.containsKey(log.id()) && hosted.get(log.id()).replica.mayBeDeleted()) {
      drop(log.id());
    }
    for (ReplicaId replica : log.replicas()) {
      if (replica.node() == node.id() && !hosted.containsKey(log.id())) {
        host(log.id(), replica.generation());
        direct(log);
      }
    }
  }

  private void direct(LogInfo log) {
    Hosted here = hosted.get(log.id());
    long version = node.metadata().version();
    // Metadata that is older than the replica may name first replicas that have since been
    // replaced.
    if (here != null && (log.term() > 0 || here.id.generation() <= version)) {
      here.replica.direct(log, version);
    }
  }

  private void host(int log, long generation) {
    Hosted here = hosted.get(log);
    if (here != null && here.id.generation() >= generation) {
      return;
    } else if (here != null) {
      drop(log);
    }
    ReplicaId id = new ReplicaId(node.id(), generation);
    ReplicaContext context =
        new ReplicaContext(
            log,
            id,
            node.host(),
            node.settings().log(),
            node.diskBudget(),
            node.counters(),
            (to, message) ->
                node.peers()
                    .send(
                        to.node(),
                        new PeerMessage.OfLog(log, generation, to.generation(), message)));
    Function<StateMachine, Replica> replicas =
        machine -> new Replica(context, node.disk(), "log-" + log + "-" + generation, machine);
    Replica replica;
    if (log == Ids.CONTROLLER_LOG) {
      controller = new Controller(node, replicas, metadataCache::heartbeatSoon);
      replica = controller.replica();
    } else {
      laneLogs.put(log, new LaneLog(node, log, replicas, workers, metadataCache));
      replica = laneLogs.get(log).replica();
      replica.setReserveBytes(node.tuning().diskReserveBytes());
    }
    hosted.put(log, new Hosted(id, replica));
    replica.start();
  }

  private void drop(int log) {
    LOG.info("log {}: this node's replica has been replaced, and is deleted", log);
    node.counters().hit("node.replica_dropped");
    requireNonNull(hosted.remove(log)).replica.close(true);
    laneLogs.remove(log);
    controller = log == Ids.CONTROLLER_LOG ? null : controller;
  }

  void onMessage(int from, PeerMessage.OfLog message) {
    if (message.log() == Ids.CONTROLLER_LOG
        && node.metadata().version() == 0
        && message.message() instanceof LogMessage.Inquire) {
      // With no controller yet, this node learns from its peers that it is a founder.
      host(Ids.CONTROLLER_LOG, message.toGeneration());
    }
    Hosted here = hosted.get(message.log());
    if (here != null && here.id.generation() == message.toGeneration()) {
      here.replica.receive(new ReplicaId(from, message.fromGeneration()), message.message());
    } else if (message.message() instanceof LogMessage.Inquire inquire && wasDeleted(message)) {
      // A learner may be deleted while still a member, and restarting replicas still ask for its
      // status.
      LogInfo log = node.metadata().log(message.log()).orElseThrow();
      var gone =
          LogMessage.LogStatus.ofDeleted(
              inquire.nonce(), new Members(log.membersIndex(), log.voters(), List.of()));
      node.peers()
          .send(
              from,
              new PeerMessage.OfLog(
                  message.log(), message.toGeneration(), message.fromGeneration(), gone));
    }
  }

  private boolean wasDeleted(PeerMessage.OfLog message) {
    ReplicaId addressee = new ReplicaId(node.id(), message.toGeneration());
    return addressee.generation() <= node.metadata().version()
        && node.metadata()
            .log(message.log())
            .filter(log -> log.term() > 0 && !log.replicas().contains(addressee))
            .isPresent();
  }

  /** Null unless this node leads the log. */
  @Nullable Leader leaderOf(int log) {
    LaneLog laneLog = laneLogs.get(log);
    return laneLog == null ? null : laneLog.leader();
  }

  Stream<Leader> leaders() {
    return laneLogs.values().stream().map(LaneLog::leader).filter(Objects::nonNull);
  }

  Optional<LaneLog> laneLog(int log) {
    return Optional.ofNullable(laneLogs.get(log));
  }

  Optional<Controller> controller() {
    return Optional.ofNullable(controller);
  }

  public Stream<Replica> all() {
    return hosted.values().stream().map(Hosted::replica);
  }

  Routes routeTo(int log) {
    return routeTo(node, log, Optional.ofNullable(hosted.get(log)).map(Hosted::replica));
  }

  /**
   * Who leads, according to this node's replica; or to the metadata, if that knows a later term.
   */
  static Routes routeTo(NodeContext node, int log, Optional<Replica> replica) {
    Optional<Routes.ToLog> listed = node.metadata().routing().toLog(log);
    Optional<Routes.ToLog> own =
        replica
            .filter(it -> it.isOpen() && it.term() >= listed.map(Routes.ToLog::term).orElse(0))
            .map(
                it ->
                    new Routes.ToLog(
                        log,
                        it.term(),
                        it.leader(),
                        it.voters().stream().map(ReplicaId::node).toList()));
    return node.metadata().routing().to(List.of(), own.or(() -> listed).stream().toList());
  }

  /** The changes in the logs led here that the metadata lacks. */
  List<MetadataChange> news() {
    Stream<MetadataChange> led =
        hosted.entrySet().stream()
            .filter(it -> it.getValue().replica.isServing())
            .flatMap(it -> reportOf(it.getKey(), it.getValue().replica));
    return Stream.concat(led, leaders().flatMap(Leader::news))
        .filter(node.metadata()::isNews)
        .toList();
  }

  /** The logs whose new replicas here make no progress, and should be placed elsewhere. */
  List<Integer> stalled() {
    return hosted.keySet().stream().filter(this::isStalled).toList();
  }

  private boolean isStalled(int log) {
    Hosted here = requireNonNull(hosted.get(log));
    return here.replica.stalledNanos() > STALL_NANOS
        && node.metadata().log(log).filter(it -> !it.voters().contains(here.id)).isPresent();
  }

  /**
   * A replacement has an extra voter for only one commit, which is not worth sending to every node.
   */
  private Stream<MetadataChange> reportOf(int log, Replica leader) {
    Members members = leader.views().getFirst();
    return members.voters().size() > node.metadata().founding().replicas()
        ? Stream.empty()
        : Stream.of(
            new MetadataChange.LogLed(
                log, node.id(), leader.term(), members.index(), members.voters()));
  }

  private List<NodeReport.OfUsage> usage() {
    List<NodeReport.OfUsage> usage = new ArrayList<>(node.quotas().report(node.metadata()));
    usage.addAll(connections.get());
    leaders().forEach(leader -> usage.addAll(leader.storage()));
    for (MemoryAccount it : node.host().memory().accounts()) {
      usage.add(
          new NodeReport.OfUsage(
              it.principal(), Resource.MEMORY_BYTES, it.heldBytes(), it.limitBytes()));
    }
    return usage;
  }

  public NodeReport report() {
    return new NodeReport(
        node.id(),
        node.metadata().version(),
        node.disk().freeBytes(),
        node.clock().skewMillis(),
        all().map(Replica::report).toList(),
        leaders().flatMap(Leader::report).toList(),
        leaders().flatMap(Leader::quotas).toList(),
        usage(),
        workers.report(),
        node.counters().counts());
  }
}
