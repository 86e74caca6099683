package trial;

import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.microraft.model.persistence.*;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.time.*;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * MicroRaft groups on one event loop and one write-ahead file.
 *
 * <p>RaftStore.flush() returns at once, so all groups share syncs. Two gates restore what it
 * promises:
 *
 * <ol>
 *   <li>Every outgoing message except AppendEntriesRequest waits until the group's earlier writes
 *       are synced. (A leader's term is already durable, because its vote requests passed this
 *       gate.)
 *   <li>An incoming acknowledgement of index N waits until the leader's own entry N is synced. The
 *       commit index never exceeds the highest acknowledgement, so it never counts an unsynced
 *       copy.
 * </ol>
 *
 * Gate 2 needs two or more voters, and puts the leader's disk in every quorum.
 */
final class Raft implements Engine {
  private static final byte[] EMPTY = {};
  private final boolean blockingFlush = Boolean.getBoolean("blockingFlush");

  /**
   * Heartbeat settings are whole seconds; running the injected clock and timers faster divides
   * them.
   */
  private final int clockSpeed = Integer.getInteger("clockSpeed", 1);

  private final RaftConfig config =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(Integer.getInteger("heartbeatTimeout", 2))
          .setLeaderElectionTimeoutMillis(500)
          .setCommitCountToTakeSnapshot(Integer.getInteger("snapshotEvery", 1000))
          .setAppendEntriesRequestBatchSize(64)
          .setMaxPendingLogEntryCount(128)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();
  private final Clock clock =
      new Clock() {
        @Override
        public long millis() {
          return (1L << 40) + System.nanoTime() / 1000 * clockSpeed / 1000;
        }

        @Override
        public Instant instant() {
          return Instant.ofEpochMilli(millis());
        }

        @Override
        public ZoneId getZone() {
          return ZoneOffset.UTC;
        }

        @Override
        public Clock withZone(ZoneId zone) {
          return this;
        }
      };
  private final Map<Integer, Group> groups = new HashMap<>();
  private final int self;
  private final EventLoop loop;
  private final Net net;
  private final Wal wal;

  Raft(int self, EventLoop loop, Net net, Wal wal) {
    this.self = self;
    this.loop = loop;
    this.net = net;
    this.wal = wal;
  }

  @Override
  public void open(int log, Runnable whenLeading) {
    group(log).whenLeading = whenLeading;
  }

  @Override
  public void append(int log, byte[] entry, Consumer<Boolean> done) {
    group(log)
        .node
        .replicate(entry)
        .whenComplete((result, failure) -> done.accept(failure == null));
  }

  @Override
  public void receive(int from, ByteBuf frame) {
    RaftMessage message = Codec.decode(Codec.PEERS.get(from), frame);
    Group group = group((Integer) message.getGroupId());
    if (message instanceof AppendEntriesSuccessResponse ack) {
      wal.whenDurable(group.roundOf(ack.getLastLogIndex()), () -> group.node.handle(ack)); // gate 2
    } else {
      group.node.handle(message);
    }
  }

  private Group group(int log) {
    return groups.computeIfAbsent(log, Group::new);
  }

  private final class Group implements RaftStore, Transport, RaftNodeExecutor, StateMachine {
    final int log;
    final RaftNode node;

    /**
     * By index modulo length. A reused slot holds a later round, which only makes the gate
     * stricter.
     */
    final long[] entryRounds = new long[4096];

    long lastRound, appliedBytes;
    boolean lagging;
    Runnable whenLeading;

    Group(int log) {
      this.log = log;
      node =
          RaftNode.newBuilder()
              .setGroupId(log)
              .setLocalEndpoint(Codec.PEERS.get(self))
              .setInitialGroupMembers(Codec.PEERS)
              .setConfig(config)
              .setClock(clock)
              .setExecutor(this)
              .setTransport(this)
              .setStore(this)
              .setStateMachine(this)
              .build();
      node.start();
    }

    long roundOf(long index) {
      return entryRounds[(int) (index % entryRounds.length)];
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void submit(Runnable task) {
      loop.execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      loop.schedule(task, unit.toNanos(delay) / clockSpeed, TimeUnit.NANOSECONDS);
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      boolean firstElection = message instanceof PreVoteRequest && message.getTerm() == 1;
      if (firstElection && log % 3 != self) return; // leader placement
      Runnable send = () -> net.send((Integer) target.getId(), out -> Codec.encode(message, out));
      if (message instanceof AppendEntriesRequest) send.run();
      else wal.whenDurable(lastRound, send); // gate 1
    }

    @Override
    public boolean isReachable(RaftEndpoint peer) {
      return net.isConnected((Integer) peer.getId());
    }

    private long write(char type, int term, long index, Object body) {
      return lastRound = wal.append(type, log, term, index, (byte[]) body);
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      for (LogEntry e : entries) {
        entryRounds[(int) (e.getIndex() % entryRounds.length)] =
            write('E', e.getTerm(), e.getIndex(), e.getOperation());
      }
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
      write(
          'T',
          state.getTerm(),
          state.getVotedFor() == null ? -1 : (Integer) state.getVotedFor().getId(),
          EMPTY);
      flush();
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
      write('L', 0, self, EMPTY);
      flush();
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
      write('M', 0, 0, EMPTY);
      flush();
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk c) {
      write('S', c.getTerm(), c.getIndex(), c.getOperation());
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
      write('F', 0, index, EMPTY);
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
      write('U', 0, index, EMPTY);
    }

    @Override
    public void deleteSnapshotChunks(long index, int count) {
      write('D', 0, index, EMPTY);
    }

    @Override
    public void flush() {
      if (blockingFlush) wal.blockUntilDurable(lastRound);
    }

    @Override
    public Object getNewTermOperation() {
      return EMPTY;
    }

    @Override
    public Object runOperation(long index, Object operation) {
      byte[] entry = (byte[]) operation;
      boolean leading = Codec.PEERS.get(self).equals(node.getTerm().getLeaderEndpoint());
      if (leading && !wal.isDurable(roundOf(index)))
        Node.event("VIOLATION: committed before the leader's sync, log " + log);
      appliedBytes += entry.length;
      if (entry.length > 0) {
        noteLag(System.nanoTime() - ByteBuffer.wrap(entry).getLong());
      } else if (leading && node.getTerm().getTerm() > 1) {
        Node.event("new leader committed, log " + log);
      } else if (leading && whenLeading != null) {
        whenLeading.run();
      }
      return null;
    }

    private void noteLag(long ageNanos) {
      if (lagging && ageNanos < 50_000_000) Node.event("caught up, log " + log);
      lagging = ageNanos > (lagging ? 50_000_000 : 2_000_000_000);
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      chunks.accept(ByteBuffer.allocate(8).putLong(appliedBytes).array());
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {
      long bytes = ByteBuffer.wrap((byte[]) chunks.getFirst()).getLong();
      Node.event(
          "snapshot installed, log " + log + ", skipping " + (bytes - appliedBytes) + " bytes");
      appliedBytes = bytes;
    }
  }
}
