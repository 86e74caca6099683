package dev.braid.log.replica;

import static java.util.Objects.requireNonNull;

import dev.braid.log.DiskEpochs;
import dev.braid.log.EntryId;
import dev.braid.log.LogMessage;
import dev.braid.log.Members;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a restarted replica may rejoin Raft. A replica cannot tell whether its disk is an
 * old copy or was wiped, so it may have forgotten votes and acknowledgements. But each of those was
 * given to another replica, which remembers. So a restarted replica stays out of Raft until all the
 * others (its witnesses) have told it their term and last entry. It then adopts their highest term,
 * and votes for no candidate whose log is behind theirs until it has caught up.
 *
 * <p>That is safe if one disk has lost data. If two have, an entry may have been on those two
 * alone. So a replica that has lost data does not count the answer of another such replica, and the
 * log waits rather than reopen from one copy. An intact replica counts every answer, so one empty
 * replica never blocks two intact ones.
 *
 * <p>A replica that has lost data asks twice. The second round claims a new {@linkplain DiskEpochs
 * disk epoch}, so that its former disk counts as lost if it ever returns ({@code rejoin.pml}).
 */
final class RestartCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RestartCheck.class);
  private static final long RETRY_NANOS = 100 * Clock.MILLISECOND;

  private final ReplicaContext context;
  private final DiskTrust trust;
  private final long nonce;
  private final Map<ReplicaId, LogMessage.LogStatus> statuses = new TreeMap<>();
  private final Set<ReplicaId> askedBack = new TreeSet<>();
  private long askAt;
  private boolean warned;

  /** The highest disk epochs that any witness has reported. */
  private DiskEpochs recorded = DiskEpochs.NONE;

  /** The disk epoch that this replica claims; 0 until the second round. */
  private int claimedEpoch;

  /**
   * The entry that a candidate's log must reach to get this replica's vote. Null until the check is
   * over.
   */
  private @Nullable EntryId floor;

  RestartCheck(ReplicaContext context, DiskTrust trust) {
    this.trust = trust;
    this.context = context;
    this.nonce = context.host().random().nextLong();
  }

  boolean isOver() {
    return floor != null;
  }

  /** Whether a log that ends there has all that this replica might once have acknowledged. */
  boolean isCoveredBy(EntryId last) {
    return floor != null && !last.isBehind(floor);
  }

  /**
   * Whether a restart could find the loss marker, so that no operator could override the next
   * check.
   */
  boolean isLossMarked() {
    return trust.isMarked();
  }

  void ask(List<Members> own, List<ReplicaId> hints) {
    if (context.nanos() >= askAt) {
      askAt = context.nanos() + RETRY_NANOS;
      Set<ReplicaId> everyone = new TreeSet<>(hints);
      newest(own).forEach(members -> everyone.addAll(members.all()));
      everyone.remove(context.self());
      everyone.forEach(peer -> context.send(peer, new LogMessage.Inquire(nonce, claimedEpoch)));
    }
  }

  /**
   * Asks a peer that has just sent its own request: it has only just started, and missed ours. A
   * peer that the cluster metadata does not name is never asked, since it may be left from an
   * earlier bootstrap of the log.
   */
  void askBack(ReplicaId peer, List<ReplicaId> hints) {
    if (!isOver() && hints.contains(peer) && !statuses.containsKey(peer) && askedBack.add(peer)) {
      context.send(peer, new LogMessage.Inquire(nonce, claimedEpoch));
    }
  }

  void onStatus(ReplicaId from, LogMessage.LogStatus status) {
    if (status.nonce() != nonce || (!counts(from, status) && hasAnswered(from))) {
      return;
    }
    recorded = isOver() ? recorded : recorded.merge(status.epochs());
    statuses.put(from, status);
    List<Members> views = status.members();
    if (!counts(from, status)
        && isVoter(from, views)
        && isVoter(context.self(), views)
        && !warned) {
      warned = true;
      context.counters().hit("log.two_copies_lost");
      LOG.error(
          "log {}: this node and node {} have both lost data; the log will not reopen from one"
              + " copy",
          context.log(),
          from.node());
    }
    // Any set of statuses given since the restart will do, so keep the easiest to reach.
    if (floor != null && highest().isBehind(floor)) {
      floor = highest();
    }
  }

  private boolean counts(ReplicaId witness, LogMessage.LogStatus status) {
    return !(trust.isLost() && (status.lost() || isSuperseded(witness, status.epochs())));
  }

  private boolean isSuperseded(ReplicaId replica, DiskEpochs onItsDisk) {
    return onItsDisk.get(replica) < recorded.get(replica);
  }

  DiskEpochs epochsOfOthers() {
    return recorded.retain(it -> !it.equals(context.self()));
  }

  /** The epoch for this replica's disk to record, once it has caught up. */
  DiskEpochs ownEpoch() {
    return DiskEpochs.of(context.self(), claimedEpoch);
  }

  private boolean hasAnswered(ReplicaId peer) {
    LogMessage.LogStatus status = statuses.get(peer);
    return status != null
        && counts(peer, status)
        && status.epochs().get(context.self()) >= claimedEpoch;
  }

  /** Describes what the check is waiting for, for an operator. */
  String describe(List<Members> own, ReplicaAssignment assignment) {
    Set<ReplicaId> missing = missing(own, assignment);
    if (missing.isEmpty() && !statuses.isEmpty()) {
      return "and has heard from its peers: it rejoins once any restart ticket has expired";
    }
    List<Integer> lost =
        missing.stream()
            .filter(it -> statuses.containsKey(it) && !counts(it, statuses.get(it)))
            .map(ReplicaId::node)
            .toList();
    return lost.isEmpty()
        ? "and waits to hear from nodes " + missing.stream().map(ReplicaId::node).toList()
        : "and nodes " + lost + " lost data too: it waits for an intact disk to come back";
  }

  void forget(int node) {
    if (!isOver()) {
      statuses.keySet().removeIf(witness -> witness.node() == node);
    }
  }

  /** The replicas that must still answer, given the cluster metadata. */
  Set<ReplicaId> missing(List<Members> own, ReplicaAssignment assignment) {
    LogInfo info = assignment.info();
    List<ReplicaId> hints = info.replicas();
    List<Members> views = newest(own);
    Set<ReplicaId> witnesses = new TreeSet<>(views.isEmpty() ? hints : List.of());
    boolean mayHaveVoted = isVoter(context.self(), views);
    for (Members members : views) {
      // A majority that still lists this replica as a learner proves that it never voted.
      long sure = members.voters().stream().filter(this::hasLog).filter(this::hasAnswered).count();
      boolean majority = 2 * sure > members.voters().size();
      if (mayHaveVoted || !majority) {
        // A learner hears of its promotion first, and so may already have been a candidate.
        witnesses.addAll(members.all());
      }
    }
    // A removal in the cluster metadata is committed, and that replica may have been deleted.
    if (witnesses.removeIf(it -> !views.isEmpty() && assignment.provesRemoved(it, views))) {
      context.counters().hit("log.witness_gone");
      witnesses.addAll(info.voters());
    }
    witnesses.remove(context.self());
    // A new learner has yet to catch up, but no commit has depended on it.
    witnesses.removeIf(
        it ->
            (isVoter(it, views) || info.voters().contains(it))
                ? hasAnswered(it)
                : statuses.containsKey(it));
    return witnesses;
  }

  private static boolean isVoter(ReplicaId replica, List<Members> views) {
    return views.stream().anyMatch(members -> members.voters().contains(replica));
  }

  /** Whether the peer has a log that lists it as a member. An empty or deleted replica has none. */
  private boolean hasLog(ReplicaId peer) {
    return statuses.containsKey(peer)
        && statuses.get(peer).members().stream().anyMatch(it -> it.all().contains(peer));
  }

  /** The latest committed membership that anyone knows of, and every one that might follow it. */
  private List<Members> newest(List<Members> own) {
    List<List<Members>> known =
        Stream.concat(Stream.of(own), statuses.values().stream().map(LogMessage.LogStatus::members))
            .filter(views -> !views.isEmpty())
            .toList();
    long committed = known.stream().mapToLong(views -> views.getFirst().index()).max().orElse(0);
    return known.stream()
        .filter(views -> views.getFirst().index() == committed)
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Before a log's first election, an empty disk has lost nothing. */
  boolean isFounding(ReplicaAssignment assignment) {
    return assignment.isFounder(context.self()) && term() == 0;
  }

  /**
   * A log's first election waits until every initial voter (founder) has the log. Otherwise a slow
   * founder would later look like a wiped one, and a single lost disk would stop the log. The
   * controller's own log has no cluster metadata to tell a restarted founder that it is one, and so
   * does not wait.
   */
  boolean awaitsFounders(List<Members> own, ReplicaAssignment assignment) {
    return assignment.version() > 0
        && isFounding(assignment)
        && own.getFirst().voters().stream()
            .filter(peer -> !peer.equals(context.self()))
            .anyMatch(peer -> !hasLog(peer) || requireNonNull(statuses.get(peer)).lost());
  }

  /** A random value that identifies this check among all of the replica's restarts. */
  long nonce() {
    return nonce;
  }

  /**
   * Returns whether the check is over. A confirmed restart ticket ends it early. So does an
   * operator's confirmation (a vouch), which also lifts the voting restriction.
   */
  boolean tryToConclude(
      List<Members> own,
      DiskEpochs ownEpochs,
      RestartTickets tickets,
      ReplicaAssignment assignment) {
    if (!isOver() && !trust.isLost() && isSuperseded(context.self(), ownEpochs)) {
      LOG.warn("log {}: another disk has acted as this replica since this one did", context.log());
      context.counters().hit("log.disk_superseded");
      trust.onLoss();
    }
    if (!isOver() && !trust.isLost() && tickets.isConfirmed()) {
      context.counters().hit("log.rejoined_on_ticket");
      floor = EntryId.START;
    } else if (!tickets.isOutstanding() && trust.takeVouch()) {
      floor = EntryId.START;
    } else if (isOver() || !missing(own, assignment).isEmpty() || awaitsLease(own, tickets)) {
      return isOver();
    } else if (trust.isLost() && claimedEpoch == 0 && !statuses.isEmpty()) {
      claimedEpoch = recorded.get(context.self()) + 1;
      askAt = context.nanos();
      ask(own, assignment.info().replicas());
    } else {
      floor = highest();
    }
    return isOver();
  }

  /**
   * Whether a disk answered as the ticket's holder without invalidating the ticket, whose lease
   * must then expire.
   */
  private boolean awaitsLease(List<Members> own, RestartTickets tickets) {
    return tickets.isOutstanding()
        && statuses.keySet().stream()
            .anyMatch(it -> tickets.isHolder(it) && isVoter(it, newest(own)));
  }

  int term() {
    return statuses.values().stream().mapToInt(LogMessage.LogStatus::term).max().orElse(0);
  }

  /** The peers that have a log to copy. */
  List<ReplicaId> sources() {
    return statuses.keySet().stream().filter(this::hasLog).toList();
  }

  /**
   * The latest entry that any voter reported. Learners are in no quorum, and an entry that only a
   * learner has would bar every candidate forever.
   */
  private EntryId highest() {
    return statuses.entrySet().stream()
        .filter(it -> isVoter(it.getKey(), it.getValue().members()))
        .map(it -> it.getValue().last())
        .max(Comparator.naturalOrder())
        .orElse(EntryId.START);
  }
}
