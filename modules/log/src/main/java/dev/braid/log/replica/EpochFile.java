package dev.braid.log.replica;

import dev.braid.log.Arbitration;
import dev.braid.log.Epochs;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.ReplicaContext;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Keeps a replica's {@link Epochs} and its bond on its disk, and fences the peers that they
 * supersede.
 */
final class EpochFile {
  private final ReplicaContext context;
  private final ReplicaFolder folder;
  private final Epochs epochs;
  private final Supplier<List<Members>> views;
  private final Supplier<Directive> directive;

  /** This replica's epoch as last written. Its messages carry it only once it is durable. */
  private long own;

  /** A vouch skips the inquiry and keeps the epoch, so a pledge must bind after a restart too. */
  private Optional<Arbitration.Bond> bond = Optional.empty();

  /** Whether this disk took the bond together with its epoch, and so has been bound throughout. */
  private boolean inherited;

  private Arbitration arbitration;
  private boolean changed;
  private int writing;

  EpochFile(
      ReplicaContext context,
      ReplicaFolder folder,
      Supplier<List<Members>> views,
      Supplier<Directive> directive) {
    this.directive = directive;
    this.views = views;
    this.context = context;
    this.folder = folder;
    this.epochs = context.epochs();
    this.arbitration = Arbitration.none(context.log());
  }

  void load(Recovery recovery) {
    recovery.epochs().forEach(it -> epochs.advance(it.replica(), it.epoch()));
    own = Math.max(own, epochs.of(context.self()));
    if (bond.isEmpty()) {
      bond = recovery.bond();
      inherited = recovery.isBondInherited();
    }
  }

  long own() {
    return own;
  }

  Optional<Arbitration.Bond> bond() {
    return bond;
  }

  Optional<Arbitration.Bond> inheritedBond() {
    return bond.filter(_ -> inherited);
  }

  void bind(Arbitration.Bond made) {
    bond = Optional.of(made);
    inherited = false;
    changed = true;
  }

  /** As last adopted. */
  Arbitration arbitration() {
    return arbitration;
  }

  /**
   * Whoever is released thereby learns of every epoch that was taken on its pledge. Of two disks
   * that took the same count, a witness remembers the one that it heard, or it would clear both.
   */
  void adopt(Arbitration latest) {
    arbitration = latest;
    for (Epochs.Latest it : latest.epochs()) {
      if (!it.replica().equals(context.self())) {
        changed |= epochs.advance(it.replica(), it.epoch());
      }
    }
    if (bond.isPresent() && bond.get().serial() < latest.slotOf(context.self()).serial()) {
      bond = Optional.empty();
      changed = true;
    }
  }

  /**
   * Notes a peer's epoch, and says whether its message may be acted on. A superseded peer may ask
   * and copy, and may testify that it has lost data. If it does more, it is told.
   */
  boolean admits(ReplicaId from, long epoch, LogMessage message) {
    changed |= epochs.advance(from, epoch);
    boolean fenced =
        epochs.isSuperseded(from, epoch)
            && (message instanceof LogMessage.OfRaft
                || (message instanceof LogMessage.Testimony testimony && !testimony.lost()));
    if (fenced) {
      context.send(from, new LogMessage.Superseded(epochs.of(from)));
    }
    return !fenced;
  }

  /**
   * Adopts what a witness has recorded of third replicas. Of two disks that took the same count,
   * only the one that an intact witness has recorded can have joined.
   */
  void learn(ReplicaId witness, LogMessage.Testimony testimony) {
    for (Epochs.Latest it : testimony.epochs()) {
      if (!it.replica().equals(context.self()) && !it.replica().equals(witness)) {
        changed |=
            testimony.lost()
                ? epochs.advance(it.replica(), it.epoch())
                : epochs.correct(it.replica(), it.epoch());
      }
    }
  }

  /**
   * Takes the next epoch, with a bond if one is given, and calls back once its messages carry it.
   */
  void claimAbove(long latest, Optional<Arbitration.Bond> toInherit, Runnable then) {
    long claim = Epochs.above(latest, context.host().random());
    own = claim;
    bond = toInherit.or(this::bond);
    inherited = toInherit.isPresent();
    changed = true;
    whenSaved(
        () -> {
          var _ = epochs.advance(context.self(), claim);
          then.run();
        });
  }

  /** Not while the folder is being recovered. */
  void save() {
    if (changed) {
      changed = false;
      List<ReplicaId> members = views.get().stream().flatMap(it -> it.all().stream()).toList();
      epochs.retain(it -> it.equals(context.self()) || isOrMayJoin(it, members));
      List<Epochs.Latest> saved = new ArrayList<>(epochs.all());
      saved.removeIf(it -> it.replica().equals(context.self()));
      saved.add(new Epochs.Latest(context.self(), own));
      writing++;
      folder.saveEpochs(
          new Recovery.SavedEpochs(saved, bond.stream().toList(), inherited), () -> writing--);
    }
  }

  boolean isSaved() {
    return own != 0 && writing == 0;
  }

  /** Its file is damaged. */
  void saveSoon() {
    changed = true;
  }

  void whenSaved(Runnable then) {
    save();
    if (writing == 0) {
      then.run();
    } else {
      folder.bulk.sync(then);
    }
  }

  /** Newcomers need not be added in the order in which they were chosen. */
  private boolean isOrMayJoin(ReplicaId replica, List<ReplicaId> members) {
    return members.contains(replica)
        || !directive.get().hasDropped(replica)
        || members.stream().allMatch(it -> it.generation() <= replica.generation());
  }
}
