package dev.braid.broker.retention;

import dev.braid.broker.RolledBackException;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Strays;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a log's lanes with the metadata's, after two disks of some log have gone back. The log
 * commits again each birth and seal that it lacks, and reports what it cannot as {@link Strays}
 * ({@code testing/models/lineage.pml}).
 *
 * <p>A leader that has been deposed may differ too. So nothing is reported before a later entry has
 * committed.
 */
final class LineageRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LineageRepair.class);

  /** A lane of copies is sealed once it is listed, so it is reported only after such a pause. */
  private static final long COPYING_NANOS = 2 * Clock.SECOND;

  private final LeaderContext context;
  private final Lanes lanes;
  private final Lineage lineage;
  private final Runnable onNews;
  private long checkedChanges = -1;
  private long checkedRestores = -1;
  private long copyingUntil = Long.MIN_VALUE;
  private Strays strays = Strays.NONE;

  /** This log's lanes that the metadata lacked at the last tick. */
  private Set<LaneInfo> unlisted = Set.of();

  /** Lanes of any log that name a parent here, whose seal does not name them. */
  private final Set<LaneInfo> orphans = new LinkedHashSet<>();

  LineageRepair(LeaderContext context, Runnable onNews) {
    this.context = context;
    this.lanes = context.lanes();
    this.lineage = context.metadata().lineage();
    this.onNews = onNews;
  }

  Strays strays() {
    orphans.removeIf(it -> !isYetToBeListed(it));
    return orphans.isEmpty()
        ? strays
        : new Strays(
            Stream.concat(strays.lanes().stream(), orphans.stream()).toList(),
            strays.seals(),
            strays.ended());
  }

  /** A lineage that was replaced whole is compared at once, since two lanes may own one key. */
  void onMetadataChanged() {
    if (checkedRestores != lineage.restores()) {
      compare();
    }
  }

  /**
   * With no room it gives no answer, and is asked again. A {@link Command.Restore} of nothing only
   * asks how many lanes have yet to be listed.
   */
  void copyIn(Command command, Consumer<Result> done) {
    if (command instanceof Command.Restore it && it.isEmpty()) {
      context.proposals().hurry(Batch.NOTHING, _ -> countUnlisted(done));
    } else if (!(command instanceof Command.Copy copy)
        || context.replica().availableBytes()
            > copy.records().stream().mapToLong(ByteSlice::length).sum()) {
      context
          .proposals()
          .hurry(
              command,
              next -> {
                copyingUntil = context.nanos() + COPYING_NANOS;
                checkedChanges = -1;
                done.accept(resultOf(next));
              });
    }
  }

  /** Once all copiers have paused it answers only with 0, so that none waits for good. */
  private void countUnlisted(Consumer<Result> done) {
    long count = lanes.all().stream().filter(it -> !lineage.lists(it.info())).count();
    if (count == 0 || context.nanos() < copyingUntil) {
      done.accept(resultOf(count));
    }
  }

  private static Result resultOf(long number) {
    return new Result.Messages(new Page(0, number, number, new byte[0]));
  }

  void tick() {
    if (context.nanos() < copyingUntil) {
      return;
    }
    compare();
    Set<LaneInfo> before = unlisted;
    unlisted =
        lanes.all().stream()
            .map(Lane::info)
            .filter(it -> !lineage.hasLane(it.id()))
            .collect(Collectors.toCollection(LinkedHashSet::new));
    unlisted.stream().filter(before::contains).forEach(this::askParents);
  }

  /**
   * News of its seal may only be late; or the seal was lost before any node had saved that news.
   */
  private void askParents(LaneInfo child) {
    child.parents().stream()
        .map(Ids::logOf)
        .distinct()
        .forEach(log -> context.node().peers().sendToLeader(new PeerMessage.Unlisted(log, child)));
  }

  void onUnlisted(LaneInfo child) {
    if (isOrphan(child) && !orphans.contains(child)) {
      context
          .proposals()
          .hurry(
              Batch.NOTHING,
              _ -> {
                if (isOrphan(child)) {
                  orphans.add(child);
                  onNews.run();
                }
              });
    }
  }

  /**
   * A lane that the metadata has passed may have been retired, and be asked about by a deposed
   * leader. If it was lost instead, its own log reports it.
   */
  private boolean isYetToBeListed(LaneInfo child) {
    return !lineage.hasLane(child.id())
        && lineage.precedes(child)
        && !lanes.isDeleted(child.topic());
  }

  private boolean isOrphan(LaneInfo child) {
    return isYetToBeListed(child)
        && child.parents().stream()
            .anyMatch(id -> Ids.logOf(id) == context.log() && !mayBeParent(lanes.get(id), child));
  }

  private static boolean mayBeParent(Lane lane, LaneInfo child) {
    return lane != null
        && (lane.isFrozen() || lane.seal().filter(it -> it.children().contains(child)).isPresent());
  }

  /** Only under one catalog, or a starting lane that has yet to be adopted would pass for lost. */
  private void compare() {
    if (checkedChanges == lineage.changes()
        || lanes.catalog().version() != context.metadata().catalogVersion()) {
      return;
    }
    checkedRestores = lineage.restores();
    List<LaneInfo> listed = listedHere();
    Command.Restore lost = findLost(listed);
    if (!lost.isEmpty() || !findStrays(listed).isEmpty()) {
      requireSameTopics();
      context.proposals().hurry(lost, _ -> onCommitted(lost));
    } else {
      strays = Strays.NONE;
      checkedChanges = listed.stream().anyMatch(this::awaitsOpen) ? -1 : lineage.changes();
    }
  }

  private List<LaneInfo> listedHere() {
    return lineage.lanes().stream().filter(it -> it.log() == context.log()).toList();
  }

  /** Its reservation is cancelled instead, if the log that made it has lost the seal. */
  private boolean awaitsOpen(LaneInfo listed) {
    return lanes.mayCome(listed.id()) || lanes.find(listed.id()).filter(Lane::isFrozen).isPresent();
  }

  /** Only folders of an earlier release can have one version of the catalog with two meanings. */
  private void requireSameTopics() {
    if (!lanes.catalog().topics().equals(List.copyOf(context.metadata().topics()))) {
      throw new RolledBackException(context.log(), "the directory has other topics");
    }
  }

  private void onCommitted(Command.Restore lost) {
    if (!lost.isEmpty()) {
      context.mark("lane.restored");
      LOG.warn(
          "log {}: after a rollback, it has opened lanes {} and sealed lanes {} as the directory"
              + " says",
          context.log(),
          lost.born().stream().map(LaneInfo::id).toList(),
          lost.seals().stream().map(Seal::parents).toList());
    }
    strays = findStrays(listedHere());
    onNews.run();
  }

  private Command.Restore findLost(List<LaneInfo> listed) {
    List<LaneInfo> born =
        listed.stream()
            .filter(it -> lanes.ids().isUnused(it.id()))
            .sorted(Comparator.comparingLong(LaneInfo::id))
            .toList();
    List<Seal> seals =
        Stream.concat(born.stream(), listed.stream().filter(this::takesMessages))
            .flatMap(
                it -> lineage.sealOf(it.id()).map(seal -> seal.ofOnly(List.of(it.id()))).stream())
            .toList();
    List<Long> gone =
        lineage.lanes().stream()
            .flatMap(it -> it.parents().stream())
            .filter(id -> Ids.logOf(id) == context.log() && !lineage.hasLane(id))
            .filter(lanes.ids()::isUnused)
            .distinct()
            .toList();
    return new Command.Restore(born, seals, gone);
  }

  private boolean takesMessages(LaneInfo listed) {
    Lane lane = lanes.get(listed.id());
    return lane != null && lane.info().equals(listed) && !lane.isSealed() && !lane.isFrozen();
  }

  private Strays findStrays(List<LaneInfo> listed) {
    List<LaneInfo> unknown = new ArrayList<>();
    List<Seal> seals = new ArrayList<>();
    for (Lane lane : lanes.all()) {
      if (lineage.lists(lane.info())) {
        lane.seal().filter(_ -> !lineage.isOpen(lane.id())).stream()
            .flatMap(seal -> seal.children().stream())
            .filter(child -> !lineage.hasLane(child.id()) && lineage.precedes(child))
            .forEach(unknown::add);
      } else if (lineage.hasLane(lane.id()) || !lineage.precedes(lane.info())) {
        unknown.add(lane.info());
        lane.seal().ifPresent(seals::add);
      }
    }
    return new Strays(
        unknown, Seal.distinct(seals.stream()), listed.stream().filter(this::hasEnded).toList());
  }

  private boolean hasEnded(LaneInfo listed) {
    long id = listed.id();
    return lineage.isOpen(id)
        && (lanes.isGone(id)
            || lanes.find(id).flatMap(Lane::seal).filter(this::canNeverBeListed).isPresent());
  }

  private boolean canNeverBeListed(Seal seal) {
    return seal.parents().stream().anyMatch(id -> lineage.sealOf(id).isPresent())
        || seal.children().stream().anyMatch(child -> lineage.hasLane(child.id()));
  }
}
