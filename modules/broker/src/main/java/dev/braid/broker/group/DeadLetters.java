package dev.braid.broker.group;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A leader's work on one subscription's {@link Parking}: it copies parked sub-keys' messages to the
 * dead-letter topic, replays those that are released, and sees that the lane's children inherit the
 * rest.
 */
final class DeadLetters {
  private static final long ASK_CHILDREN_NANOS = 200 * Clock.MILLISECOND;

  private final LeaderContext leader;
  private final Subscription subscription;
  private final Lane lane;
  private final Slices slices;
  private final DeadLetterTopics topics;
  private final Map<Long, DeadLetterWriter> writers = new HashMap<>();

  /** The children that have committed the parked sub-keys in their ranges. */
  private final Set<Long> confirmedChildren = new HashSet<>();

  private long askChildrenAt;

  DeadLetters(
      LeaderContext leader, Subscription subscription, Slices slices, DeadLetterTopics topics) {
    this.leader = leader;
    this.subscription = subscription;
    this.lane = subscription.lane();
    this.slices = slices;
    this.topics = topics;
    this.askChildrenAt = leader.nanos();
  }

  private Parking parking() {
    return subscription.cursor().parking();
  }

  /** Why a sub-key cannot be parked now; empty if it can. */
  Optional<String> obstacleTo(SubKey subKey) {
    if (subscription.deadLetterPolicy().isEmpty()) {
      return Optional.of("group " + subscription.group().name() + " has no dead-letter topic");
    } else if (!subKey.isExact()) {
      return Optional.of("its key or sub-key is not valid UTF-8");
    }
    long underWay = slices.all().stream().filter(it -> it.amendment().isPresent()).count();
    boolean full = parking().subKeys().size() + underWay >= Parking.MAX_SUB_KEYS;
    return full && !subscription.parkedIn(Range.ALL).contains(subKey)
        ? Optional.of(
            "lane "
                + lane.id()
                + " is at its limit of "
                + Parking.MAX_SUB_KEYS
                + " parked sub-keys")
        : Optional.empty();
  }

  /** Takes whatever step has become possible. */
  void pump() {
    Parking parking = parking();
    if (subscription.hasFinished(Range.ALL)) {
      writers.clear();
      askChildren(parking);
      return;
    }
    if (writers.size() > parking.subKeys().size()) {
      writers.keySet().removeIf(id -> parking.find(id).isEmpty());
    }
    for (ParkedSubKey parked : parking.subKeys()) {
      writers
          .computeIfAbsent(parked.id(), _ -> new DeadLetterWriter(leader, subscription, topics))
          .pump(parked);
      if (parked.state() == ParkedSubKey.State.RELEASED) {
        beginReplay(parked);
      }
    }
  }

  private void beginReplay(ParkedSubKey parked) {
    long position = parked.subKey().position();
    SliceSender sender = slices.at(position);
    boolean hasRoom =
        sender.range().width() == 1 || slices.isolatedCount() < 2 * Slices.MAX_ISOLATED_FAILURES;
    if (sender.isActive() && !sender.isReplay() && hasRoom) {
      leader.mark("group.replay_begun");
      var begin = new Parking.BeginReplay(parked.id());
      sender.amend(
          new SliceSender.Amendment(reslice -> subscription.withParking(reslice, begin), () -> {}));
      slices.isolate(sender, position, 0, sender.worker());
    }
  }

  void endReplayIfOver(ReplaySender replay) {
    replay
        .outcome()
        .ifPresent(
            change -> {
              if (change instanceof Parking.Unpark) {
                leader.mark("group.unparked");
              }
              slices.regrant(
                  replay, reslice -> subscription.withParking(reslice, change), () -> {});
            });
  }

  void release(Operation.ReleaseSubKey release, Consumer<Result> done) {
    Optional<ParkedSubKey> parked = parking().find(release.parked());
    if (parked.isEmpty()) {
      done.accept(
          Result.Failed.of(ErrorCode.INVALID, "that sub-key is not parked in lane " + lane.id()));
      return;
    }
    subscription.proposeParking(
        new Parking.Release(release.parked(), release.from()),
        () -> {
          // The group may have been dropped, or have finished the lane, earlier in the same entry.
          if (subscription.cursor() == null || subscription.hasFinished(Range.ALL)) {
            done.accept(
                Result.Failed.of(ErrorCode.INVALID, "the group has left lane " + lane.id()));
          } else {
            subscription.audit(
                "an operator released "
                    + parked.get().subKey()
                    + " from dead letter "
                    + Math.max(release.from(), parked.get().replayed()));
            done.accept(new Result.Done());
          }
        });
  }

  /**
   * A child takes a retired parent to have had nothing parked, so the parent stays until all its
   * children have answered.
   */
  private void askChildren(Parking parking) {
    if (!parking.awaitsChildren() || leader.nanos() < askChildrenAt) {
      return;
    }
    askChildrenAt = leader.nanos() + ASK_CHILDREN_NANOS;
    List<LaneInfo> awaited =
        lane.seal().orElseThrow().children().stream()
            .filter(child -> !confirmedChildren.contains(child.id()))
            .filter(child -> !parking.within(child.range()).isEmpty())
            .toList();
    int group = subscription.group().id();
    for (LaneInfo child : awaited) {
      leader
          .node()
          .peers()
          .sendToLeader(new PeerMessage.AwaitInherited(child.log(), child.id(), group, lane.id()));
    }
    if (awaited.isEmpty()) {
      leader.mark("group.parked_inherited");
      subscription.proposeParking(new Parking.Inherited(), () -> {});
    }
  }

  void onInherited(long child) {
    confirmedChildren.add(child);
  }

  List<ParkedSubKey> report() {
    return parking().inherited() ? List.of() : parking().subKeys();
  }
}
