package dev.braid.migration;

import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The state of a log of lanes, from its checkpoint and later entries, by the rules of 6f46935. */
final class OldLanes {
  private static final Codec<Old.Command> COMMAND = Old.codecOf(Old.Command.class);
  private static final int APPEND = 0;

  final Map<Long, OldLane> lanes = new TreeMap<>();
  final Map<Long, Old.Reservation> reservations = new TreeMap<>();
  final Map<Long, Old.Command.Open> openings = new TreeMap<>();
  Old.Command.Adopt catalog = new Old.Command.Adopt(0, 0, List.of(), List.of(), List.of());
  long timeMillis;
  long lastNumber;
  long lastStartingNumber;
  long lastGrant;
  private long forgottenBeforeMillis;
  private final int log;

  OldLanes(OldReplica replica) throws IOException {
    log = replica.log;
    if (replica.checkpoint.state().length > 0) {
      restore(Old.codecOf(Old.Lanes.class).decode(replica.checkpoint.state()));
    }
    replica.replay(this::apply);
  }

  private void restore(Old.Lanes image) {
    timeMillis = image.timeMillis();
    forgottenBeforeMillis = image.forgottenBeforeMillis();
    lastNumber = image.lastNumber();
    lastStartingNumber = image.lastStartingNumber();
    lastGrant = image.lastGrant();
    catalog = image.catalog();
    image.lanes().forEach(it -> lanes.put(it.info().id(), new OldLane(it)));
    image.reservations().forEach(it -> reservations.put(it.id(), it));
    image.openings().forEach(it -> openings.put(it.reservation(), it));
  }

  private void apply(OldReplica.Data entry) {
    timeMillis = Math.max(timeMillis, entry.timeMillis());
    byte[] file = entry.body().bytes();
    ByteReader in = entry.body().reader();
    long baseMillis = in.varint();
    while (in.remaining() > 0) {
      if (file[in.at()] != APPEND) {
        execute(COMMAND.read(in));
        continue;
      }
      in.skip(1);
      OldLane lane = lanes.get(in.varint());
      long sequence = in.varint();
      long floor = sequence - in.varint();
      long stampMillis = baseMillis + in.varint();
      ByteSlice record = in.slice();
      long producer = Records.producer(file, record.from());
      if (lane != null
          && stampMillis >= forgottenBeforeMillis
          && lane.admit(producer, sequence, floor, Math.max(stampMillis, timeMillis))) {
        lane.add(entry.segment(), new OldRun.Item(record.from(), record.length(), timeMillis));
      }
    }
  }

  private void execute(Old.Command command) {
    switch (command) {
      case Old.Command.Adopt it -> adopt(it);
      case Old.Command.Reserve it -> {
        long first = Ids.of(lastNumber + 2, log);
        lastNumber += 2L * it.count();
        reservations.put(first, new Old.Reservation(first, it.count(), it.claim()));
      }
      case Old.Command.Open it -> {
        if (reservations.remove(it.reservation()) != null) {
          timeMillis = Math.max(timeMillis, it.timeMillis());
          open(it.children(), it.kind(), it.knownId());
        }
      }
      case Old.Command.SealLanes it -> seal(it);
      case Old.Command.Opened it -> openings.remove(it.reservation());
      case Old.Command.Release it -> update(it.lane(), it.group(), OldCursor::release);
      case Old.Command.Advance it -> update(it.lane(), it.group(), cursor -> cursor.advance(it));
      case Old.Command.Reslice it ->
          update(it.lane(), it.group(), cursor -> cursor.reslice(it, this::nextGrant));
      case Old.Command.Trim it -> find(it.lane()).ifPresent(lane -> lane.trim(it.offset()));
      case Old.Command.Retire it ->
          lanes.computeIfPresent(it.lane(), (_, lane) -> lane.isSpent() ? null : lane);
      case Old.Command.Forget it -> {
        forgottenBeforeMillis = Math.max(forgottenBeforeMillis, it.beforeMillis());
        lanes.values().forEach(lane -> lane.forgetBefore(forgottenBeforeMillis));
      }
    }
  }

  private Optional<OldLane> find(long lane) {
    return Optional.ofNullable(lanes.get(lane));
  }

  private void update(long lane, int group, UnaryOperator<OldCursor> change) {
    find(lane).ifPresent(it -> it.cursors.computeIfPresent(group, (_, old) -> change.apply(old)));
  }

  private long nextGrant() {
    return Ids.of(++lastGrant, log);
  }

  private void adopt(Old.Command.Adopt next) {
    if (next.version() <= catalog.version()) {
      return;
    }
    int knownId = catalog.lastId();
    catalog = next;
    lanes.values().removeIf(lane -> isDeleted(lane.info.topic()));
    for (OldLane lane : lanes.values()) {
      lane.cursors.keySet().retainAll(next.groups().stream().map(Old.Group::id).toList());
      addCursors(lane);
    }
    for (LaneInfo starting : next.starting()) {
      if (starting.topic() > knownId) {
        lastStartingNumber = Math.max(lastStartingNumber, Ids.numberOf(starting.id()));
        openLane(starting, new Old.Birth(Optional.empty(), timeMillis, 0));
      }
    }
  }

  private boolean isDeleted(int topic) {
    return topic <= catalog.lastId() && !catalog.topics().contains(topic);
  }

  private void seal(Old.Command.SealLanes command) {
    List<OldLane> parents =
        command.parents().stream()
            .flatMap(id -> find(id).stream())
            .filter(it -> it.seal.isEmpty())
            .toList();
    if (parents.size() < command.parents().size()) {
      return;
    }
    List<Old.Child> children = command.children().stream().map(this::numbered).toList();
    List<LaneInfo> born = children.stream().map(Old.Child::lane).toList();
    var seal = new Seal(command.kind(), command.parents(), born, command.reason(), timeMillis);
    int knownId =
        parents.stream().mapToInt(it -> it.birth.knownId()).reduce(catalog.lastId(), Math::max);
    parents.forEach(parent -> parent.seal = Optional.of(seal));
    open(inLog(children, log), seal.kind(), knownId);
    for (long id : command.reservations()) {
      List<Old.Child> theirs = inLog(children, Ids.logOf(id));
      openings.put(id, new Old.Command.Open(id, seal.kind(), theirs, timeMillis, knownId));
    }
  }

  private static List<Old.Child> inLog(List<Old.Child> children, int log) {
    return children.stream().filter(child -> child.lane().log() == log).toList();
  }

  private Old.Child numbered(Old.Child child) {
    LaneInfo it = child.lane();
    if (it.id() != 0) {
      return child;
    }
    lastNumber += 2;
    long id = Ids.of(lastNumber, log);
    return new Old.Child(
        new LaneInfo(id, it.topic(), it.range(), it.epoch(), it.parents(), it.origin()), List.of());
  }

  private void open(List<Old.Child> children, Seal.Kind cause, int knownId) {
    var birth = new Old.Birth(Optional.of(cause), timeMillis, knownId);
    children.forEach(child -> openLane(child.lane(), birth));
  }

  private void openLane(LaneInfo info, Old.Birth birth) {
    if (!isDeleted(info.topic())) {
      OldLane lane = new OldLane(info, birth);
      lanes.put(info.id(), lane);
      addCursors(lane);
    }
  }

  private void addCursors(OldLane lane) {
    for (Old.Group group : catalog.groups()) {
      if (group.topic() == lane.info.topic() && !lane.cursors.containsKey(group.id())) {
        var whole = new Old.Slice(nextGrant(), lane.info.range(), lane.startOf(group), 0);
        lane.cursors.put(
            group.id(), new OldCursor(group.id(), lane.info.parents().isEmpty(), List.of(whole)));
      }
    }
  }
}
