package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.Pledge;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The {@linkplain Pledge pledges} that bind a replica. They are on its disk, and since that may be
 * an old copy, it also learns of them from their holders.
 *
 * <p>A release speaks only for the process that gives it. An earlier process of the holder may
 * still run, cut off, with the pledge in its memory. Such an <em>orphan</em> binds until it has
 * lapsed or been annulled.
 */
final class Bonds {
  /** A holder that has not answered for this long is given up on. */
  private static final long OVERDUE_NANOS = 300 * Clock.MILLISECOND;

  /** A tenth longer than the lease, for clocks that run at different speeds. */
  private static final long LAPSED_NANOS = Pledge.LEASE_NANOS * 11 / 10;

  private static final long NEVER = Long.MIN_VALUE;

  private static final class State {
    Pledge.Bond bond;

    /** No pledge to that process is later than this; and none to any other than the next. */
    long pledgedAt;

    long orphanedAt = NEVER;

    /** 0 until the release has been asked for. */
    long nonce;

    boolean released;

    /** Since when it has been in the way. */
    long wantedAt = NEVER;

    /** An operator has vouched, and the holder has not been heard since. */
    boolean waived;

    /** The holder has that process now, or 0 if none is known. */
    void noteProcess(long process) {
      orphanedAt = process != 0 && process == bond.process() ? orphanedAt : pledgedAt;
    }

    Pledge.Bond toSave() {
      return orphanedAt == NEVER ? bond : bond.withProcess(0);
    }
  }

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final Map<ReplicaId, State> byHolder = new TreeMap<>();

  /** As last written; null until the disk has been read. */
  private List<Pledge.Bond> saved;

  private boolean vouched;
  private int writing;

  Bonds(ReplicaContext context, ReplicaFolder folder) {
    this.context = context;
    this.folder = folder;
  }

  /** The same context, but that it sends no Raft message to a replica that is shunned. */
  ReplicaContext enforcedIn(ReplicaContext given) {
    return given.sendingBy(
        (to, epoch, message) -> {
          if (!(message instanceof LogMessage.OfRaft && shuns(to))) {
            given.transport().send(to, epoch, message);
          }
        });
  }

  boolean shuns(ReplicaId peer) {
    if (!byHolder.isEmpty()) {
      for (State state : byHolder.values()) {
        if (state.bond.against().equals(peer)) {
          return true;
        }
      }
    }
    return false;
  }

  Stream<ReplicaId> shunned() {
    return byHolder.values().stream().map(it -> it.bond.against());
  }

  void load(List<Pledge.Bond> found) {
    if (saved == null) {
      found.forEach(this::add);
      byHolder.values().forEach(it -> it.waived = vouched);
    }
    saved = found;
  }

  /** A replica has one holder at a time. It may renew its pledge unless a release is under way. */
  boolean mayPledge(ReplicaId holder, ReplicaId against) {
    return byHolder.values().stream()
        .allMatch(
            it ->
                (it.nonce == 0 || it.released)
                    && it.bond.holder().equals(holder)
                    && it.bond.against().equals(against));
  }

  void add(Pledge.Bond bond) {
    State state = new State();
    State earlier = byHolder.put(bond.holder(), state);
    state.bond = bond;
    state.pledgedAt = context.nanos();
    if (earlier != null) {
      if (!earlier.released) {
        earlier.noteProcess(bond.process());
      }
      state.orphanedAt = earlier.orphanedAt;
    }
  }

  /** A renewal must not be older than what it renews, though the directory was rolled back. */
  long versionFor(long known) {
    return byHolder.values().stream().mapToLong(it -> it.bond.version()).reduce(known, Math::max);
  }

  /** That peer takes part in the log, so it should be shunned no longer. */
  void onPresent(ReplicaId peer) {
    if (!byHolder.isEmpty()) {
      for (State state : byHolder.values()) {
        state.waived &= !state.bond.holder().equals(peer);
        if (state.bond.against().equals(peer)) {
          wantEnded(state);
        }
      }
    }
  }

  private void wantEnded(State state) {
    if (state.wantedAt == NEVER) {
      state.wantedAt = context.nanos();
      seekRelease(state);
    }
  }

  /** The bond with that holder, unless every pledge to it is a lease that has lapsed. */
  Optional<Pledge.Bond> inForceWith(ReplicaId holder, boolean leased) {
    return Optional.ofNullable(byHolder.get(holder))
        .filter(it -> !leased || context.nanos() - it.pledgedAt <= LAPSED_NANOS)
        .map(it -> it.bond);
  }

  void onReplaced(ReplicaId holder) {
    wantEnded(byHolder.get(holder));
  }

  /** The pledge would go with its holder, but the bond would stay. */
  void onLeaving(ReplicaId holder) {
    if (byHolder.containsKey(holder)) {
      seekRelease(byHolder.get(holder));
    }
  }

  private void seekRelease(State state) {
    if (state.nonce == 0) {
      state.nonce = context.host().random().nextLong() | 1;
      askForRelease(state);
    }
  }

  private void askForRelease(State state) {
    if (state.nonce != 0 && !state.released) {
      context.send(state.bond.holder(), new LogMessage.Release(state.nonce));
    }
  }

  void onReleased(ReplicaId holder, long process, long nonce) {
    if (byHolder.containsKey(holder) && byHolder.get(holder).nonce == nonce) {
      onNotHeld(holder, process);
    }
  }

  /** That process holds no pledge of this replica's, and will take none that has been sent. */
  void onNotHeld(ReplicaId holder, long process) {
    State state = byHolder.get(holder);
    if (state != null && !state.released) {
      state.released = true;
      state.noteProcess(process);
      endIf(it -> it.released && it.orphanedAt == NEVER);
    }
  }

  void onAnnulled(long version) {
    endIf(it -> it.bond.version() < version);
  }

  /**
   * For a log in which pledges lapse. That alone frees nobody, since the holder may be the only
   * witness of an epoch. But if it is gone, an operator's word must do in place of its own.
   */
  void reviewLeases() {
    for (State state : List.copyOf(byHolder.values())) {
      if (state.waived && isOverdue(state) && !state.released) {
        context.marks().hit("log.pledge_waived");
        onNotHeld(state.bond.holder(), 0);
      }
      if (state.orphanedAt != NEVER && context.nanos() - state.orphanedAt > LAPSED_NANOS) {
        state.orphanedAt = NEVER;
      }
    }
    endIf(it -> it.released && it.orphanedAt == NEVER);
  }

  /** No pledge is used once its holder has been removed, nor needed once the other has. */
  void tick(Members committed) {
    endIf(
        it ->
            committed.index() > it.bond.membersIndex()
                && !committed.voters().containsAll(List.of(it.bond.holder(), it.bond.against())));
    byHolder.values().forEach(this::askForRelease);
    var _ = save();
  }

  void onVouch() {
    vouched = true;
    byHolder.values().forEach(it -> it.waived = true);
  }

  /** Those that keep it from a replica that is back. */
  Stream<Pledge.Bond> overdue() {
    return byHolder.values().stream().filter(this::isOverdue).map(it -> it.bond);
  }

  boolean isReleasedBy(ReplicaId holder) {
    return byHolder.get(holder).released;
  }

  private boolean isOverdue(State state) {
    return state.wantedAt != NEVER && context.nanos() - state.wantedAt > OVERDUE_NANOS;
  }

  private void endIf(Predicate<State> ended) {
    byHolder.values().removeIf(ended);
  }

  /** Says whether the disk has them already. Not while the folder is being recovered. */
  boolean save() {
    List<Pledge.Bond> bonds = byHolder.values().stream().map(State::toSave).toList();
    if (!bonds.equals(saved)) {
      saved = bonds;
      writing++;
      folder.saveBonds(bonds, () -> writing--);
    }
    return writing == 0;
  }

  void whenSaved(Runnable then) {
    if (save()) {
      then.run();
    } else {
      folder.bulk.sync(then);
    }
  }
}
