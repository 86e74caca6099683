package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.OutputQueues;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageReader;
import dev.braid.broker.storage.TimeSearch;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SubKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group and a lane, as the lane's leader has them. Every part of a {@link LaneDelivery} works
 * from this, and it knows none of those parts.
 */
final class GroupLane {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLane.class);

  final EarlierAttempts attempts = new EarlierAttempts();
  final LostWorkers lostWorkers = new LostWorkers();
  final Lane lane;
  final GroupInfo group;
  final PageReader reader;
  final DeliveryTraces traces;

  // As the cursor has them.
  long sinceMillis;
  TimeSearch start;

  /** See {@link SurgeSlices}. */
  boolean hasSurge;

  /** Of the worker that last reported, since a new slice has yet to hear from its own. */
  int concurrency = 1;

  /** Outputs that are on their way through the log. Their slices' progress counts them already. */
  long proposedOutputs;

  private final LeaderContext context;
  private final WorkerRegistry registry;
  private final DeadLetterTopics topics;

  GroupLane(
      LeaderContext context,
      WorkerRegistry registry,
      DeadLetterTopics topics,
      Lane lane,
      GroupInfo group) {
    this.context = context;
    this.registry = registry;
    this.topics = topics;
    this.lane = lane;
    this.group = group;
    this.reader = new PageReader(context.replica());
    this.traces = new DeliveryTraces(context);
    followStart();
  }

  /** A commit in a partition ends the skipping that a start at a time began. */
  void followStart() {
    if (start == null || sinceMillis != cursor().sinceMillis()) {
      sinceMillis = cursor().sinceMillis();
      start = new TimeSearch(reader, lane, sinceMillis);
    }
  }

  /** Several keys together are never a surge. */
  Traffic trafficIn(Range range) {
    return hasSurge && range.isWithinOneKey() ? Traffic.SURGE : Traffic.USUAL;
  }

  /** How many workers could take more of it. None, if a seal would put others behind its surge. */
  int spareWorkers() {
    Range range = lane.info().range();
    return hasSurge && !range.isWithinOneKey() ? 0 : members().spareWorkers(trafficIn(range));
  }

  GroupMembers members() {
    return registry.members(group);
  }

  Cursor cursor() {
    return lane.cursor(group.id());
  }

  /** Whether the lane is sealed, and this node's metadata lets the group pass stuck sub-keys. */
  boolean mayPass() {
    return lane.isSealed()
        && context.metadata().version() >= lane.birth().knownVersion()
        && context
            .metadata()
            .group(group.topic(), group.name())
            .filter(GroupInfo::passesStuck)
            .isPresent();
  }

  /** As this node's metadata has it. Only its attempts ever change. */
  Optional<DeadLetterPolicy> deadLetterPolicy() {
    return context
        .metadata()
        .group(group.topic(), group.name())
        .filter(it -> it.id() == group.id())
        .flatMap(GroupInfo::deadLetters);
  }

  /** The dead-letter topic's lanes for a sub-key, oldest first. */
  List<LaneInfo> deadLetterLanesOf(ParkedSubKey parked) {
    return deadLetterPolicy()
        .map(it -> topics.lanesOf(it.topic(), parked.subKey().position()))
        .orElse(List.of());
  }

  /** Whether the group, before or after any seek, has outputs of this range that are not stored. */
  boolean hasOutputsIn(Range range) {
    return context.lanes().outputs().hasAnyOf(lane.id(), group.firstId(), range);
  }

  private Stream<OutputQueues.Parcel> outputs() {
    return context.lanes().outputs().of(lane.id(), group.firstId(), Range.ALL);
  }

  long unstoredOutputs() {
    return proposedOutputs + outputs().mapToLong(it -> it.records().size()).sum();
  }

  /** What the group has yet to finish of a sealed lane. */
  List<Range> unfinished() {
    return cursor().unfinishedAt(lane.end(), outputs().map(OutputQueues.Parcel::range).toList());
  }

  List<SubKey> parkedIn(Range range) {
    return cursor().parking().within(range).stream().map(ParkedSubKey::subKey).toList();
  }

  /** A change that is to be applied together with a reslice. */
  Command with(Command.Reslice reslice, Parking.Change change) {
    return new Command.ChangeParking(lane.id(), group.id(), Optional.of(reslice), change);
  }

  void propose(Parking.Change change, Runnable committed) {
    context
        .proposals()
        .hurry(
            new Command.ChangeParking(lane.id(), group.id(), Optional.empty(), change),
            _ -> committed.run());
  }

  void release(long parked, long from, Runnable committed) {
    boolean isTimed = context.node().format().get() >= Parking.Release.TIMED_FORMAT;
    propose(
        new Parking.Release(parked, from, isTimed ? context.clock().uptimeMillis() : 0), committed);
  }

  /** Logs an exception to the group's promises. Keys and errors come from clients. */
  void audit(String event) {
    LOG.warn(
        "AUDIT: in group {} ({}), lane {}, {}",
        group.name(),
        group.id(),
        lane.id(),
        event.replaceAll("\\p{Cntrl}", " "));
  }
}
