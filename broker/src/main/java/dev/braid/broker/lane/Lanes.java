package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * The lanes of one log. Every decision that a promise rests on is made here, as entries are
 * applied, from committed state alone and alike on every replica.
 *
 * <p>The controller numbers starting lanes, with odd numbers, and the log numbers all others, with
 * even ones. Neither reuses a number, so a lane that was numbered and is not here is gone for good.
 */
public final class Lanes {
  private static final Codec<Image> IMAGE = Codec.of(Image.class);

  /** Hears what became of each append and command of an entry, in order. */
  public interface Outcomes {
    Outcomes IGNORED = new Outcomes() {};

    default void onAppend(Verdict verdict) {}

    default void onCommand(long result) {}
  }

  /** IDs set aside for the children of another log's seal. */
  public record Reservation(long id, int count, Command.Claim claim) {}

  private record Image(
      long timeMillis,
      long forgottenBeforeMillis,
      long lastNumber,
      long lastStartingNumber,
      long lastGrant,
      Command.Adopt catalog,
      List<Lane.Image> lanes,
      List<Reservation> reservations,
      List<Command.Open> openings) {}

  private final int log;
  private final NavigableMap<Long, Lane> lanes = new TreeMap<>();
  private final NavigableMap<Long, Reservation> reservations = new TreeMap<>();

  /** What other logs have yet to be told to open, by reservation. */
  private final Map<Long, Command.Open> openings = new TreeMap<>();

  private Command.Adopt catalog = new Command.Adopt(0, 0, List.of(), List.of(), List.of());
  private long timeMillis;
  private long forgottenBeforeMillis;
  private long lastNumber;
  private long lastStartingNumber;
  private long lastGrant;
  private long shape;

  public Lanes(int log, byte[] state) {
    this.log = log;
    if (state.length > 0) {
      Image image = IMAGE.decode(state);
      timeMillis = image.timeMillis;
      forgottenBeforeMillis = image.forgottenBeforeMillis;
      lastNumber = image.lastNumber;
      lastStartingNumber = image.lastStartingNumber;
      lastGrant = image.lastGrant;
      catalog = image.catalog;
      image.lanes.forEach(lane -> lanes.put(lane.info().id(), new Lane(lane)));
      image.reservations.forEach(reservation -> reservations.put(reservation.id(), reservation));
      image.openings.forEach(open -> openings.put(open.reservation(), open));
    }
  }

  public Archive.Snapshot snapshot(int segment) {
    List<byte[]> index = new ArrayList<>();
    long indexBytes = 0;
    for (Lane lane : lanes.values()) {
      indexBytes = lane.index().close(segment, index, indexBytes);
    }
    List<Lane.Image> images = lanes.values().stream().map(Lane::image).toList();
    Set<Integer> needed =
        images.stream()
            .flatMap(lane -> lane.runs().stream())
            .map(Run.Summary::segment)
            .collect(Collectors.toSet());
    Image image =
        new Image(
            timeMillis,
            forgottenBeforeMillis,
            lastNumber,
            lastStartingNumber,
            lastGrant,
            catalog,
            images,
            List.copyOf(reservations.values()),
            List.copyOf(openings.values()));
    return new Archive.Snapshot(IMAGE.encode(image), index, needed::contains);
  }

  public void onArchived(int segment) {
    lanes.values().forEach(lane -> lane.index().onArchived(segment));
  }

  public void apply(Entry entry, byte[] frame, Outcomes outcomes) {
    timeMillis = Math.max(timeMillis, entry.timeMillis());
    Batch.read(
        frame,
        new Batch.Visitor() {
          @Override
          public void onAppend(
              long id, long sequence, long floor, long stampMillis, int at, int length) {
            Lane lane = lanes.get(id);
            Verdict verdict =
                lane == null || lane.isSealed()
                    ? Verdict.ENDED
                    : lane.sequences()
                        .admit(
                            Records.producer(frame, at),
                            sequence,
                            floor,
                            stampMillis,
                            timeMillis,
                            forgottenBeforeMillis);
            if (verdict == Verdict.SAVED) {
              long position = Records.position(frame, at, length);
              check(lane.info().range().contains(position), "a message is in its lane's range");
              lane.index()
                  .add(
                      entry.segment(),
                      position,
                      entry.at() + at,
                      length,
                      timeMillis,
                      Records.checksum(frame, at));
            }
            outcomes.onAppend(verdict);
          }

          @Override
          public void onCommand(Command command) {
            outcomes.onCommand(apply(command));
          }
        });
  }

  private long apply(Command command) {
    shape += command instanceof Command.Advance ? 0 : 1;
    switch (command) {
      case Command.Reserve reserve -> {
        long first = Ids.of(lastNumber + 2, log);
        lastNumber += 2L * reserve.count();
        reservations.put(first, new Reservation(first, reserve.count(), reserve.claim()));
        return first;
      }
      case Command.SealLanes seal -> {
        return seal(seal);
      }
      case Command.Adopt adopt -> adopt(adopt);
      case Command.Open open -> open(open);
      case Command.Opened opened -> openings.remove(opened.reservation());
      case Command.Release it ->
          update(it.lane(), it.group(), cursor -> new Cursor(it.group(), true, cursor.slices()));
      case Command.Advance it ->
          update(it.lane(), it.group(), cursor -> cursor.advance(it.grant(), it.offset()));
      case Command.Reslice it ->
          update(
              it.lane(),
              it.group(),
              cursor -> cursor.reslice(it.grants(), it.slices(), this::newGrant));
      case Command.Trim trim ->
          find(trim.lane())
              .ifPresent(lane -> lane.index().trim(Math.min(trim.offset(), lane.readByAll())));
      case Command.Retire retire ->
          find(retire.lane()).filter(Lanes::isSpent).ifPresent(lane -> lanes.remove(lane.id()));
      case Command.Forget forget -> {
        forgottenBeforeMillis = Math.max(forgottenBeforeMillis, forget.beforeMillis());
        lanes.values().forEach(lane -> lane.sequences().forgetBefore(forgottenBeforeMillis));
      }
    }
    return 0;
  }

  /** Whether nothing is left of a lane but its record. */
  public static boolean isSpent(Lane lane) {
    return lane.isSealed() && lane.index().start() == lane.end();
  }

  /** The ID of one of a reservation's lanes. */
  public static long reservedId(long reservation, int index) {
    return reservation + Ids.of(2L * index, 0);
  }

  private void update(long lane, int group, UnaryOperator<Cursor> change) {
    find(lane)
        .ifPresent(it -> it.cursors.computeIfPresent(group, (_, cursor) -> change.apply(cursor)));
  }

  private void adopt(Command.Adopt adopt) {
    if (adopt.version() <= catalog.version()) {
      return;
    }
    int knownId = catalog.lastId();
    catalog =
        new Command.Adopt(
            adopt.version(), adopt.lastId(), adopt.topics(), adopt.groups(), List.of());
    lanes.values().removeIf(lane -> isDeleted(lane.info().topic()));
    for (Lane lane : lanes.values()) {
      lane.cursors.keySet().retainAll(adopt.groups().stream().map(GroupInfo::id).toList());
      addCursors(lane, List.of());
    }
    for (LaneInfo starting : adopt.starting()) {
      if (starting.topic() > knownId) {
        lastStartingNumber = Math.max(lastStartingNumber, Ids.numberOf(starting.id()));
        bear(
            new Command.Child(starting, List.of()),
            new Lane.Birth(Optional.empty(), timeMillis, 0));
      }
    }
  }

  private void open(Command.Open open) {
    if (reservations.remove(open.reservation()) != null) {
      // Time runs on through lineage, so that a group that starts at a time meets no gap.
      timeMillis = Math.max(timeMillis, open.timeMillis());
      open.children()
          .forEach(
              child ->
                  bear(
                      child, new Lane.Birth(Optional.of(open.kind()), timeMillis, open.knownId())));
    }
  }

  private long seal(Command.SealLanes command) {
    List<Lane> parents = command.parents().stream().map(lanes::get).toList();
    if (parents.stream().anyMatch(parent -> parent == null || parent.isSealed())) {
      return 0;
    }
    Range whole =
        new Range(
            parents.getFirst().info().range().start(), parents.getLast().info().range().end());
    check(
        whole.isTiledBy(parents.stream().map(parent -> parent.info().range()).toList()),
        "parents are adjacent");
    check(
        whole.isTiledBy(command.children().stream().map(child -> child.lane().range()).toList()),
        "children cover their parents");
    List<Command.Child> children = command.children().stream().map(this::numbered).toList();
    Seal seal =
        new Seal(
            command.kind(),
            command.parents(),
            children.stream().map(Command.Child::lane).toList(),
            command.reason(),
            timeMillis);
    int knownId =
        Math.max(
            catalog.lastId(),
            parents.stream().mapToInt(parent -> parent.birth().knownId()).max().orElseThrow());
    parents.forEach(parent -> parent.seal = seal);
    inLog(children, log)
        .forEach(
            child -> bear(child, new Lane.Birth(Optional.of(seal.kind()), timeMillis, knownId)));
    for (long reservation : command.reservations()) {
      openings.put(
          reservation,
          new Command.Open(
              reservation,
              seal.kind(),
              inLog(children, Ids.logOf(reservation)),
              timeMillis,
              knownId));
    }
    return seal.children().getFirst().id();
  }

  private static List<Command.Child> inLog(List<Command.Child> children, int log) {
    return children.stream().filter(child -> child.lane().log() == log).toList();
  }

  private Command.Child numbered(Command.Child child) {
    LaneInfo lane = child.lane();
    if (lane.id() != 0) {
      return child;
    }
    lastNumber += 2;
    return new Command.Child(
        new LaneInfo(
            Ids.of(lastNumber, log),
            lane.topic(),
            lane.range(),
            lane.epoch(),
            lane.parents(),
            lane.origin()),
        child.readers());
  }

  private void bear(Command.Child child, Lane.Birth birth) {
    if (!isDeleted(child.lane().topic())) {
      Lane lane = new Lane(child.lane(), birth);
      check(lanes.put(lane.id(), lane) == null, "a lane is born once");
      addCursors(lane, child.readers());
    }
  }

  private void addCursors(Lane lane, List<Command.Reader> readers) {
    for (GroupInfo group : catalog.groups()) {
      if (group.topic() == lane.info().topic() && lane.cursor(group.id()) == null) {
        long worker =
            readers.stream()
                .filter(reader -> reader.group() == group.id())
                .mapToLong(Command.Reader::worker)
                .findAny()
                .orElse(0);
        Slice whole = new Slice(newGrant(), lane.info().range(), startOf(lane, group), worker);
        lane.cursors.put(
            group.id(), new Cursor(group.id(), lane.info().parents().isEmpty(), List.of(whole)));
      }
    }
  }

  private static long startOf(Lane lane, GroupInfo group) {
    if (group.settings().startMillis() != GroupSettings.END) {
      return lane.index().offsetBefore(group.settings().startMillis());
    }
    // If the group began in an ancestor, all of this lane comes after its start.
    return group.id() <= lane.birth().knownId() ? lane.index().start() : lane.end();
  }

  private long newGrant() {
    return Ids.of(++lastGrant, log);
  }

  /** Null if it is not here. */
  public Lane get(long id) {
    return lanes.get(id);
  }

  public Optional<Lane> find(long id) {
    return Optional.ofNullable(lanes.get(id));
  }

  public Collection<Lane> all() {
    return lanes.values();
  }

  /** Whether a lane was once here, or might have been, and never will be again. */
  public boolean isGone(long id) {
    long number = Ids.numberOf(id);
    boolean numbered = number % 2 == 1 ? number <= lastStartingNumber : number <= lastNumber;
    return numbered && !isReserved(id) && !lanes.containsKey(id);
  }

  /**
   * Whether a lane that is not here may be on its way: reserved, or of a topic yet to be adopted.
   */
  public boolean mayCome(long id) {
    long number = Ids.numberOf(id);
    return number % 2 == 1 ? number > lastStartingNumber : isReserved(id);
  }

  private boolean isReserved(long id) {
    Map.Entry<Long, Reservation> reserved = reservations.floorEntry(id);
    return Ids.numberOf(id) % 2 == 0
        && reserved != null
        && id < reservedId(reserved.getKey(), reserved.getValue().count());
  }

  public boolean isDeleted(int topic) {
    return topic <= catalog.lastId() && !catalog.topics().contains(topic);
  }

  public Command.Adopt catalog() {
    return catalog;
  }

  public Collection<Reservation> reservations() {
    return reservations.values();
  }

  public Map<Long, Command.Open> openings() {
    return Collections.unmodifiableMap(openings);
  }

  /** The log's clock: the latest that any of its leaders has said. */
  public long timeMillis() {
    return timeMillis;
  }

  public long forgottenBeforeMillis() {
    return forgottenBeforeMillis;
  }

  /** Changes whenever anything does but messages and progress. */
  public long shape() {
    return shape;
  }
}
