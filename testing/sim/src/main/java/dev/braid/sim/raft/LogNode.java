package dev.braid.sim.raft;

import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Standing;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.sim.world.Machine;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The least process that can hold a replica: it follows the directory, and carries messages. */
final class LogNode implements Connection.Listener {
  private static final long TICK_NANOS = 50 * Clock.MILLISECOND;

  /** Connections are simply replaced this often, in case one has died unnoticed. */
  private static final long REDIAL_NANOS = 2 * Clock.SECOND;

  private record Envelope(ReplicaId from, ReplicaId to, long epoch, LogMessage message) {}

  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

  /** What all the nodes have in common. */
  record Setting(
      List<Machine> machines,
      LogSettings log,
      ClusterMetadata directory,
      Referee referee,
      Marks marks) {}

  private final int id;
  private final Setting setting;
  private final Machine machine;
  private final Host host;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final Map<Integer, Long> dialledAt = new HashMap<>();
  private int version;
  private ReplicaId self;
  private Tally tally;

  LogNode(int id, Setting setting) {
    this.id = id;
    this.setting = setting;
    this.machine = setting.machines.get(id - 1);
    this.host = machine.boot();
    this.version = setting.directory.version();
    machine.listen(this);
    host.loop().execute(this::tick);
  }

  Optional<Tally> tally() {
    return Optional.ofNullable(tally).filter(it -> machine.isUp());
  }

  void execute(Runnable task) {
    host.loop().execute(task);
  }

  void stop() {
    execute(() -> tally().ifPresent(it -> it.replica().setStanding(Standing.UNFIT)));
    host.loop().schedule(4 * TICK_NANOS, machine::kill);
  }

  private void tick() {
    ClusterMetadata directory = setting.directory;
    if (host.random().nextInt(4) == 0) {
      version = host.random().nextInt(version, directory.version() + 1);
    }
    LogInfo info = directory.at(version);
    if (tally != null && !info.replicas().contains(self)) {
      tally.replica().close(true);
      tally = null;
    }
    if (tally == null) {
      info.replicas().stream().filter(it -> it.node() == id).forEach(it -> open(it, info));
    } else {
      Replica replica = tally.replica();
      replica.direct(info, version);
      if (replica.isServing()) {
        directory.onReport(id, replica.term(), replica.views().getFirst());
      }
    }
    host.loop().schedule(TICK_NANOS, this::tick);
  }

  private void open(ReplicaId replicaId, LogInfo info) {
    self = replicaId;
    tally = new Tally(setting.referee, machine);
    var context =
        new ReplicaContext(
            ClusterMetadata.LOG,
            replicaId,
            host,
            setting.log,
            setting.marks,
            Integer::toString,
            (to, epoch, message) -> send(new Envelope(replicaId, to, epoch, message)));
    Replica replica = new Replica(context, machine.disk(), "log-" + self.generation(), tally);
    tally.attach(replica);
    replica.direct(info, version);
    replica.start();
  }

  private void send(Envelope envelope) {
    if (envelope.message instanceof LogMessage.Append append && machine.isUp()) {
      setting.referee.onLeading(envelope.from, append.term());
    }
    int node = envelope.to.node();
    long now = host.loop().nanos();
    if (!connections.containsKey(node) || now - dialledAt.get(node) > REDIAL_NANOS) {
      Connection fresh = host.network().connect(setting.machines.get(node - 1).address(), this);
      Optional.ofNullable(connections.put(node, fresh)).ifPresent(Connection::close);
      dialledAt.put(node, now);
    }
    connections.get(node).send(CODEC.encode(envelope));
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    Envelope envelope = CODEC.decode(frame);

    if (tally != null && envelope.to.equals(self)) {
      tally.replica().receive(envelope.from, envelope.epoch, envelope.message);
    }
  }

  @Override
  public void onClosed(Connection connection) {
    connections.values().remove(connection);
  }
}
