package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Applies the commands that freeze and seal a log's {@link Lanes}, and open their children. */
final class LaneSeals {
  private final Lanes lanes;
  private final LaneIds ids;

  /** What other logs have yet to be told to open, by reservation. */
  final Map<Long, Command.Open> openings = new TreeMap<>();

  LaneSeals(Lanes lanes, LaneIds ids, List<Command.Open> unopened) {
    this.lanes = lanes;
    this.ids = ids;
    ids.reservations().forEach(it -> present(it.frozen()).forEach(lane -> lane.setFrozen(true)));
    unopened.forEach(open -> openings.put(open.reservation(), open));
  }

  static boolean isWritable(Lane lane) {
    return lane != null && !lane.isSealed() && !lane.isFrozen();
  }

  /** Leaves out those whose topic has been deleted. */
  private List<Lane> present(List<Long> laneIds) {
    return laneIds.stream().map(lanes::get).filter(Objects::nonNull).toList();
  }

  long reserve(Command.Reserve reserve) {
    if (!reserve.freeze().stream().map(lanes::get).allMatch(LaneSeals::isWritable)) {
      return 0;
    }
    present(reserve.freeze()).forEach(lane -> lane.setFrozen(true));
    return ids.reserve(reserve);
  }

  void open(Command.Open open) {
    ids.useUp(open.reservation()).ifPresent(reserved -> open(open, present(reserved.frozen())));
  }

  private void open(Command.Open open, List<Lane> frozen) {
    // Time runs on through lineage, so that a group that starts at a time meets no gap.
    lanes.advanceClockTo(open.birth().timeMillis());
    frozen.forEach(lane -> lane.setFrozen(false));
    open.seal().ifPresent(seal -> end(frozen, seal));
    openChildren(open.children(), open.birth().at(lanes.clock().timeMillis()), List.of());
  }

  long seal(Command.SealLanes command, int format) {
    List<Lane> parents = command.parents().stream().map(lanes::get).toList();
    if (!parents.stream().allMatch(LaneSeals::isWritable)) {
      return 0;
    }
    Lane.Birth birth = command.birthAfter(birthAfter(parents, command.kind(), format));
    lanes.advanceClockTo(birth.timeMillis());
    List<Command.Child> children = command.children().stream().map(this::numbered).toList();
    Seal seal = command.toSeal(parents, children, lanes.clock().timeMillis());
    end(parents, seal);
    parents.forEach(parent -> parent.splitKeys = command.keys());
    List<LaneInfo> frozen = command.frozen().stream().flatMap(it -> it.lanes().stream()).toList();
    openChildren(inLog(children, lanes.log()), birth, frozen);
    Optional<Seal> ofFrozen = Optional.of(seal).filter(_ -> !command.frozen().isEmpty());
    for (long reservation : command.reservations()) {
      List<Command.Child> theirs = inLog(children, Ids.logOf(reservation));
      openings.put(reservation, new Command.Open(reservation, theirs, birth, ofFrozen));
    }
    return seal.children().getFirst().id();
  }

  void restore(Command.Restore lost) {
    List<Command.Child> born =
        lost.born().stream()
            .filter(lane -> ids.isUnused(lane.id()))
            .map(lane -> new Command.Child(lane, List.of()))
            .toList();
    born.forEach(child -> ids.skipTo(child.lane().id()));
    lost.gone().forEach(ids::skipTo);
    openChildren(born, Lane.Birth.afterRollback(lanes), List.of());
    for (Seal seal : lost.seals()) {
      List<Lane> open = present(seal.parents()).stream().filter(LaneSeals::isWritable).toList();
      open.forEach(lane -> lane.keepsParked = lanes.historyStamp != HistoryStamp.UNKNOWN);
      end(open, seal);
    }
  }

  private void end(List<Lane> parents, Seal seal) {
    for (Lane parent : parents) {
      check(seal.parents().contains(parent.id()), "a lane's seal names it");
      parent.seal(seal, lanes.clock());
      lanes.changedLanes().add(parent.id());
    }
  }

  private Lane.Birth birthAfter(List<Lane> parents, Seal.Kind cause, int format) {
    WatermarkTable names = lanes.namedProducers().table();
    boolean hasNames = parents.stream().anyMatch(it -> names.knows(it.info().topic()));
    Lane.Birth now =
        new Lane.Birth(
            Optional.of(cause),
            lanes.clock().timeMillis(),
            lanes.catalog().lastId(),
            lanes.catalog().version(),
            hasNames,
            format < Lane.EARLIER_FORMAT ? Optional.empty() : Optional.of(List.of()));
    return parents.stream().map(it -> it.legacy(format)).reduce(now, Lane.Birth::after);
  }

  Command.Frozen frozen(List<Long> laneIds, int format) {
    List<Lane> frozen = present(laneIds);
    return new Command.Frozen(
        frozen.stream().map(Lane::info).toList(), birthAfter(frozen, Seal.Kind.MERGE, format));
  }

  private static List<Command.Child> inLog(List<Command.Child> children, int log) {
    return children.stream().filter(child -> child.lane().log() == log).toList();
  }

  private Command.Child numbered(Command.Child child) {
    return child.lane().id() == 0 ? child.withId(ids.next()) : child;
  }

  private void openChildren(List<Command.Child> children, Lane.Birth birth, List<LaneInfo> frozen) {
    children.forEach(child -> lanes.openLane(child, birth));
    if (birth.hasNames()) {
      List<Lane> opened = present(children.stream().map(child -> child.lane().id()).toList());
      lanes.namedProducers().inherit(opened.stream().map(Lane::info).toList(), frozen);
    }
  }
}
