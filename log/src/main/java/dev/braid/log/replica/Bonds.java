package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.Pledge;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The {@linkplain Pledge pledges} that bind a replica. After a restart it learns of them from their
 * holders. They are on its disk only for the sake of a vouch, which skips those testimonies.
 */
final class Bonds {
  /** A holder that has not answered for this long is given up on. */
  private static final long OVERDUE_NANOS = 300 * Clock.MILLISECOND;

  private static final class State {
    Pledge.Bond bond;

    /** Only the disk has told of it, which may be an old copy. */
    boolean fromDisk;

    /** An operator has vouched, and the holder has not been heard since. */
    boolean waived;

    /** 0 until the release is wanted. */
    long nonce;

    long askedAt;
  }

  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final Map<ReplicaId, State> byHolder = new TreeMap<>();
  private boolean loaded;
  private boolean vouched;
  private boolean changed;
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

  void load(List<Pledge.Bond> saved) {
    for (Pledge.Bond bond : saved) {
      if (!loaded && !byHolder.containsKey(bond.holder())) {
        State state = bind(bond);
        state.fromDisk = true;
        state.waived = vouched;
      }
    }
    loaded = true;
  }

  /** The testimonies have shown every pledge that can still be used. */
  void onTestified() {
    endIf((state, _) -> state.fromDisk);
  }

  /** A replica has one pledge at a time, which it may renew until it asks for its release. */
  boolean mayPledge(ReplicaId holder, ReplicaId against) {
    return byHolder.values().stream()
        .allMatch(
            it ->
                it.nonce == 0
                    && it.bond.holder().equals(holder)
                    && it.bond.against().equals(against));
  }

  void add(Pledge.Bond bond) {
    var _ = bind(bond);
  }

  private State bind(Pledge.Bond bond) {
    State state = new State();
    State earlier = byHolder.put(bond.holder(), state);
    state.bond = bond;
    changed |= earlier == null || !earlier.bond.equals(bond);
    return state;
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
          seekRelease(state);
        }
      }
    }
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
      state.askedAt = context.nanos();
      askForRelease(state);
    }
  }

  void askAgain() {
    byHolder.values().stream().filter(it -> it.nonce != 0).forEach(this::askForRelease);
  }

  private void askForRelease(State state) {
    context.send(state.bond.holder(), new LogMessage.Release(state.nonce));
  }

  void onReleased(ReplicaId holder, long nonce) {
    endIf((state, bond) -> bond.holder().equals(holder) && state.nonce == nonce);
  }

  void onAnnulled(long version) {
    endIf((_, bond) -> bond.version() < version);
  }

  /** No pledge is used once its holder has been removed, nor needed once the other has. */
  void onMembers(Members committed) {
    endIf(
        (_, bond) ->
            committed.index() > bond.membersIndex()
                && !committed.voters().containsAll(List.of(bond.holder(), bond.against())));
  }

  void onVouch() {
    vouched = true;
    byHolder.values().forEach(it -> it.waived = true);
  }

  /** Where nobody can annul a pledge, an operator's word that its holder is gone must do. */
  void endWaived() {
    if (byHolder.values().stream().anyMatch(it -> it.waived && isOverdue(it))) {
      context.marks().hit("log.pledge_waived");
      endIf((state, _) -> state.waived && isOverdue(state));
    }
  }

  /** Those whose holders do not answer. */
  Stream<Pledge.Bond> overdue() {
    return byHolder.values().stream().filter(this::isOverdue).map(it -> it.bond);
  }

  private boolean isOverdue(State state) {
    return state.nonce != 0 && context.nanos() - state.askedAt > OVERDUE_NANOS;
  }

  private void endIf(BiPredicate<State, Pledge.Bond> ended) {
    changed |= byHolder.values().removeIf(it -> ended.test(it, it.bond));
  }

  /** Says whether the disk has them already. Not while the folder is being recovered. */
  boolean save() {
    if (changed) {
      changed = false;
      writing++;
      folder.saveBonds(byHolder.values().stream().map(it -> it.bond).toList(), () -> writing--);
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
