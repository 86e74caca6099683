package dev.braid.log.raft;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Commit;
import dev.braid.log.store.Entry;
import dev.braid.log.store.MemberChange;
import dev.braid.log.store.Tail;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.ReplicaId;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * MicroRaft's store and state machine, over our {@link Tail}.
 *
 * <p>Guard: its log lives on the heap, so its entries carry only their kind, and its snapshots
 * nothing. The bytes go straight to and from the tail, and the replica applies them from there.
 */
final class RaftStorage implements RaftStore, StateMachine {
  static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

  private static final byte[] NO_BODY = {};

  private final Tail tail;
  private final LongSupplier commitIndex;
  private final Supplier<Commit> commit;

  /** The body of the entry being proposed. */
  ByteWriter proposing;

  /** The entries of the request being handled, if one is. */
  List<Entry> arriving = List.of();

  /** MicroRaft logs and swallows what its callbacks throw. It is kept here, to be thrown after. */
  Throwable failure;

  RaftStorage(Tail tail, LongSupplier commitIndex, Supplier<Commit> commit) {
    this.tail = tail;
    this.commitIndex = commitIndex;
    this.commit = commit;
  }

  /** The replica counts as having voted in its term: it may have, and an old disk would not say. */
  RestoredRaftState restore(ReplicaId self, Checkpoint checkpoint) {
    RaftEndpoint local = new Endpoint(self);
    Members members = checkpoint.members();
    Point point = checkpoint.point();
    RaftGroupMembersView view = view(members.index(), members);
    SnapshotChunk chunk =
        MODEL
            .createSnapshotChunkBuilder()
            .setIndex(point.index())
            .setTerm(point.term())
            .setOperation(NO_BODY)
            .setSnapshotChunkCount(1)
            .setGroupMembersView(view)
            .build();
    SnapshotEntry snapshot =
        MODEL
            .createSnapshotEntryBuilder()
            .setIndex(point.index())
            .setTerm(point.term())
            .setSnapshotChunks(List.of(chunk))
            .setGroupMembersView(view)
            .build();
    return new RestoredRaftState(
        MODEL
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(local)
            .setVoting(members.voters().contains(self))
            .build(),
        view(0, members),
        MODEL
            .createRaftTermPersistentStateBuilder()
            .setTerm(tail.term())
            .setVotedFor(local)
            .build(),
        point.index() == 0 ? null : snapshot,
        tail.entriesAfter(point.index()).stream().map(RaftStorage::handleOf).toList());
  }

  private static RaftGroupMembersView view(long index, Members members) {
    return MODEL
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(index)
        .setMembers(Endpoint.all(members.all()))
        .setVotingMembers(Endpoint.all(members.voters()))
        .build();
  }

  static LogEntry handleOf(Entry entry) {
    Object operation =
        entry.kind() != Entry.Kind.MEMBERS
            ? entry.kind()
            : MODEL
                .createUpdateRaftGroupMembersOpBuilder()
                .setMode(modeOf(entry.change().step()))
                .setEndpoint(new Endpoint(entry.change().subject()))
                .setMembers(Endpoint.all(entry.members().all()))
                .setVotingMembers(Endpoint.all(entry.members().voters()))
                .build();
    return MODEL
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.point().term())
        .setOperation(operation)
        .build();
  }

  static MembershipChangeMode modeOf(MemberChange.Step step) {
    return switch (step) {
      case ADD_LEARNER -> MembershipChangeMode.ADD_LEARNER;
      case PROMOTE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
      case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
    };
  }

  private byte[] bodyOf(UpdateRaftGroupMembersOp change) {
    MemberChange.Step step =
        Arrays.stream(MemberChange.Step.values())
            .filter(it -> modeOf(it) == change.getMode())
            .findAny()
            .orElseThrow();
    List<ReplicaId> voters = Endpoint.idsOf(change.getVotingMembers());
    List<ReplicaId> learners =
        Endpoint.idsOf(change.getMembers()).stream().filter(id -> !voters.contains(id)).toList();
    return MemberChange.CODEC
        .in(tail.format())
        .encode(new MemberChange(step, Endpoint.idOf(change.getEndpoint()), voters, learners));
  }

  void guarded(Runnable callback) {
    try {
      callback.run();
    } catch (RuntimeException | Error e) {
      failure = failure == null ? e : failure;
      throw e;
    }
  }

  @Override
  public void persistLogEntries(List<LogEntry> handles) {
    guarded(() -> handles.forEach(this::persist));
  }

  private void persist(LogEntry handle) {
    Point point = new Point(handle.getTerm(), handle.getIndex());
    if (!arriving.isEmpty()) {
      tail.append(arriving.get((int) (point.index() - arriving.getFirst().index())));
    } else if (handle.getOperation() instanceof UpdateRaftGroupMembersOp change) {
      tail.create(point, commit.get(), Entry.Kind.MEMBERS, ByteWriter.holding(bodyOf(change)));
    } else {
      Entry.Kind kind = (Entry.Kind) handle.getOperation();
      tail.create(
          point, commit.get(), kind, kind == Entry.Kind.DATA ? proposing : new ByteWriter(0));
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    guarded(
        () -> {
          check(
              index > commitIndex.getAsLong(),
              "a committed entry is never cut off",
              index,
              commitIndex.getAsLong());
          tail.truncateFrom(index);
        });
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    guarded(() -> tail.setTerm(state.getTerm()));
  }

  /**
   * Returns at once, so that entries share syncs. {@link Raft} holds back whatever depends on them.
   */
  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int count) {}

  @Override
  public Object runOperation(long index, Object operation) {
    return null;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {
    chunks.accept(NO_BODY);
  }

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  @Override
  public Object getNewTermOperation() {
    return Entry.Kind.TERM;
  }
}
