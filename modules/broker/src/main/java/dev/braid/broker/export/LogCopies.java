package dev.braid.broker.export;

import dev.braid.broker.export.StoredReplica.Extent;
import dev.braid.log.Epochs;
import dev.braid.log.Members;
import dev.braid.protocol.model.Delivery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The replicas of one log that the folders hold. The one that Raft would elect says what the log
 * has, and the others supply what it cannot read.
 */
final class LogCopies {
  /** The most recent first. */
  final List<StoredReplica> replicas;

  final StoredReplica latest;

  /** Throws {@link IllegalArgumentException} if they are not of one history. */
  LogCopies(List<StoredReplica> found) {
    Comparator<StoredReplica> age = Comparator.comparing(it -> it.last);
    replicas = found.stream().sorted(age.thenComparing(it -> it.intact).reversed()).toList();
    latest = replicas.getFirst();
    for (StoredReplica other : replicas.subList(1, replicas.size())) {
      for (Extent lane : other.lanes.values()) {
        if (!agrees(other, lane)) {
          throw Holdings.forked(
              latest.folder, other.folder, "lane " + lane.info().id() + " differs");
        }
      }
    }
  }

  /** A replay may give two histories one ID at one offset, but not at one time. */
  private boolean agrees(StoredReplica other, Extent its) {
    long lane = its.info().id();
    long shared = sharedEnd(other, lane);
    Optional<Extent> own = latest.lane(lane);
    if (own.isEmpty()) {
      return shared == 0 || latest.hasRetired(lane);
    } else if (shared > own.get().end()
        || (its.committed().sealed() && !its.seal().equals(own.get().seal()))) {
      return false;
    }
    List<Object> ids = new ArrayList<>();
    for (StoredReplica it : List.of(latest, other)) {
      it.read(
          lane,
          Math.max(0, shared - 1),
          shared,
          delivery -> ids.add(List.of(delivery.id(), delivery.timeMillis())));
    }
    return ids.stream().distinct().count() <= 1;
  }

  /** Up to this offset, a replica has the same messages in a lane as the latest. */
  long sharedEnd(StoredReplica replica, long lane) {
    if (!replica.hasState) {
      return Long.MAX_VALUE; // It can read only closed segments, and those are committed.
    }
    boolean sameLeader = replica.last.term() == latest.last.term();
    return replica.lane(lane).map(it -> sameLeader ? it.end() : it.committed().end()).orElse(0L);
  }

  /** Whether every majority of its voters has an intact replica here, and so every commit is. */
  boolean hasEveryCommit() {
    return latest.hasState && latest.views.stream().allMatch(this::meetsEveryMajority);
  }

  boolean hasEveryVoter() {
    return latest.views.stream().allMatch(it -> votersOf(it, _ -> true) == it.voters().size());
  }

  /** An end that may hide damage counts only beside all other voters, one of them sound. */
  private boolean meetsEveryMajority(Members view) {
    int voters = Math.max(1, view.voters().size());
    long sound = votersOf(view, it -> isIntact(it) && !mayHideDamage(it));
    return 2 * sound >= voters || (sound > 0 && votersOf(view, this::isIntact) == voters);
  }

  /** Why it may lack a commit, in an operator's words that the log's name follows. */
  String describeDoubt() {
    return latest.torn
        ? "a power cut or damage has torn the end of "
        : mayHideDamage(latest)
            ? "nothing shows whether a later segment is lost from "
            : "other replicas may have more of ";
  }

  private boolean mayHideDamage(StoredReplica replica) {
    return replica.torn
        || (replica.endsClosed && replica.hasLaterTerm)
        || (replica.endsClosed
            && replicas.stream()
                .noneMatch(it -> !it.id.equals(replica.id) && it.last.equals(replica.last)));
  }

  private boolean isIntact(StoredReplica replica) {
    long own = Epochs.find(replica.id, replica.epochs);
    return replica.intact
        && replicas.stream()
            .noneMatch(it -> Epochs.supersedes(Epochs.find(replica.id, it.epochs), own));
  }

  /** The offset from which a lane's messages may not have been committed. */
  long committedEnd(Extent lane) {
    boolean isOnAMajority =
        latest.views.stream()
            .allMatch(
                view ->
                    2 * votersOf(view, it -> it.last.equals(latest.last)) > view.voters().size());
    return isOnAMajority ? lane.end() : lane.committed().end();
  }

  private long votersOf(Members view, Predicate<StoredReplica> test) {
    return replicas.stream()
        .filter(test)
        .map(it -> it.id)
        .filter(view.voters()::contains)
        .distinct()
        .count();
  }

  /** Gives, in order, each message between two offsets that any replica can read. */
  void read(long lane, long from, long to, Consumer<Delivery> each) {
    read(replicas, lane, from, to, each);
  }

  private void read(
      List<StoredReplica> from, long lane, long start, long end, Consumer<Delivery> each) {
    if (from.isEmpty() || start >= end) {
      return;
    }
    StoredReplica first = from.getFirst();
    List<StoredReplica> rest = from.subList(1, from.size());
    long[] next = {start};
    first.read(
        lane,
        start,
        Math.min(end, sharedEnd(first, lane)),
        delivery -> {
          read(rest, lane, next[0], delivery.offset(), each);
          each.accept(delivery);
          next[0] = delivery.offset() + 1;
        });
    read(rest, lane, next[0], end, each);
  }
}
