package dev.braid.broker.recovery;

import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node that has no place in the cluster's history. It may have the only copies of
 * acknowledged messages, so it first stops serving, and copies those into the cluster. It dials
 * with no introduction, so that nothing else of its history is believed. Until the copy is
 * complete, the cluster lists its folder ({@link FolderReport}).
 */
final class FinalCopy implements CopyTarget, Connection.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(FinalCopy.class);

  /** By then the replicas have closed their files. */
  private static final long SETTLE_NANOS = 500 * Clock.MILLISECOND;

  private static final long TICK_NANOS = SETTLE_NANOS / 10;

  /** It hears no news, so a log may have moved. The next start goes on from where it has got. */
  private static final long PATIENCE_NANOS = 30 * Clock.SECOND;

  private final NodeContext node;
  private final Map<Address, Connection> connections = new LinkedHashMap<>();
  private final ArrayDeque<ReplicaFolders.Name> folders = new ArrayDeque<>();
  private HostedReplicas replicas;
  private ClusterMetadata directory;
  private ForgottenTopics forgotten;
  private String refusal;
  private FolderReport report;
  private HistoryCopier copier;

  /** Those whose replicas here had applied their last entries. */
  private List<Integer> committedLogs;

  /** Null until nothing more is to be copied. */
  private String lastWords;

  private boolean leftSome;
  private long heardAt;

  public FinalCopy(NodeContext node) {
    this.node = node;
  }

  public void onStarted(HostedReplicas hosted) {
    replicas = hosted;
  }

  public boolean hasBegun() {
    return directory != null;
  }

  /** The node ends with the refusal, unless that cluster comes to have all its messages. */
  void begin(ClusterMetadata cluster, RuntimeException why) {
    if (hasBegun()) {
      return;
    }
    endWithNoCopy(cluster, why);
    forgotten = new ForgottenTopics(node.metadata(), cluster);
    if (!forgotten.isEmpty() || cluster.topics().stream().anyMatch(it -> hasTopic(it.id()))) {
      lastWords = null;
      LOG.warn("the cluster has another history: this node copies its messages there, and stops");
      node.marks().hit("node.final_copy");
    }
  }

  /** The node ends with the refusal, once that cluster has listed its folder. */
  void endWithNoCopy(ClusterMetadata cluster, RuntimeException why) {
    if (!hasBegun()) {
      directory = cluster;
      refusal = why.getMessage();
      lastWords = refusal;
      report = new FolderReport(node);
      heardAt = node.nanos();
      node.loop().execute(() -> replicas.closeAll(this::onReplicasClosed));
    }
  }

  private void onReplicasClosed(List<NodeReport.OfReplica> closed) {
    committedLogs =
        closed.stream()
            .filter(it -> it.lastIndex() > 0 && it.appliedIndex() == it.lastIndex())
            .map(NodeReport.OfReplica::log)
            .toList();
    if (lastWords == null) {
      node.loop().schedule(SETTLE_NANOS, this::start);
    }
    reportOrEnd();
  }

  private void reportOrEnd() {
    if (lastWords != null && (report.isOver() || node.nanos() - heardAt > PATIENCE_NANOS)) {
      throw new WrongFolderException(lastWords);
    }
    report.sendTo(connectionsTo(Ids.CONTROLLER_LOG));
    node.loop().schedule(TICK_NANOS, this::reportOrEnd);
  }

  private void start() {
    List<TopicInfo> missing = forgotten.missingFrom(directory);
    if (!missing.isEmpty() && node.nanos() - heardAt < PATIENCE_NANOS) {
      var catalog = new Command.Adopt(0, 0, missing, List.of(), List.of());
      send(new PeerMessage.CopyIn(Ids.CONTROLLER_LOG, 0, catalog));
      node.loop().schedule(SETTLE_NANOS, this::start);
      return;
    }
    replicas.folders().inUse().stream()
        .filter(it -> ReplicaFolders.hasMessages(it.text()))
        .forEach(folders::add);
    leftSome = replicas.folders().allSetAside().stream().anyMatch(ReplicaFolders::hasMessages);
    tick();
  }

  private void tick() {
    if (copier == null || copier.state() != HistoryCopier.State.COPYING) {
      leftSome |= copier != null && copier.state() == HistoryCopier.State.LEFT;
      heardAt = node.nanos();
      if (folders.isEmpty()) {
        lastWords = leftSome ? refusal : onCopied();
        return;
      }
      copier = new HistoryCopier(node, folders.remove(), this);
      copier.start();
    } else if (node.nanos() - heardAt > PATIENCE_NANOS) {
      copier.end(HistoryCopier.State.LEFT);
    }
    node.loop().schedule(TICK_NANOS, this::tick);
  }

  private String onCopied() {
    report.onCopied();
    return "this node has another history than its cluster, which now has all its messages. Groups"
        + " may get them late, or again. Start the node on an empty folder, unless another"
        + " has taken its place. Before the copy: "
        + refusal;
  }

  @Override
  public ClusterMetadata directory() {
    return directory;
  }

  @Override
  public boolean hasTopic(int id) {
    if (forgotten.contains(id)) {
      return successorOf(id).isPresent();
    }
    var own = node.metadata().topic(id);
    return own.isPresent()
        && directory.topic(id).filter(it -> it.name().equals(own.get().name())).isPresent();
  }

  @Override
  public Optional<Integer> successorOf(int topic) {
    return forgotten.successorOf(topic, directory);
  }

  @Override
  public boolean isMerged() {
    return false;
  }

  @Override
  public boolean mayOnlyBeAheadOf(ReplicaFolders.Name folder) {
    return directory.hasPassed(node.metadata().point()) && !committedLogs.contains(folder.log());
  }

  @Override
  public void send(PeerMessage.ToLeader question) {
    byte[] frame = encode(question);
    connectionsTo(question.log()).forEach(it -> it.send(frame));
  }

  private Stream<Connection> connectionsTo(int log) {
    return directory.log(log).stream()
        .flatMap(it -> it.replicas().stream())
        .flatMap(it -> directory.node(it.node()).stream())
        .map(it -> connections.computeIfAbsent(it.info().address(), this::dial));
  }

  private Connection dial(Address address) {
    Connection connection = node.peers().connect(address, this);
    // The first frame of a peer lifts the limit on their size.
    connection.send(encode(new PeerMessage.Ping(0, new byte[0])));
    return connection;
  }

  /** A frame of this node's own format could raise the cluster's. */
  private byte[] encode(PeerMessage message) {
    return PeerMessage.CODEC.encode(message, Format.FIRST_ROLLING);
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    PeerMessage message;
    try {
      message = PeerMessage.CODEC.decode(frame);
    } catch (MalformedException welcomeOrGoodbye) {
      FormerVoterWatch.welcomeIn(frame).ifPresent(it -> report.onWelcome(from, it));
      return;
    }
    if (message instanceof PeerMessage.OfFolder committed) {
      report.onCommitted(committed);
    } else if (message instanceof PeerMessage.Update update && copier == null) {
      directory = update.toDirectory();
    } else if (message instanceof PeerMessage.CopierAnswer answer && copier.onAnswer(answer)) {
      heardAt = node.nanos();
    }
  }

  @Override
  public boolean expectsAnAnswer() {
    return false;
  }

  @Override
  public void onClosed(Connection closed) {
    connections.values().remove(closed);
  }
}
