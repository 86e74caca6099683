package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lane.TimeSearch;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's subscription to one lane, as the lane's leader sees it: the committed cursor, the
 * parents that the group has yet to finish, and the offset up to which it may be sent messages.
 */
final class Subscription {
  private static final Logger LOG = LoggerFactory.getLogger(Subscription.class);
  private static final long NO_BARRIER = Long.MAX_VALUE;

  private final LeaderContext leader;
  private final WorkerRegistry registry;
  private final Lane lane;
  private final GroupInfo group;
  private final PageReader reader;
  private final long sinceMillis;
  private final TimeSearch start;
  private final FailureHistory failures = new FailureHistory();
  private final Set<Long> unfinishedParents = new TreeSet<>();

  /** What the finished parents had parked in this lane's range. It must be committed here first. */
  private final List<ParkedSubKey> parkedInParents = new ArrayList<>();

  private GroupMembers members;
  private boolean started;
  private long barrier = NO_BARRIER;

  Subscription(LeaderContext leader, WorkerRegistry registry, Lane lane, GroupInfo group) {
    this.leader = leader;
    this.registry = registry;
    this.lane = lane;
    this.group = group;
    this.members = registry.membersOf(group);
    this.reader = new PageReader(leader.replica());
    this.sinceMillis = cursor().sinceMillis();
    this.start = new TimeSearch(reader, lane, sinceMillis);
    if (!cursor().released()) {
      unfinishedParents.addAll(lane.info().parents());
    }
  }

  Lane lane() {
    return lane;
  }

  GroupInfo group() {
    return group;
  }

  PageReader reader() {
    return reader;
  }

  FailureHistory failures() {
    return failures;
  }

  GroupMembers members() {
    members = members.isDiscarded() ? registry.membersOf(group) : members;
    return members;
  }

  /** Null once the log has dropped the group. */
  Cursor cursor() {
    return lane.cursor(group.id());
  }

  /** The group skips messages that are older than this. */
  long sinceMillis() {
    return sinceMillis;
  }

  /** An offset below which every message is known to be older than {@link #sinceMillis}. */
  long startOffset() {
    return start.offset();
  }

  Set<Long> unfinishedParents() {
    return Collections.unmodifiableSet(unfinishedParents);
  }

  /** Returns whether that was the last unfinished parent. */
  boolean onParentFinished(long parent, List<ParkedSubKey> parked) {
    if (!unfinishedParents.remove(parent)) {
      return false;
    }
    parkedInParents.addAll(new Parking(parked, false).within(lane.info().range()));
    return unfinishedParents.isEmpty();
  }

  /** The command that records that the parents are finished. */
  Command release() {
    check(unfinishedParents.isEmpty(), "a lane is released only after all its parents");
    return new Command.Release(lane.id(), group.id(), List.copyOf(parkedInParents));
  }

  boolean isReleased() {
    return unfinishedParents.isEmpty() && (parkedInParents.isEmpty() || cursor().released());
  }

  /**
   * Nothing is sent before the parents are finished, nor while an earlier group of the same name
   * may hold leases or have calls under way.
   */
  boolean maySend() {
    started = started || leader.metadata().mayStart(group);
    return started && isReleased();
  }

  /** Whether committed progress has passed this range of the lane, and all its ancestors. */
  boolean hasFinished(Range range) {
    return lane.isSealed() && isReleased() && cursor().hasReached(lane.end(), range);
  }

  /** The offset up to which slices are sent. */
  long limit() {
    return Math.min(barrier, lane.end());
  }

  /** Whether something waits for the slices to reach {@link #limit}: a child lane, or a rejoin. */
  boolean isLimitAwaited() {
    return lane.isSealed() || hasBarrier();
  }

  /** Stops every slice at the lane's present end, so that they can reach one offset. */
  long raiseBarrier() {
    barrier = lane.end();
    return barrier;
  }

  void lowerBarrier() {
    barrier = NO_BARRIER;
  }

  boolean hasBarrier() {
    return barrier != NO_BARRIER;
  }

  boolean hasBarrierAt(long offset) {
    return barrier == offset;
  }

  /** As this node's metadata has it. Only its number of attempts ever changes. */
  Optional<DeadLetterPolicy> deadLetterPolicy() {
    return leader
        .metadata()
        .group(group.topic(), group.name())
        .filter(current -> current.id() == group.id())
        .flatMap(GroupInfo::deadLetters);
  }

  List<SubKey> parkedIn(Range range) {
    return cursor().parking().within(range).stream().map(ParkedSubKey::subKey).toList();
  }

  /** A command that applies a reslice and a change of the parked sub-keys atomically. */
  Command withParking(Command.Reslice reslice, Parking.Change change) {
    return new Command.ChangeParking(lane.id(), group.id(), Optional.of(reslice), change);
  }

  void proposeParking(Parking.Change change, Runnable committed) {
    leader
        .proposals()
        .proposeNow(
            new Command.ChangeParking(lane.id(), group.id(), Optional.empty(), change),
            _ -> committed.run());
  }

  /** Logs an exception to the group's guarantees. Keys and errors come from clients. */
  void audit(String event) {
    LOG.warn(
        "AUDIT: in group {} ({}), lane {}, {}",
        group.name(),
        group.id(),
        lane.id(),
        event.replaceAll("\\p{Cntrl}", " "));
  }
}
