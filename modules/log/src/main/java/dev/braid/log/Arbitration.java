package dev.braid.log;

import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the controller has committed for a log, so that it can do without a witness that is out
 * ({@code testing/models/pledge.pml}). The controller's own log has none.
 *
 * @param epochs those that the log's voters have reported, which they do while it has a pledge
 */
public record Arbitration(int log, List<Epochs.Latest> epochs, List<Slot> slots) {
  /** What a replica asks the controller to commit. Each is harmless if it comes late, or twice. */
  public sealed interface Request {}

  /**
   * The word of one process of a replica that no Raft message passes between it and another until
   * the controller has released it. Its testimony covers all that those two have done together, and
   * cannot go stale. So it stands in for that of either.
   */
  @Tag(1)
  public record Pledge(ReplicaId from, Bond bond, LogMessage.Testimony testimony)
      implements Request {
    public long epoch() {
      return testimony.epochOf(from);
    }

    public boolean concerns(ReplicaId replica) {
      return from.equals(replica) || bond.against.equals(replica);
    }

    /** What binds a replica that uses it: nothing, unless that is the pledger. */
    public Optional<Bond> bondOf(ReplicaId user) {
      return Optional.of(bond).filter(_ -> from.equals(user));
    }

    /** The same word, from the next process, which has inherited the bond. */
    public Pledge passedTo(long epoch) {
      return new Pledge(from, bond, testimony.withEpoch(new Epochs.Latest(from, epoch)));
    }

    public List<ReplicaId> voters() {
      return testimony.members().getFirst().voters();
    }
  }

  /** Voids the replica's pledge of that serial, whether or not it has arrived. */
  @Tag(2)
  public record Release(ReplicaId from, long serial) implements Request {}

  @Tag(3)
  public record EpochsSeen(List<Epochs.Latest> epochs) implements Request {}

  /**
   * What a pledger keeps on its disk. It binds until the pledger's slot has a higher serial.
   *
   * @param third the log's remaining voter
   */
  public record Bond(ReplicaId against, ReplicaId third, long serial) {}

  /** Holds one pledge of a replica's, with this serial. Only a release empties it. */
  public record Slot(ReplicaId replica, long serial, Optional<Pledge> pledge) {
    /** It takes the first pledge, and then the same one as it passes from epoch to epoch. */
    public boolean takes(Pledge offered) {
      return offered.bond.serial == serial
          && pledge.stream()
              .allMatch(
                  held ->
                      Epochs.follows(offered.epoch(), held.epoch())
                          && offered.equals(held.passedTo(offered.epoch())));
    }
  }

  public static Arbitration none(int log) {
    return new Arbitration(log, List.of(), List.of());
  }

  public long epochOf(ReplicaId replica) {
    return Epochs.find(replica, epochs);
  }

  public Slot slotOf(ReplicaId replica) {
    return slots.stream()
        .filter(it -> it.replica.equals(replica))
        .findAny()
        .orElse(new Slot(replica, 0, Optional.empty()));
  }

  public List<Pledge> pledges() {
    return slots.stream().flatMap(it -> it.pledge.stream()).toList();
  }

  /** Whether a request would change this, in a log with those voters. */
  public boolean isNews(Request request, List<ReplicaId> voters) {
    return switch (request) {
      case Pledge it -> voters.contains(it.from) && slotOf(it.from).takes(it);
      case Release it -> voters.contains(it.from) && it.serial >= slotOf(it.from).serial;
      case EpochsSeen(List<Epochs.Latest> seen) ->
          seen.stream()
              .filter(it -> voters.contains(it.replica()))
              .anyMatch(it -> Epochs.isAbove(it.epoch(), epochOf(it.replica())));
    };
  }

  /** It forgets whoever is no longer a voter, since that replica never is again. */
  public Arbitration after(Request request, List<ReplicaId> voters) {
    if (!isNews(request, voters)) {
      return this;
    }
    return switch (request) {
      case Pledge it ->
          with(new Slot(it.from, it.bond.serial, Optional.of(it)))
              .with(it.testimony.epochs(), voters);
      case Release it ->
          with(new Slot(it.from, it.serial + 1, Optional.empty())).with(List.of(), voters);
      case EpochsSeen it -> with(it.epochs, voters);
    };
  }

  private Arbitration with(Slot slot) {
    Stream<Slot> others = slots.stream().filter(it -> !it.replica.equals(slot.replica));
    return new Arbitration(log, epochs, Stream.concat(others, Stream.of(slot)).toList());
  }

  private Arbitration with(List<Epochs.Latest> seen, List<ReplicaId> voters) {
    Epochs merged = new Epochs();
    Stream.concat(epochs.stream(), seen.stream())
        .forEach(it -> merged.advance(it.replica(), it.epoch()));
    merged.retain(voters::contains);
    return new Arbitration(
        log, merged.all(), slots.stream().filter(it -> voters.contains(it.replica)).toList());
  }
}
