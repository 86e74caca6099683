package dev.braid.broker.replica;

import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.recovery.HistoryCheck;
import dev.braid.broker.recovery.MembersCheck;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Outage;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The replica behind a {@link LogHandle}: it follows the metadata, and checks what it hears. */
final class HostedLog {
  final int id;
  final ReplicaId self;
  final Replica replica;

  /** Null for the controller's log. */
  final LaneLog lanes;

  private final LogContext node;
  private final HostedLogs logs;
  private final HistoryCheck history;
  private final Consumer<LogHandle.Event> events;
  private boolean closed;

  HostedLog(
      LogLoop loop,
      int id,
      ReplicaId self,
      String folder,
      LogHandle.ControllerMaker maker,
      Consumer<LogHandle.Event> events) {
    this.node = loop.node;
    this.logs = loop.logs;
    this.id = id;
    this.self = self;
    this.events = events;
    ReplicaContext context =
        new ReplicaContext(
            id,
            self,
            node.host(),
            node.settings().log(),
            node.marks(),
            node.facts()::machineOf,
            this::send);
    ReplicaContext shared =
        context.in(node.format(), () -> node.facts().loads().room().leaderOf(id));
    Function<StateMachine, Replica> replicas =
        machine -> new Replica(shared, node.disk(), folder, machine);
    if (id == Ids.CONTROLLER_LOG) {
      lanes = null;
      replica = maker.make(replicas, context.epochs());
    } else {
      lanes = new LaneLog(node, context, replicas, loop.workers, loop.rewrites, loop.seals);
      replica = lanes.replica();
      replica.setReserveBytes(node.tuning().diskReserveBytes());
    }
    history =
        new HistoryCheck(node, context, replica, Optional.ofNullable(lanes), this::actOnVerdict);
  }

  void start() {
    logs.add(this);
    replica.start();
  }

  private void send(ReplicaId to, long epoch, LogMessage message) {
    node.peers()
        .send(
            to.node(),
            new PeerMessage.OfLog(
                id, self.generation(), to.generation(), epoch, catalogFor(message), message));
  }

  /** The catalog that the receiver must have saved before it takes this message. */
  private History.Point catalogFor(LogMessage message) {
    boolean hasState =
        (message instanceof LogMessage.Append append && !append.frames().isEmpty())
            || message instanceof LogMessage.CheckpointChunk;
    return hasState && id != Ids.CONTROLLER_LOG ? node.facts().savedCatalog() : History.Point.START;
  }

  void receive(ReplicaId from, long epoch, LogMessage message) {
    if (closed) {
      return;
    }
    history.receive(from, epoch, message);
    if (history.hasFailed() || message instanceof LogMessage.OfHistory) {
      actOnVerdict();
    }
  }

  void onReadToCompare(int from, PeerMessage.ReadToCompare question) {
    if (question.log() == id && !closed) {
      history.onQuestion(from, question);
    }
  }

  void onCopierAnswer(PeerMessage.CopierAnswer answer) {
    history.onRead(answer);
  }

  private void actOnVerdict() {
    if (!closed && history.hasFailed()) {
      events.accept(LogHandle.Event.LOST);
      close(false);
    } else if (!closed && history.isKept()) {
      events.accept(LogHandle.Event.KEPT);
    }
  }

  void follow() {
    direct();
    if (replica.mayBeDeleted() && history.allowsDeleting()) {
      close(true);
      events.accept(LogHandle.Event.DELETED);
    }
  }

  void direct() {
    long version = node.metadata().version();
    node.metadata()
        .log(id)
        // A directory that is older than the replica may name founders that were since given up on.
        .filter(log -> log.term() > 0 || self.generation() <= version)
        .ifPresent(
            log -> {
              replica.direct(log, version);
              replica.arbitrate(node.metadata().arbitrations().of(id), outageOf(log));
            });
  }

  /**
   * A restart on one of the controller's nodes, while another of them is out, stops the controller.
   * So a log that is wholly on those nodes, as its own is, could use no pledge.
   */
  private Outage outageOf(LogInfo log) {
    boolean useful = MembersCheck.countOnTheController(node, log.voters()) < log.voters().size();
    return new Outage(
        log.voters().stream()
            .filter(
                it -> useful && node.metadata().node(it.node()).filter(NodeStatus::up).isEmpty())
            .toList(),
        node.facts().controllerAnswers(node.nanos()));
  }

  void strandIfAVoter() {
    if (replica.voters().contains(self)) {
      events.accept(LogHandle.Event.STRANDED);
      close(false);
    }
  }

  void close(boolean delete) {
    if (!closed) {
      closed = true;
      logs.remove(this);
      replica.close(delete);
    }
  }

  boolean isClosed() {
    return closed;
  }
}
