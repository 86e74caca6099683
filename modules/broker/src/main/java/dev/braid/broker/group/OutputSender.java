package dev.braid.broker.group;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.OutputsMessage;
import dev.braid.broker.cluster.OutputsMessage.Answer;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.OutputQueues;
import dev.braid.broker.lane.OutputQueues.Parcel;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.Backoff;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Sends one of a log's {@link OutputQueues} to its topic, and commits how far it is stored. Each of
 * that topic's logs has one call at a time.
 *
 * <p>A lane takes an output to mean that every earlier one in its range is stored. So a call has
 * all of a lane's unstored outputs up to its last, and all are routed again when any lane changes.
 */
final class OutputSender {
  private static final int CALL_BYTES = 256 << 10;
  private static final int CALL_RECORDS = 2048;
  private static final long LEAST_PATIENCE_NANOS = 250 * Clock.MILLISECOND;
  private static final long MOST_PATIENCE_NANOS = 4 * Clock.SECOND;
  private static final Backoff RETRY = new Backoff(4 * Clock.MILLISECOND, 8);

  /**
   * After so many vain calls it doubts what it was told of successors: a log may have lost them.
   */
  private static final int DOUBT_AFTER = 6;

  private static final class Item {
    final byte[] record;
    final long number;
    final long position;
    final long takenAt;
    LaneInfo lane;
    boolean isStored;

    Item(byte[] record, long number, long takenAt) {
      this.record = record;
      this.number = number;
      this.position = Records.position(record, 0, record.length);
      this.takenAt = takenAt;
    }
  }

  /** The outputs that are bound for one log. */
  private static final class Route {
    final int log;
    final ArrayDeque<Item> items = new ArrayDeque<>();
    int leader = Ids.NO_NODE;
    long patienceNanos = LEAST_PATIENCE_NANOS;
    boolean isBusy;
    int failures;
    String reason = "";

    Route(int log) {
      this.log = log;
    }
  }

  private final LeaderContext context;
  private final OutputQueues.Key key;
  private final LeaderCalls<Answer> calls;

  /** Of one producer, in order. The first is not stored. */
  private final ArrayDeque<Item> items = new ArrayDeque<>();

  private final Map<Integer, Route> routes = new TreeMap<>();

  /** Lanes that their parents' leaders have named, and that the metadata lacks. */
  private final Set<LaneInfo> successors = new LinkedHashSet<>();

  private long producer;
  private int owner;
  private long nextNumber;

  /** What the items were routed by; or null if that is out of date. */
  private Lineage routedBy;

  private long routedAtChange;
  private boolean isDropping;
  private long usedAt;

  OutputSender(LeaderContext context, OutputQueues.Key key, LeaderCalls<Answer> calls) {
    this.context = context;
    this.key = key;
    this.calls = calls;
  }

  void pump() {
    usedAt = context.nanos();
    Lineage lineage = context.metadata().lineage();
    if (lineage.openLanes(key.topic()).isEmpty() || context.lanes().isDeleted(key.topic())) {
      return;
    }
    if (routedBy != lineage || routedAtChange != lineage.changes()) {
      routedBy = lineage;
      routedAtChange = lineage.changes();
      successors.removeIf(it -> it.topic() != key.topic() || !lineage.precedes(it));
      routes.values().forEach(it -> it.items.clear());
      items.stream().filter(it -> !it.isStored).forEach(this::route);
    }
    takeParcels();
    for (Route route : routes.values()) {
      if (!route.isBusy && !route.items.isEmpty()) {
        call(route);
      }
    }
    dropStored();
  }

  /** Another producer's numbers say nothing of this one's, so it waits until all are stored. */
  private void takeParcels() {
    for (Parcel parcel : context.lanes().outputs().from(key, nextNumber)) {
      if (!items.isEmpty() && parcel.producer() != producer) {
        return;
      }
      if (producer != parcel.producer()) {
        producer = parcel.producer();
        owner =
            Identities.ownerOf("outputs of " + parcel.owner()); // Apart from its named producers.
      }
      nextNumber = parcel.number();
      for (byte[] record : parcel.records()) {
        items.add(new Item(record, nextNumber++, context.nanos()));
        route(items.getLast());
      }
    }
  }

  private void route(Item item) {
    item.lane = routedBy.openLaneAt(key.topic(), item.position);
    for (LaneInfo later : successors) {
      if (later.epoch() > item.lane.epoch() && later.range().contains(item.position)) {
        item.lane = later;
      }
    }
    routes.computeIfAbsent(item.lane.log(), Route::new).items.add(item);
  }

  private void call(Route route) {
    Map<Long, List<Item>> byLane = new TreeMap<>();
    int bytes = 0;
    int count = 0;
    for (Item item : route.items) {
      if (bytes >= CALL_BYTES || count++ == CALL_RECORDS) {
        break;
      }
      bytes += item.record.length;
      byLane.computeIfAbsent(item.lane.id(), _ -> new ArrayList<>()).add(item);
    }
    route.isBusy = true;
    long began = context.nanos();
    long call = calls.begin(route.patienceNanos, it -> onAnswer(route, byLane, began, it));
    List<OutputsMessage.ForLane> lanes = byLane.values().stream().map(this::forLane).toList();
    long floor = items.getFirst().number;
    var message =
        new PeerMessage.OfOutputs(
            route.log,
            new OutputsMessage.Append(context.log(), call, key.topic(), owner, floor, lanes));
    if (route.leader == Ids.NO_NODE) {
      context.node().peers().sendToLeader(message);
    } else {
      context.node().peers().send(route.leader, message);
    }
  }

  private OutputsMessage.ForLane forLane(List<Item> ofLane) {
    LaneInfo lane = ofLane.getFirst().lane;
    return new OutputsMessage.ForLane(
        lane.id(),
        lane.range(),
        ofLane.stream().map(it -> Output.numbered(it.record, producer, it.number)).toList());
  }

  private void onAnswer(Route route, Map<Long, List<Item>> asked, long began, Answer answer) {
    route.leader = answer.node();
    long patience = (answer.node() == Ids.NO_NODE ? 2 : 4) * (context.nanos() - began);
    route.patienceNanos = Math.clamp(patience, LEAST_PATIENCE_NANOS, MOST_PATIENCE_NANOS);
    route.reason = answer.reason();
    for (long lane : answer.stored()) {
      asked.getOrDefault(lane, List.of()).forEach(it -> markStored(route, it));
    }
    route.items.removeIf(it -> it.isStored);
    while (!items.isEmpty() && items.getFirst().isStored) {
      items.removeFirst();
    }
    boolean isNews = successors.addAll(answer.successors());
    route.failures = answer.stored().isEmpty() ? route.failures + 1 : 0;
    if (isNews) {
      context.mark("forward.redirected");
      routedBy = null;
    } else if (route.failures >= DOUBT_AFTER && !successors.isEmpty()) {
      successors.clear();
      routedBy = null;
    }
    if (route.failures == 0 || (isNews && route.failures < DOUBT_AFTER)) {
      route.isBusy = false;
    } else {
      context.schedule(RETRY.nanos(route.failures - 1), () -> resume(route));
    }
    pump();
  }

  /** It may have been routed to another log meanwhile, and must not go there below the floor. */
  private void markStored(Route asked, Item item) {
    item.isStored = true;
    routedBy = item.lane.log() == asked.log ? routedBy : null;
  }

  private void resume(Route route) {
    route.isBusy = false;
    pump();
  }

  private void dropStored() {
    long below = items.isEmpty() ? nextNumber : items.getFirst().number;
    var parcels = context.lanes().outputs().from(key, 0).iterator();
    if (!isDropping && parcels.hasNext() && parcels.next().end() <= below) {
      isDropping = true;
      context.proposals().add(new Command.DropOutputs(key, below), _ -> isDropping = false);
    }
  }

  boolean hasIdledFor(long nanos) {
    return context.nanos() - usedAt > nanos;
  }

  /** Why its oldest output is not stored, if this leader has tried for so long. */
  Optional<String> stuckFor(long nanos) {
    if (items.isEmpty() || context.nanos() - items.getFirst().takenAt < nanos) {
      return Optional.empty();
    }
    Route route = routes.get(items.getFirst().lane.log());
    return Optional.of(
        route.reason.isEmpty() ? "log " + route.log + " does not store them" : route.reason);
  }
}
