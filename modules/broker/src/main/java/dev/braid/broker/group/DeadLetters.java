package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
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
  private final GroupLane groupLane;
  private final Slices slices;
  private final DeadLetterTopics topics;
  private final Map<Long, DeadLetterWriter> writers = new HashMap<>();

  /** The children that have said that they inherited. */
  private final Set<Long> heirs = new HashSet<>();

  private long askChildrenAt;

  DeadLetters(LeaderContext context, GroupLane groupLane, Slices slices, DeadLetterTopics topics) {
    this.context = context;
    this.groupLane = groupLane;
    this.slices = slices;
    this.topics = topics;
    this.askChildrenAt = context.nanos();
  }

  private Parking parking() {
    return groupLane.cursor().parking();
  }

  /** Why a sub-key cannot be parked now; empty if it can. */
  Optional<String> obstacleTo(SubKey subKey) {
    if (groupLane.deadLetterPolicy().isEmpty()) {
      return Optional.of("group " + groupLane.group.name() + " has no dead-letter topic");
    } else if (!subKey.isExact()) {
      return Optional.of("its key or sub-key is not valid UTF-8");
    }
    long parking = slices.senders().stream().filter(sender -> sender.amendment != null).count();
    boolean full = parking().subKeys().size() + parking >= Parking.MAX_SUB_KEYS;
    return full && !groupLane.parkedIn(Range.ALL).contains(subKey)
        ? Optional.of(
            "lane "
                + groupLane.lane.id()
                + " is at its limit of "
                + Parking.MAX_SUB_KEYS
                + " parked sub-keys")
        : Optional.empty();
  }

  /** Takes whatever step has become possible. */
  void pump() {
    Parking parking = parking();
    askChildren(parking);
    if (slices.hasFinished(Range.ALL)) {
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
              _ -> new DeadLetterWriter(context, groupLane, topics, parked.subKey().position()))
          .pump(parked);
      if (parked.state() == ParkedSubKey.State.RELEASED) {
        beginReplay(parked);
      }
    }
  }

  private void beginReplay(ParkedSubKey parked) {
    long position = parked.subKey().position();
    SliceSender sender = slices.senderAt(position);
    boolean hasRoom =
        sender.range.width() == 1 || slices.isolatedSlices() < 2 * Slices.MAX_ISOLATED;
    if (sender.isActive()
        && !(sender instanceof ReplaySender)
        && hasRoom
        && parking().idsOf(parked.subKey()).getFirst() == parked.id()) {
      context.mark("group.replay_begun");
      sender.amendment =
          new Amendment(
              reslice -> groupLane.with(reslice, new Parking.BeginReplay(parked.id())), () -> {});
      slices.isolate(sender, Range.only(position), 0);
    }
  }

  void release(Operation.ReleaseSubKey release, Consumer<Result> done) {
    Optional<ParkedSubKey> parked = parking().find(release.parked());
    if (parked.isEmpty()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID, "that sub-key is not parked in lane " + groupLane.lane.id()));
      return;
    } else if (release.from() > parked.get().letters()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID,
              "that sub-key has had only " + parked.get().letters() + " dead letters"));
      return;
    }
    long first = parking().idsOf(parked.get().subKey()).getFirst();
    if (first != release.parked() && release.from() > parked.get().replayed()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.INVALID,
              "that sub-key is also parked as " + first + ", whose dead letters come first"));
      return;
    }
    groupLane.release(
        first,
        first == release.parked() ? release.from() : 0,
        () -> {
          // The group may have been dropped, or have finished the lane, earlier in the same entry.
          if (groupLane.cursor() == null) {
            done.accept(
                Result.Failed.of(
                    Problem.Code.INVALID, "the group has left lane " + groupLane.lane.id()));
          } else if (groupLane.lane.heirOf(groupLane.group, release.parked()).isPresent()) {
            done.accept(
                passedOn(groupLane.lane.heirOf(groupLane.group, release.parked()).orElseThrow()));
          } else if (parking().find(release.parked()).orElse(parked.get()).replayed()
              < release.from()) {
            done.accept(
                Result.Failed.of(
                    Problem.Code.INVALID,
                    "that sub-key has been released already, from an earlier dead letter"));
          } else {
            groupLane.audit(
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
            + groupLane.lane.id()
            + ", and the sub-key is still parked. Release it again in lane "
            + heir.id()
            + ", which lists it as soon as it has room");
  }

  /**
   * A child takes a retired parent to have had nothing parked, so the parent stays until all have
   * answered.
   */
  private void askChildren(Parking parking) {
    if (!groupLane.lane.isSealed()
        || groupLane.lane.keepsParked()
        || !parking.awaitsChildren()
        || context.nanos() < askChildrenAt) {
      return;
    }
    askChildrenAt = context.nanos() + ASK_CHILDREN_NANOS;
    List<LaneInfo> awaited =
        groupLane.lane.seal().orElseThrow().children().stream()
            .filter(
                child ->
                    !heirs.contains(child.id())
                        && slices.hasFinished(groupLane.group.awaitedBy(child)))
            .filter(child -> parking.hasAnyWithin(child.range()))
            .toList();
    for (LaneInfo child : awaited) {
      context
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.AwaitInherited(
                  child.log(), child.id(), groupLane.group.id(), groupLane.lane.id()));
    }
    if (awaited.isEmpty() && slices.hasFinished(Range.ALL)) {
      context.mark("group.parked_inherited");
      groupLane.propose(new Parking.Inherited(), () -> {});
    }
  }

  void onInherited(long child) {
    heirs.add(child);
  }

  /** Those that no child is known to have taken over. */
  List<ParkedSubKey> report() {
    List<ParkedSubKey> own =
        new ArrayList<>(parking().inherited() ? List.of() : parking().subKeys());
    groupLane.lane.seal().stream()
        .flatMap(seal -> seal.children().stream())
        .filter(child -> heirs.contains(child.id()))
        .forEach(child -> own.removeAll(parking().within(child.range())));
    if (groupLane.cursor().passed()) {
      own.removeIf(
          it ->
              groupLane.lane.hasPassedOn(groupLane.group, it.id(), context.node().format().get()));
    }
    return own;
  }
}
