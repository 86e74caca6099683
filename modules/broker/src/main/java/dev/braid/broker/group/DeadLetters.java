package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A leader's work on one delivery's {@link Parking}: it copies parked sub-keys' messages to the
 * dead-letter topic, begins the replay of those that are released, and sees that the lane's
 * children inherit the rest.
 */
final class DeadLetters {
  private static final long ASK_CHILDREN_NANOS = 200 * Clock.MILLISECOND;

  private final LeaderContext context;
  private final LaneDelivery delivery;
  private final DeadLetterTopics topics;
  private final Map<Long, DeadLetterWriter> writers = new HashMap<>();

  /** The children that have said that they inherited. */
  private final Set<Long> heirs = new HashSet<>();

  private long askChildrenAt;

  DeadLetters(LeaderContext context, LaneDelivery delivery, DeadLetterTopics topics) {
    this.context = context;
    this.delivery = delivery;
    this.topics = topics;
    this.askChildrenAt = context.nanos();
  }

  private Parking parking() {
    return delivery.cursor().parking();
  }

  /** As this node's metadata has it. Only its attempts ever change. */
  Optional<DeadLetterPolicy> policy() {
    return context
        .metadata()
        .group(delivery.group.topic(), delivery.group.name())
        .filter(group -> group.id() == delivery.group.id())
        .flatMap(GroupInfo::deadLetters);
  }

  /** The dead-letter topic's lanes for a sub-key, oldest first. */
  List<LaneInfo> topicLanesOf(ParkedSubKey parked) {
    return policy()
        .map(it -> topics.lanesOf(it.topic(), parked.subKey().position()))
        .orElse(List.of());
  }

  /** A slice that covers a replaying sub-key delivers its dead letters. */
  Optional<SliceSender> replaySenderOf(Slice slice, boolean inherited) {
    Optional<ParkedSubKey> replaying = parking().replayingIn(slice.range());
    check(replaying.isEmpty() || slice.range().width() == 1, "a replay has a slice of its own");
    return replaying.map(
        parked -> new ReplaySender(context, delivery, slice, inherited, parked, topics));
  }

  List<SubKey> parkedIn(Range range) {
    return parking().within(range).stream().map(ParkedSubKey::subKey).toList();
  }

  /** Why a sub-key cannot be parked now; empty if it can. */
  Optional<String> obstacleTo(SubKey subKey) {
    if (policy().isEmpty()) {
      return Optional.of("group " + delivery.group.name() + " has no dead-letter topic");
    } else if (!subKey.isExact()) {
      return Optional.of("its key or sub-key is not valid UTF-8");
    }
    long parking = delivery.senders().stream().filter(sender -> sender.amendment != null).count();
    boolean full = parking().subKeys().size() + parking >= Parking.MAX_SUB_KEYS;
    return full && !parkedIn(Range.ALL).contains(subKey)
        ? Optional.of(
            "lane "
                + delivery.lane.id()
                + " is at its limit of "
                + Parking.MAX_SUB_KEYS
                + " parked sub-keys")
        : Optional.empty();
  }

  /** Takes whatever step has become possible. */
  void pump() {
    Parking parking = parking();
    askChildren(parking);
    if (delivery.hasFinished(Range.ALL)) {
      writers.clear();
      return;
    }
    if (writers.size() > parking.subKeys().size()) {
      writers.keySet().removeIf(id -> parking.find(id).isEmpty());
    }
    for (ParkedSubKey parked : parking.subKeys()) {
      writers
          .computeIfAbsent(
              parked.id(),
              _ -> new DeadLetterWriter(context, delivery, topics, parked.subKey().position()))
          .pump(parked);
      if (parked.state() == ParkedSubKey.State.RELEASED) {
        beginReplay(parked);
      }
    }
  }

  private void beginReplay(ParkedSubKey parked) {
    long position = parked.subKey().position();
    SliceSender sender = delivery.senderAt(position);
    boolean hasRoom =
        sender.range.width() == 1 || delivery.isolatedSlices() < 2 * Failures.MAX_ISOLATED_SLICES;
    if (sender.isActive() && !(sender instanceof ReplaySender) && hasRoom) {
      context.mark("group.replay_begun");
      sender.amendment =
          new Amendment(reslice -> with(reslice, new Parking.BeginReplay(parked.id())), () -> {});
      delivery.isolate(sender, Range.only(position), 0);
    }
  }

  void release(Operation.ReleaseSubKey release, Consumer<Result> done) {
    Optional<ParkedSubKey> parked = parking().find(release.parked());
    if (parked.isEmpty()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID, "that sub-key is not parked in lane " + delivery.lane.id()));
      return;
    } else if (release.from() > parked.get().letters()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID,
              "that sub-key has had only " + parked.get().letters() + " dead letters"));
      return;
    }
    propose(
        new Parking.Release(release.parked(), release.from()),
        () -> {
          // The group may have been dropped, or have finished the lane, earlier in the same entry.
          if (delivery.cursor() == null) {
            done.accept(
                Result.Failed.of(
                    Problem.Code.INVALID, "the group has left lane " + delivery.lane.id()));
          } else if (delivery.lane.hasPassedOn(delivery.group, release.parked())) {
            done.accept(
                passedOn(delivery.lane.heirOf(delivery.group, release.parked()).orElseThrow()));
          } else if (parking().find(release.parked()).orElse(parked.get()).replayed()
              < release.from()) {
            done.accept(
                Result.Failed.of(
                    Problem.Code.INVALID,
                    "that sub-key has been released already, from an earlier dead letter"));
          } else {
            delivery.audit(
                "an operator released "
                    + parked.get().subKey()
                    + " from dead letter "
                    + Math.max(release.from(), parked.get().replayed()));
            done.accept(new Result.Done());
          }
        });
  }

  private Result passedOn(LaneInfo heir) {
    return Result.Failed.of(
        Problem.Code.INVALID,
        "the group has left lane "
            + delivery.lane.id()
            + ", and the sub-key is still parked. Release it again in lane "
            + heir.id()
            + ", which lists it as soon as it has room");
  }

  /**
   * A child takes a retired parent to have had nothing parked, so the parent stays until all have
   * answered.
   */
  private void askChildren(Parking parking) {
    if (!delivery.lane.isSealed() || !parking.awaitsChildren() || context.nanos() < askChildrenAt) {
      return;
    }
    askChildrenAt = context.nanos() + ASK_CHILDREN_NANOS;
    List<LaneInfo> awaited =
        delivery.lane.seal().orElseThrow().children().stream()
            .filter(
                child ->
                    !heirs.contains(child.id())
                        && delivery.hasFinished(delivery.group.awaitedBy(child)))
            .filter(child -> parking.hasAnyWithin(child.range()))
            .toList();
    for (LaneInfo child : awaited) {
      context
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.AwaitInherited(
                  child.log(), child.id(), delivery.group.id(), delivery.lane.id()));
    }
    if (awaited.isEmpty() && delivery.hasFinished(Range.ALL)) {
      context.mark("group.parked_inherited");
      propose(new Parking.Inherited(), () -> {});
    }
  }

  void onInherited(long child) {
    heirs.add(child);
  }

  /** A change that is to be applied together with a reslice. */
  Command with(Command.Reslice reslice, Parking.Change change) {
    return new Command.ChangeParking(
        delivery.lane.id(), delivery.group.id(), Optional.of(reslice), change);
  }

  void propose(Parking.Change change, Runnable committed) {
    context
        .proposals()
        .hurry(
            new Command.ChangeParking(
                delivery.lane.id(), delivery.group.id(), Optional.empty(), change),
            _ -> committed.run());
  }

  /** Those that no child is known to have taken over. */
  List<ParkedSubKey> report() {
    List<ParkedSubKey> own =
        new ArrayList<>(parking().inherited() ? List.of() : parking().subKeys());
    delivery.lane.seal().stream()
        .flatMap(seal -> seal.children().stream())
        .filter(child -> heirs.contains(child.id()))
        .forEach(child -> own.removeAll(parking().within(child.range())));
    if (delivery.cursor().passed()) {
      own.removeIf(it -> delivery.lane.hasPassedOn(delivery.group, it.id()));
    }
    return own;
  }
}
