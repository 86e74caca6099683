package dev.braid.log.replica;

import dev.braid.log.LogMessage;
import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The rule for restarted replicas. A disk may be an old copy, or empty, and cannot tell; so it may
 * have forgotten votes and acknowledgements. But each of those was given to another replica, which
 * remembers. So a restarted replica takes no part until all the others have testified: told it
 * their term and last entry. It then adopts their highest term, and helps elect no log behind
 * theirs until it has caught up.
 */
final class Inquiry {
  private static final long RETRY_NANOS = 100 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final long nonce;
  private final Map<ReplicaId, LogMessage.Testimony> testimonies = new TreeMap<>();
  private final Set<ReplicaId> askedBack = new TreeSet<>();
  private long askAt;

  /** Null until the inquiry is over. */
  private Point floor;

  Inquiry(ReplicaContext context) {
    this.context = context;
    this.nonce = context.host().random().nextLong();
  }

  boolean isOver() {
    return floor != null;
  }

  /** Whether a log that ends there has all that this replica might once have acknowledged. */
  boolean isCoveredBy(Point last) {
    return floor != null && !last.isBehind(floor);
  }

  void ask(List<Members> own, List<ReplicaId> hints) {
    if (context.nanos() >= askAt) {
      askAt = context.nanos() + RETRY_NANOS;
      Set<ReplicaId> everyone = new TreeSet<>(hints);
      newest(own).forEach(members -> everyone.addAll(members.all()));
      everyone.remove(context.self());
      everyone.forEach(peer -> context.send(peer, new LogMessage.Inquire(nonce)));
    }
  }

  /**
   * A peer that inquires has only just begun to listen, and so missed the question. One that the
   * directory does not name was never asked, and may be left from an earlier founding.
   */
  void askBack(ReplicaId peer, List<ReplicaId> hints) {
    if (!isOver()
        && hints.contains(peer)
        && !testimonies.containsKey(peer)
        && askedBack.add(peer)) {
      context.send(peer, new LogMessage.Inquire(nonce));
    }
  }

  void hear(ReplicaId from, LogMessage.Testimony testimony) {
    if (testimony.nonce() == nonce) {
      testimonies.put(from, testimony);
      // Any set of testimonies given since the restart will do, so keep the easiest to reach.
      if (floor != null && highest().isBehind(floor)) {
        floor = highest();
      }
    }
  }

  void forget(int node) {
    if (!isOver()) {
      testimonies.keySet().removeIf(witness -> witness.node() == node);
    }
  }

  /** Those that must still testify, given what the directory says. */
  Set<ReplicaId> missing(List<Members> own, Directive directive) {
    LogInfo info = directive.info();
    List<ReplicaId> hints = info.replicas();
    List<Members> views = newest(own);
    Set<ReplicaId> witnesses = new TreeSet<>(views.isEmpty() ? hints : List.of());
    boolean mayHaveVoted = isVoter(context.self(), views);
    for (Members members : views) {
      // A majority that still has it as a learner proves that it was never more.
      boolean majority =
          2 * members.voters().stream().filter(this::knows).count() > members.voters().size();
      if (mayHaveVoted || !majority) {
        // A learner hears of its promotion first, and so may already have stood for election.
        witnesses.addAll(members.all());
      }
    }
    // A removal that the directory knows of is committed, and that replica may have been deleted.
    if (witnesses.removeIf(it -> !views.isEmpty() && directive.provesRemoved(it, views))) {
      context.marks().hit("log.witness_gone");
      witnesses.addAll(info.voters());
    }
    witnesses.remove(context.self());
    witnesses.removeAll(testimonies.keySet());
    return witnesses;
  }

  private static boolean isVoter(ReplicaId replica, List<Members> views) {
    return views.stream().anyMatch(members -> members.voters().contains(replica));
  }

  private boolean knows(ReplicaId peer) {
    return testimonies.containsKey(peer) && !testimonies.get(peer).members().isEmpty();
  }

  /** The latest committed membership that anyone knows of, and every one that might follow it. */
  private List<Members> newest(List<Members> own) {
    List<List<Members>> known =
        Stream.concat(
                Stream.of(own), testimonies.values().stream().map(LogMessage.Testimony::members))
            .filter(views -> !views.isEmpty())
            .toList();
    long committed = known.stream().mapToLong(views -> views.getFirst().index()).max().orElse(0);
    return known.stream()
        .filter(views -> views.getFirst().index() == committed)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  void conclude() {
    floor = highest();
  }

  int term() {
    return testimonies.values().stream().mapToInt(LogMessage.Testimony::term).max().orElse(0);
  }

  /** The peers that have a log to copy. */
  List<ReplicaId> sources() {
    return testimonies.keySet().stream().filter(this::knows).toList();
  }

  /**
   * A learner is in no quorum, and an entry that only it has would bar every candidate for good.
   */
  private Point highest() {
    return testimonies.entrySet().stream()
        .filter(it -> isVoter(it.getKey(), it.getValue().members()))
        .map(it -> it.getValue().last())
        .max(Comparator.naturalOrder())
        .orElse(Point.START);
  }
}
