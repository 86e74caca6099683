package dev.braid.view;

import dev.braid.client.Admin;
import dev.braid.history.Bookmark;
import dev.braid.history.LiveLanes;
import dev.braid.history.LiveReader;
import dev.braid.history.Query;
import dev.braid.history.Receiver;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport.OfCursor;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** What a group had done with each message when a snapshot was taken. */
public final class GroupProgress {
  public enum State {
    /** The group is past it. So it is if the message was skipped, or the group began after it. */
    HANDLED,
    /** No worker has reported it, and all before it, as done. */
    WAITING,
    STUCK,
    PARKED,
    /** Its lane is gone or did not report, or retention has overtaken the group. */
    UNKNOWN
  }

  /** A place in one sub-key's order, which passes through at most one lane of each epoch. */
  private record Place(int epoch, long offset) {
    boolean isBefore(Place other) {
      return epoch < other.epoch || (epoch == other.epoch && offset < other.offset);
    }
  }

  private final Admin admin;
  private final Snapshot now;
  private final TopicInfo topic;
  private final GroupInfo group;
  private final BooleanSupplier hasTime;
  private final Map<Long, Integer> epochs;
  private final List<Range> unreported;
  private final Set<MessageId> stuck = new HashSet<>();
  private final Map<SubKey, ParkedRow> parked = new HashMap<>();
  private final Map<SubKey, Optional<Place>> firstParked = new HashMap<>();

  /** It may search a parked sub-key's lanes, for as long as it has time. */
  public GroupProgress(
      Admin admin, Snapshot now, TopicInfo topic, GroupInfo group, BooleanSupplier hasTime) {
    this.admin = admin;
    this.now = now;
    this.topic = topic;
    this.group = group;
    this.hasTime = hasTime;
    epochs = now.lanesOf(topic).stream().collect(Collectors.toMap(LaneInfo::id, LaneInfo::epoch));
    unreported =
        now.lanesOf(topic).stream()
            .filter(lane -> group.deadLetters().isPresent() && cursorIn(lane.id()).isEmpty())
            .map(LaneInfo::range)
            .toList();
    now.laneIdsOf(topic).stream()
        .flatMap(lane -> cursorIn(lane).stream())
        .flatMap(cursor -> cursor.stuck().stream())
        .forEach(it -> stuck.add(it.failure().id()));
    ParkedRows.of(now, topic, group)
        .forEach(row -> parked.putIfAbsent(new SubKey(row.key(), row.subKey()), row));
  }

  public State of(Delivery delivery) {
    SubKey subKey = SubKey.of(delivery.message());
    Optional<OfCursor> cursor = cursorIn(delivery.lane());
    if (stuck.contains(delivery.id())) {
      return State.STUCK;
    } else if (cursor.isEmpty()) {
      return State.UNKNOWN;
    } else if (!hasPassed(cursor.get(), delivery)) {
      return parked.containsKey(subKey) ? State.PARKED : State.WAITING;
    } else if (!epochs.containsKey(delivery.lane()) || mayBeParkedUnseen(subKey)) {
      return State.UNKNOWN;
    } else if (!parked.containsKey(subKey)) {
      return State.HANDLED;
    }
    return firstParked
        .computeIfAbsent(subKey, this::findFirstParked)
        .map(first -> placeOf(delivery).isBefore(first) ? State.HANDLED : State.PARKED)
        .orElse(State.UNKNOWN);
  }

  private Optional<OfCursor> cursorIn(long lane) {
    return now.activity(lane).map(OfLane::cursors).stream()
        .flatMap(all -> all.stream().filter(it -> it.group() == group.id()))
        .findAny();
  }

  private static boolean hasPassed(OfCursor cursor, Delivery delivery) {
    long position = SubKey.of(delivery.message()).position();
    return cursor.slices().stream()
        .anyMatch(it -> it.range().contains(position) && delivery.offset() < it.offset());
  }

  /** A parked sub-key passes to later lanes, so any of them may be the one that knows of it. */
  private boolean mayBeParkedUnseen(SubKey subKey) {
    return unreported.stream().anyMatch(it -> it.contains(subKey.position()));
  }

  private Place placeOf(Delivery delivery) {
    return new Place(epochs.getOrDefault(delivery.lane(), Integer.MAX_VALUE), delivery.offset());
  }

  /** A leader knows how many dead letters there are, and where they end, but not their start. */
  private Optional<Place> findFirstParked(SubKey subKey) {
    ParkedRow row = parked.get(subKey);
    if (!epochs.containsKey(row.lane())) {
      return Optional.empty();
    }
    long offset =
        cursorIn(row.lane()).orElseThrow().parked().stream()
            .filter(it -> it.id() == row.id())
            .findAny()
            .orElseThrow()
            .offset();
    var letters = new LastLetters(new Place(epochs.get(row.lane()), offset), row.letters());
    var query =
        new Query(Optional.of(subKey.key()), Optional.of(subKey.subKey()), 0, Long.MAX_VALUE);
    var lanes = new LiveLanes(admin, topic.name(), query);
    return LiveReader.read(lanes, new Bookmark(query), letters)
        ? Optional.of(letters.first())
        : Optional.empty();
  }

  /** Keeps the places of the last so many messages before an end. */
  private final class LastLetters implements Receiver {
    private final ArrayDeque<Place> places = new ArrayDeque<>();
    private final Place end;
    private final long count;

    LastLetters(Place end, long count) {
      this.end = end;
      this.count = count;
    }

    /** If some have expired, all that are left before the end are dead letters. */
    Place first() {
      return places.size() < count ? new Place(-1, 0) : places.isEmpty() ? end : places.getFirst();
    }

    @Override
    public void onMessage(Delivery delivery) {
      if (placeOf(delivery).isBefore(end)) {
        places.add(placeOf(delivery));
      }
      if (places.size() > count) {
        places.remove();
      }
    }

    @Override
    public void onMissing(String which) {
      places.clear();
    }

    @Override
    public boolean wantsMore(double share) {
      return hasTime.getAsBoolean();
    }
  }
}
