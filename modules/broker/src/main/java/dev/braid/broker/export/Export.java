package dev.braid.broker.export;

import static dev.braid.broker.export.Findings.OPEN;
import static java.util.stream.Collectors.groupingBy;

import dev.braid.broker.export.StoredReplica.Extent;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Gives one topic's messages from stopped folders, lane by lane, parents first. Every lane that the
 * folders have heard of is given whole, shown to have expired, or named in the {@link Findings}.
 */
public final class Export {
  /**
   * What the operator has asked for.
   *
   * @param salvages whether each lane is followed by the appends that damage has cut off from it
   * @param vouches whether each folder is known to be its node's last, and no earlier copy
   */
  public record Options(boolean salvages, boolean vouches) {}

  private final Findings findings = new Findings();
  private final Holdings holdings;
  private final TopicInfo topic;
  private final Options options;
  private final Consumer<Delivery> out;
  private final Map<Integer, LogCopies> logs = new TreeMap<>();

  /** Each lane that a replica, a seal or the directory describes. */
  private final Map<Long, LaneInfo> lanes = new TreeMap<>();

  private final Set<Long> parents = new TreeSet<>();

  /** The ranges of the lanes that end the known lineage, and are accounted for. */
  private final List<Range> ends = new ArrayList<>();

  private Export(
      List<StoppedFolder> folders, String name, Options options, Consumer<Delivery> out) {
    this.options = options;
    this.holdings = new Holdings(folders, findings);
    this.topic = holdings.topic(name);
    this.out = out;
    holdings
        .replicasFor(topic)
        .collect(groupingBy(it -> it.log))
        .forEach((log, replicas) -> logs.put(log, new LogCopies(replicas)));
  }

  /**
   * Throws {@link IllegalArgumentException}, before it gives any message, if the folders know of no
   * such topic or are not of one history.
   */
  public static Findings run(
      List<StoppedFolder> folders, String topic, Options options, Consumer<Delivery> out) {
    Export export = new Export(folders, topic, options, out);
    export.gatherLanes();
    export.checkParents();
    export.lanes.values().stream().sorted(LaneInfo.PARENTS_FIRST).forEach(export::give);
    export.checkCoverage();
    return export.findings;
  }

  private void gatherLanes() {
    List<LaneInfo> all = new ArrayList<>(holdings.metadata.lineage().lanes());
    for (LogCopies log : logs.values()) {
      for (Extent lane : log.latest.lanes.values()) {
        all.add(lane.info());
        lane.seal().ifPresent(it -> all.addAll(it.children()));
      }
    }
    all.stream().filter(it -> it.topic() == topic.id()).forEach(it -> lanes.put(it.id(), it));
    lanes.values().forEach(it -> parents.addAll(it.parents()));
    if (holdings.isDeleted(topic)) {
      findings.miss("the topic was deleted, and is gone from the logs that had heard of that");
    }
  }

  /**
   * A parent that nothing describes may have expired. The directory hears of parents first, so one
   * that lists the child has retired the parent.
   */
  private void checkParents() {
    lanes.values().stream()
        .filter(child -> !holdings.metadata.lineage().hasLane(child.id()))
        .flatMap(child -> child.parents().stream())
        .distinct()
        .filter(parent -> !lanes.containsKey(parent) && !isRetired(parent))
        .forEach(parent -> findings.miss(Findings.of(parent, 0, OPEN, lackOf(parent))));
  }

  private void give(LaneInfo lane) {
    long id = lane.id();
    Optional<Extent> held = logOf(id).flatMap(it -> it.latest.lane(id));
    if (held.isPresent()) {
      giveHeld(logs.get(lane.log()), held.get());
    } else if (!isRetired(id)) {
      ends.add(lane.range());
      long end = logOf(id).map(it -> copy(it, id, 0, OPEN)).orElse(0L);
      if (parents.contains(id) || !hasEveryCommit(lane.log())) {
        findings.miss(Findings.of(id, end, OPEN, lackOf(id)));
      } else {
        doubtOldCopies(id, end);
      }
    }
    logOf(id)
        .filter(it -> options.salvages && !it.hasEveryCommit())
        .ifPresent(it -> salvage(it, id));
  }

  /** Damage can pass for a log's end, but not if a child shows a lane that the folders lack. */
  private boolean hasEveryCommit(int log) {
    LogCopies copies = logs.get(log);
    return copies != null
        && copies.hasEveryCommit()
        && parents.stream()
            .filter(id -> Ids.logOf(id) == log)
            .allMatch(id -> copies.latest.lane(id).isPresent() || isRetired(id));
  }

  private void salvage(LogCopies log, long lane) {
    Set<MessageId> given = new HashSet<>();
    Consumer<Delivery> once =
        delivery -> {
          if (given.add(delivery.id())) {
            out.accept(delivery);
          }
        };
    log.replicas.stream()
        .filter(it -> it.cutShort || it.torn)
        .forEach(it -> it.salvage(lane, log.latest.last.index(), once));
    if (!given.isEmpty()) {
      findings.note("lane " + lane + ": " + given.size() + " sends were salvaged, saved or not");
    }
  }

  private void giveHeld(LogCopies log, Extent lane) {
    long id = lane.info().id();
    long read = copy(log, id, lane.start(), OPEN);
    long end = Math.max(read, lane.end());
    missUnreadable(id, read, lane.end());
    noteUncommitted(log, lane);
    if (lane.seal().isEmpty()) {
      ends.add(lane.info().range());
    }
    boolean mayGoOn = !lane.committed().sealed() && !hasEveryCommit(lane.info().log());
    boolean isCutShort = mayGoOn && log.replicas.stream().anyMatch(it -> it.cutShort);
    if (isCutShort || (lane.seal().isEmpty() && parents.contains(id))) {
      findings.miss(Findings.of(id, end, OPEN, lackOf(id)));
    } else if (mayGoOn) {
      findings.doubt(Findings.of(id, end, OPEN, log.describeDoubt() + describeLog(id)));
    } else if (!lane.committed().sealed()) {
      doubtOldCopies(id, end);
    }
  }

  /** An old copy passes for intact, unless the replica that saved the rest with it is here. */
  private void doubtOldCopies(long lane, long end) {
    if (!options.vouches && !logs.get(Ids.logOf(lane)).hasEveryVoter()) {
      String why = "if a folder is an old copy, another replica may have more of ";
      findings.doubt(Findings.of(lane, end, OPEN, why + describeLog(lane)));
    }
  }

  /** Returns the offset that follows the last message that it gave. */
  private long copy(LogCopies log, long lane, long from, long to) {
    long[] next = {from};
    log.read(
        lane,
        from,
        to,
        delivery -> {
          missUnreadable(lane, next[0], delivery.offset());
          next[0] = delivery.offset() + 1;
          out.accept(delivery);
        });
    return next[0];
  }

  private void missUnreadable(long lane, long from, long to) {
    if (from < to) {
      findings.miss(
          Findings.of(lane, from, to, "files are damaged or gone in " + describeLog(lane)));
    }
  }

  private void noteUncommitted(LogCopies log, Extent lane) {
    long id = lane.info().id();
    long committed = log.committedEnd(lane);
    if (committed < lane.end()) {
      findings.note(
          Findings.of(
              id, committed, lane.end(), "exported, though they may never have been acknowledged"));
    }
    for (StoredReplica other : log.replicas) {
      long shared = log.sharedEnd(other, id);
      long end = other.lane(id).map(Extent::end).orElse(0L);
      if (shared < end) {
        findings.note(
            Findings.of(
                id, shared, end, "taken from a later leader's log, and not from " + other.folder));
      }
    }
  }

  /** Lanes that no folder has heard of show as positions that no lane owns. */
  private void checkCoverage() {
    ends.sort(Comparator.comparingLong(Range::start));
    long covered = Range.ALL.start();
    for (Range range : ends) {
      missPositions(covered, range.start());
      covered = Math.max(covered, range.end());
    }
    missPositions(covered, Range.ALL.end());
  }

  private void missPositions(long from, long to) {
    if (from < to) {
      findings.miss(
          "the lanes of positions " + new Range(from, to) + ": no folder says which they are");
    }
  }

  private Optional<LogCopies> logOf(long lane) {
    return Optional.ofNullable(logs.get(Ids.logOf(lane)));
  }

  private boolean isRetired(long lane) {
    return logOf(lane).filter(it -> it.latest.hasRetired(lane)).isPresent();
  }

  /** Why the folders do not have the end of a lane. */
  private String lackOf(long lane) {
    List<StoredReplica> replicas = logOf(lane).map(it -> it.replicas).orElse(List.of());
    String cause =
        replicas.isEmpty()
            ? "no folder has a replica of "
            : replicas.stream()
                .filter(it -> it.cutShort)
                .findFirst()
                .map(it -> it.folder + " has a damaged replica of ")
                .orElse(replicas.getFirst().folder + " is behind in ");
    return cause + describeLog(lane);
  }

  private String describeLog(long lane) {
    int log = Ids.logOf(lane);
    return "log "
        + log
        + holdings
            .metadata
            .log(log)
            .map(
                it ->
                    ", which was on nodes "
                        + it.voters().stream().map(ReplicaId::node).sorted().toList())
            .orElse("");
  }
}
