package dev.braid.broker.node;

import dev.braid.api.ErrorCode;
import dev.braid.broker.BrokerSettings;
import dev.braid.broker.access.AccessControl;
import dev.braid.broker.access.Rules;
import dev.braid.broker.cluster.ClusterClock;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Founding;
import dev.braid.broker.cluster.LoopStalls;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Peers;
import dev.braid.broker.cluster.Quotas;
import dev.braid.broker.cluster.WarmPeers;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.health.InboundLoad;
import dev.braid.broker.health.NetworkProbe;
import dev.braid.log.Counters;
import dev.braid.log.DiskBudget;
import dev.braid.log.LeaderFitness;
import dev.braid.log.Ticks;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Host;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node of a cluster, as a state machine on one loop. It is handed its clock, randomness, disk
 * and network, so the same code runs under Netty and in the simulator.
 */
public final class Broker implements Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Broker.class);
  private static final long MAINTENANCE_NANOS = Clock.SECOND;
  private static final long TRANSFER_TIMEOUT_NANOS = 3 * Clock.SECOND;

  /** A restarted node is not ready for this long, which clients need in order to dial it again. */
  private static final long REDIAL_NANOS = 1_500 * Clock.MILLISECOND;

  /** How long a node keeps running after its leadership transfers, to redirect clients. */
  private static final long SHUTDOWN_GRACE_NANOS = 300 * Clock.MILLISECOND;

  /** A revoked client is refused at once, and is disconnected once it has had time to learn why. */
  private static final long REVOCATION_NANOS = 5 * Clock.SECOND;

  private final NodeContext node;
  private final AccessControl access;
  private final InboundLoad inboundLoad = new InboundLoad();
  private final NetworkProbe networkProbe;
  private final WorkerRegistry workers;
  private final MetadataCache metadataCache;
  private final Replicas replicas;
  private final Dispatcher dispatcher;
  private final Map<Connection, Session> sessions = new HashMap<>();
  private long lastSession;
  private boolean started;
  private long readyAt;
  private long warmAt;
  private boolean warmingUp;
  private boolean stopping;
  private boolean wasDiskFull;

  public Broker(Host host, Disk disk, BrokerSettings settings) {
    ClusterMetadata metadata = new ClusterMetadata();
    Peers peers =
        new Peers(
            host, settings.self(), settings.seeds(), metadata, this::onOwnMessage, this::onRefused);
    node =
        new NodeContext(
            host,
            settings,
            disk,
            new DiskBudget(disk),
            new Counters(),
            metadata,
            peers,
            new Founding(settings.formatNodes(), host.loop().nanos()),
            new ClusterClock(host.loop(), settings.self().id()),
            new LoopStalls(host.loop()),
            new Quotas(host.loop()));
    networkProbe = new NetworkProbe(node, inboundLoad);
    access = new AccessControl(node);
    workers = new WorkerRegistry(node);
    metadataCache = new MetadataCache(node);
    replicas = new Replicas(node, workers, metadataCache, access::connections);
    dispatcher = new Dispatcher(node, replicas, workers, metadataCache, inboundLoad);
  }

  /**
   * Applies these access rules and this connection limit. The first call must come before {@link
   * #start}.
   */
  public void enforce(Rules rules, int connections) {
    access.enforce(rules, connections);
    dispatcher.onRulesChanged();
    node.loop().schedule(REVOCATION_NANOS, this::closeRevoked);
  }

  private void closeRevoked() {
    for (Session session : List.copyOf(sessions.values())) {
      session.authorizer.revocation().ifPresent(why -> session.end(why.code(), why.message()));
    }
  }

  public void start() {
    boolean founding = node.settings().formatNodes() > 0;
    readyAt = node.nanos() + (founding ? 0 : REDIAL_NANOS);
    warmAt = node.nanos() + (founding ? 0 : NodeContext.COLD_NANOS);
    metadataCache.start(
        replicas,
        () -> {
          started = true;
          tick();
          maintain();
        });
  }

  /**
   * While this node warms up, leadership is transferred to it only if there is no better replica.
   */
  public void setWarmingUp(boolean warmingUp) {
    this.warmingUp = warmingUp;
  }

  /** Transfers leadership of this node's logs, and calls back when the process may exit. */
  public void stop(Runnable done) {
    stopping = true;
    awaitLeadershipTransfers(node.nanos() + TRANSFER_TIMEOUT_NANOS, done);
  }

  private void awaitLeadershipTransfers(long deadline, Runnable done) {
    if (node.nanos() < deadline
        && replicas.all().anyMatch(replica -> replica.isServing() && replica.voters().size() > 1)) {
      node.loop().schedule(Ticks.NANOS, () -> awaitLeadershipTransfers(deadline, done));
    } else {
      // Late in the grace period, when the new leaders are known and clients have moved to them.
      node.loop()
          .schedule(
              SHUTDOWN_GRACE_NANOS * 2 / 3, () -> replicas.all().forEach(Replica::prepareToStop));
      node.loop().schedule(SHUTDOWN_GRACE_NANOS, done);
    }
  }

  /**
   * Whether this node is in the cluster, and each of its replicas has caught up and has a leader.
   */
  public boolean isReady() {
    ClusterMetadata metadata = node.metadata();
    return !stopping
        && node.nanos() >= readyAt
        && metadata.node(node.id()).filter(NodeStatus::up).isPresent()
        && !metadata.logsOfLanes().isEmpty()
        && metadata.logs().stream().allMatch(log -> log.term() > 0 || isSpare(log))
        && replicas
            .all()
            .map(Replica::report)
            .filter(it -> metadata.log(it.log()).filter(this::isSpare).isEmpty())
            .allMatch(
                it ->
                    it.role() == NodeReport.Role.LEADER
                        || (it.role() == NodeReport.Role.FOLLOWER && it.leader() != Ids.NO_NODE));
  }

  /** A log that was added after the founding has no lanes until it forms, and may never form. */
  private boolean isSpare(LogInfo log) {
    int founded = node.metadata().founding().nodes() * node.tuning().logsPerNode();
    return log.term() == 0 && log.id() > founded;
  }

  public ClusterView view() {
    return node.metadata().view();
  }

  public NodeReport report() {
    return replicas.report();
  }

  private void tick() {
    // If the controller cannot hear this node, it can neither repair this node's logs nor learn of
    // their seals.
    boolean listedAsDown = node.metadata().node(node.id()).filter(it -> !it.up()).isPresent();

    LeaderFitness.Reach reach =
        networkProbe.tick(
            replicas.all().mapToLong(Replica::appliedIndex).sum(),
            replicas.all().flatMap(replica -> replica.voters().stream()).map(ReplicaId::node));
    boolean cold = (warmingUp || node.nanos() < warmAt) && reach == LeaderFitness.Reach.CLEAR;
    LeaderFitness fitness =
        new LeaderFitness(
            !stopping && !listedAsDown,
            !node.isDiskFull(),
            cold ? LeaderFitness.Reach.DOUBTFUL : reach);
    replicas.all().forEach(replica -> replica.setFitness(fitness));
    replicas.leaders().forEach(leader -> leader.setFitness(fitness));
    metadataCache.tick();
    workers.prune();
    boolean idle = node.metadata().version() > 0 && replicas.all().allMatch(Replica::isIdle);
    long untilNext = Ticks.untilNext(node.loop(), idle);
    node.stalls().onTick(untilNext);
    node.loop().schedule(untilNext, this::tick);
  }

  private void logReserveCrossing() {
    if (node.isDiskFull() != wasDiskFull) {
      wasDiskFull = !wasDiskFull;
      LOG.warn(
          wasDiskFull
              ? "the disk is down to its reserve, with {} MiB free: this node refuses new messages"
                  + " until retention or a delete frees space"
              : "the disk is above its reserve again, with {} MiB free",
          node.disk().freeBytes() >> 20);
    }
  }

  private void maintain() {
    logReserveCrossing();
    dispatcher.maintainConnections();
    if (replicas.leaders().anyMatch(leader -> leader.load().messagesPerSecond() >= 1)) {
      WarmPeers.of(node.metadata(), node.id()).forEach(node.peers()::keepAlive);
    }
    node.clock().tick();
    replicas.deleteReplaced();
    node.loop().schedule(node.loop().untilNext(MAINTENANCE_NANOS), this::maintain);
  }

  private void onRefused(int peer) {
    replicas.all().forEach(replica -> replica.onRefused(peer));
  }

  private void onOwnMessage(PeerMessage message) {
    dispatcher.onPeerMessage(node.id(), message);
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (started) {
      inboundLoad.onFrame(frame);
      sessionOf(connection).onFrame(frame);
    } else {
      connection.close();
    }
  }

  @Override
  public void onOversized(Connection connection, long bytes) {
    sessionOf(connection)
        .end(
            ErrorCode.MALFORMED,
            "a frame of " + bytes + " bytes is over the limit of " + Limits.REQUEST_BYTES);
  }

  @Override
  public void onClosed(Connection connection) {
    Session session = sessions.remove(connection);
    if (session != null) {
      session.onClosed();
    }
  }

  private Session sessionOf(Connection connection) {
    return sessions.computeIfAbsent(
        connection,
        it -> new Session(node, dispatcher, it, access.authorizerFor(it), ++lastSession));
  }
}
