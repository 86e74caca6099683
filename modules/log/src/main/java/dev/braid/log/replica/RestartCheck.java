package dev.braid.log.replica;

import dev.braid.log.Arbitration.Bond;
import dev.braid.log.Arbitration.Pledge;
import dev.braid.log.Epochs;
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
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rule for restarted replicas. A disk may be an old copy, or empty, and cannot tell; so it may
 * have forgotten votes and acknowledgements. But each of those was given to another replica, which
 * remembers. So a restarted replica takes no part until all the others have testified: told it
 * their term and last entry. It then adopts their highest term, and helps elect no log behind
 * theirs until it has caught up.
 *
 * <p>That is safe if one disk has lost data. If two have, an entry may have been on those two
 * alone. So a replica that knows it has lost data does not count the testimony of another such
 * replica, and the log waits rather than reopen from one copy. An intact replica counts every
 * testimony, so one empty replica never blocks two intact ones.
 *
 * <p>It asks twice. The first round shows whether its disk has been superseded. It then takes a new
 * {@linkplain Epochs epoch}, which each witness records before it testifies again, and so fences
 * every other disk or copy that has acted as this replica.
 *
 * <p>If one witness is out, a {@link Pledge} may stand in for it. The controller then records the
 * epoch in its place. A replica that uses its own pledge inherits the bond, and the pledge passes
 * to its new epoch.
 */
final class RestartCheck {
  private static final Logger LOG = LoggerFactory.getLogger(RestartCheck.class);
  private static final long RETRY_NANOS = 100 * Clock.MILLISECOND;

  private enum Round {
    FIRST,
    SAVING_EPOCH,
    SECOND
  }

  private final ReplicaContext context;
  private final DiskTrust trust;
  private final EpochFile epochs;
  private final Pledges pledges;
  private final Map<ReplicaId, LogMessage.Testimony> testimonies = new TreeMap<>();

  /** By peer, the nonce of its inquiry that was last answered with this one. */
  private final Map<ReplicaId, Long> askedBack = new TreeMap<>();

  private Round round = Round.FIRST;
  private long nonce;

  /** Whether it has found that another disk has taken its place, and has yet to take that back. */
  private boolean replaced;

  /** The most that the other disk can have acknowledged; or null. */
  private Point ofSuccessor;

  private long askAt;
  private boolean warned;

  /** Null until the inquiry is over. */
  private Point floor;

  RestartCheck(ReplicaContext context, DiskTrust trust, EpochFile epochs, Pledges pledges) {
    this.pledges = pledges;
    this.epochs = epochs;
    this.trust = trust;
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

  /** Whether the next inquiry, after a restart, could be one that no vouch may end. */
  boolean isLossMarked() {
    return trust.isMarked();
  }

  void ask(List<Members> own, List<ReplicaId> hints) {
    if (context.nanos() >= askAt) {
      askAt = context.nanos() + RETRY_NANOS;
      Set<ReplicaId> everyone = new TreeSet<>(hints);
      newest(own).forEach(members -> everyone.addAll(members.all()));
      everyone.remove(context.self());
      everyone.removeIf(this::isAskedLater);
      everyone.forEach(peer -> context.send(peer, new LogMessage.Inquire(nonce)));
    }
  }

  /**
   * The third would report the new epoch. If this disk were then lost before the controller had
   * passed the pledge on, no pledge would be of the latest epoch.
   */
  private boolean isAskedLater(ReplicaId peer) {
    ReplicaId self = context.self();
    return Epochs.isAbove(context.epochs().of(self), epochs.arbitration().epochOf(self))
        && epochs
            .inheritedBond()
            .filter(it -> it.third().equals(peer) && !testimonies.containsKey(it.against()))
            .isPresent();
  }

  /**
   * A peer that inquires has only just begun to listen, or has a new epoch. One that the directory
   * does not name was never asked, and may be left from an earlier founding.
   */
  void askBack(ReplicaId peer, long itsNonce, List<ReplicaId> hints) {
    forgetSuperseded();
    if (!isOver()
        && hints.contains(peer)
        && !testimonies.containsKey(peer)
        && !Objects.equals(askedBack.put(peer, itsNonce), itsNonce)) {
      context.send(peer, new LogMessage.Inquire(nonce));
    }
  }

  void hear(ReplicaId from, LogMessage.Testimony testimony) {
    if (testimony.nonce() != nonce) {
      return;
    }
    epochs.learn(from, testimony);
    if (!isOver() && isSupersededBy(testimony.epochOf(context.self()))) {
      onSuperseded();
    }
    if (!counts(testimony) && hasTestified(from)) {
      return;
    }
    testimonies.put(from, testimony);
    List<Members> views = testimony.members();
    if (!counts(testimony) && isVoter(from, views) && isVoter(context.self(), views) && !warned) {
      warned = true;
      context.marks().hit("log.two_copies_lost");
      LOG.error(
          "log {}: this node and node {} have both lost data; the log will not reopen from one"
              + " copy",
          context.log(),
          from.node());
    }
    // Any set of testimonies given since the restart will do, so keep the easiest to reach.
    if (floor != null && highest().isBehind(floor)) {
      floor = highest();
    }
  }

  boolean isSupersededBy(long recorded) {
    return Epochs.supersedes(recorded, context.epochs().of(context.self()));
  }

  void onSuperseded() {
    if (!trust.isLost() && context.epochs().of(context.self()) != 0) {
      context.marks().hit("log.superseded");
      LOG.warn("log {}: another disk has acted as this replica since this one did", context.log());
    }
    replaced = context.epochs().of(context.self()) != 0;
    trust.onLoss();
    round = round == Round.SECOND ? Round.FIRST : round;
  }

  /** What a superseded disk says as an intact one counts for nothing. */
  private void forgetSuperseded() {
    if (!isOver()) {
      testimonies
          .entrySet()
          .removeIf(
              it ->
                  !it.getValue().lost()
                      && context
                          .epochs()
                          .isSuperseded(it.getKey(), it.getValue().epochOf(it.getKey())));
    }
  }

  private boolean counts(LogMessage.Testimony testimony) {
    return !(testimony.lost() && trust.isLost());
  }

  private boolean hasTestified(ReplicaId peer) {
    return testimonies.containsKey(peer) && counts(testimonies.get(peer));
  }

  /** What it is waiting for, in an operator's words. */
  String describe(List<Members> own, Directive directive) {
    Set<ReplicaId> missing = missing(own, directive);
    if (missing.isEmpty() && ofSuccessor != null) {
      return "and waits for its peers to level their logs, in case its successor is still needed";
    }
    List<Integer> lost =
        missing.stream().filter(testimonies::containsKey).map(ReplicaId::node).toList();
    return lost.isEmpty()
        ? "and waits to hear from nodes " + missing.stream().map(ReplicaId::node).toList()
        : "and nodes " + lost + " lost data too: it waits for an intact disk to come back";
  }

  /** A testimony or a pledge may tell of entries that only one witness has, and that one be out. */
  Optional<String> describeCatchingUp() {
    return testimonies.keySet().stream()
        .filter(pledges::isSilent)
        .filter(this::isAheadOfAllOthers)
        .findAny()
        .map(
            it -> "restarted, and without a leader waits to hear from nodes " + List.of(it.node()));
  }

  private boolean isAheadOfAllOthers(ReplicaId witness) {
    LogMessage.Testimony its = testimonies.get(witness);
    return its != null
        && testimonies.values().stream().filter(it -> !it.last().isBehind(its.last())).count() == 1;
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
      long sure = members.voters().stream().filter(this::knows).filter(this::hasTestified).count();
      boolean majority = 2 * sure > members.voters().size();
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
    // A new learner has yet to catch up, but no commit has depended on it.
    witnesses.removeIf(
        it ->
            (isVoter(it, views) || info.voters().contains(it))
                ? hasTestified(it)
                : testimonies.containsKey(it));
    return witnesses;
  }

  private static boolean isVoter(ReplicaId replica, List<Members> views) {
    return views.stream().anyMatch(members -> members.voters().contains(replica));
  }

  /** Whether it has a log in which it is a member. An empty or a deleted replica has none. */
  private boolean knows(ReplicaId peer) {
    return testimonies.containsKey(peer)
        && testimonies.get(peer).members().stream().anyMatch(it -> it.all().contains(peer));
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

  /** Before a log's first election, an empty disk has lost nothing. */
  boolean isFounding(Directive directive) {
    return directive.isFounder(context.self()) && term() == 0;
  }

  /**
   * A log's first election waits until every founder has the log. Otherwise a slow founder would
   * later pass for a wiped one, and a single lost disk would stop the log. The controller's own log
   * has no directory to tell a restarted founder that it is one, and so does not wait.
   */
  boolean awaitsFounders(List<Members> own, Directive directive) {
    return directive.version() > 0
        && isFounding(directive)
        && own.getFirst().voters().stream()
            .filter(peer -> !peer.equals(context.self()))
            .anyMatch(peer -> !knows(peer) || testimonies.get(peer).lost());
  }

  /** Differs from that of any earlier start of this replica. */
  long nonce() {
    return nonce;
  }

  /** Says whether the inquiry is over. A vouch ends it, or lifts the floor if it has ended. */
  boolean tryToConclude(List<Members> own, Point last, Directive directive) {
    forgetSuperseded();
    if (trust.takeVouch()) {
      floor = Point.START;
    } else if (!isOver() && round != Round.SAVING_EPOCH) {
      if (missing(own, directive).isEmpty()) {
        if (!needsSuccessor(own, last)) {
          endRound(own, directive, Optional.empty());
        }
      } else {
        findPledge(own, directive)
            .ifPresent(it -> endRound(own, directive, it.bondOf(context.self())));
      }
    }
    return isOver();
  }

  /**
   * A new epoch makes the disk that took this one's place count as lost. So it waits while that one
   * may hold the second copy of an entry: one more failure would then stop the log for good.
   */
  private boolean needsSuccessor(List<Members> own, Point last) {
    if (!replaced || !isVoter(context.self(), newest(own))) {
      return false;
    }
    ofSuccessor = ofSuccessor == null || highest().isBehind(ofSuccessor) ? highest() : ofSuccessor;
    List<Point> copies = Stream.concat(Stream.of(last), lastOfVoters()).toList();
    return copies.size() > 2 && copies.stream().filter(it -> !it.isBehind(ofSuccessor)).count() < 2;
  }

  private void endRound(List<Members> own, Directive directive, Optional<Bond> inherited) {
    if (round == Round.SECOND || testimonies.isEmpty()) {
      floor = highest();
    } else {
      claimEpoch(own, directive, inherited);
    }
  }

  /**
   * Lets a pledge stand in for the one missing witness, if the other is intact. Those two cover all
   * that was committed, so it does not matter what this disk has lost. A directory that has the new
   * epoch is later than the restart, and so shows no pledge that was released before it.
   */
  private Optional<Pledge> findPledge(List<Members> own, Directive directive) {
    ReplicaId self = context.self();
    if (round == Round.SECOND && epochs.arbitration().epochOf(self) != context.epochs().of(self)) {
      return Optional.empty();
    }
    for (Pledge pledge : pledges.usable()) {
      ReplicaId absent = pledge.from().equals(self) ? pledge.bond().against() : pledge.from();
      LogMessage.Testimony third = testimonies.get(pledge.bond().third());
      if (pledge.concerns(self)
          && third != null
          && !third.lost()
          && isOfTheLatestProcess(pledge, third)
          && !hasTestified(absent)) {
        LogMessage.Testimony uncounted = testimonies.put(absent, pledge.testimony());
        if (missing(own, directive).isEmpty() && Pledges.allHave(newest(own), pledge.voters())) {
          context.marks().hit("log.cleared_by_pledge");
          return Optional.of(pledge);
        }
        testimonies.compute(absent, (_, _) -> uncounted);
      }
    }
    return Optional.empty();
  }

  /**
   * A later process may have begun on an old copy, and so be unbound. A replica's own pledge must
   * be of the epoch just before the one that it is about to take, so that the third can clear no
   * other disk in between. An old directory must not make it give up a later bond.
   */
  private boolean isOfTheLatestProcess(Pledge pledge, LogMessage.Testimony third) {
    ReplicaId from = pledge.from();
    if (!from.equals(context.self()) || round == Round.SECOND) {
      return pledge.epoch() == context.epochs().of(from);
    }
    return pledge.epoch() == third.epochOf(from)
        && !Epochs.isAbove(latestEpochOfSelf(), pledge.epoch())
        && epochs.bond().stream().allMatch(held -> held.serial() <= pledge.bond().serial());
  }

  private long latestEpochOfSelf() {
    ReplicaId self = context.self();
    return testimonies.values().stream()
        .mapToLong(it -> it.epochOf(self))
        .reduce(Math.max(epochs.own(), epochs.arbitration().epochOf(self)), Math::max);
  }

  private void claimEpoch(List<Members> own, Directive directive, Optional<Bond> inherited) {
    round = Round.SAVING_EPOCH;
    replaced = false;
    ofSuccessor = null;
    trust.persist();
    epochs.claimAbove(
        latestEpochOfSelf(),
        inherited,
        () -> {
          if (!isOver()) {
            round = Round.SECOND;
            nonce = context.host().random().nextLong();
            testimonies.clear();
            askAt = 0;
            ask(own, directive.info().replicas());
          }
        });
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
    return lastOfVoters().max(Comparator.naturalOrder()).orElse(Point.START);
  }

  private Stream<Point> lastOfVoters() {
    return testimonies.entrySet().stream()
        .filter(it -> isVoter(it.getKey(), it.getValue().members()))
        .map(it -> it.getValue().last());
  }
}
