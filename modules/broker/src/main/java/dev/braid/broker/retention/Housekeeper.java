package dev.braid.broker.retention;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Strays;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Catalog;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.Arrears;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A leader's housekeeping: it keeps its log and the metadata in step, and forgets what is old. */
public final class Housekeeper {
  private final LeaderContext context;
  private final Expiry expiry;
  private final Retention retention;
  private final LaggingGroups lagging;
  private final LineageRepair repair;
  private final Supplier<ClusterMetadata.Image> saved;
  private final Runnable onAdopted;
  private long adopting;

  public Housekeeper(
      LeaderContext context,
      Supplier<ClusterMetadata.Image> saved,
      BiFunction<Lane, GroupInfo, Arrears> arrears,
      Runnable onAdopted) {
    this.saved = saved;
    this.context = context;
    this.expiry = new Expiry(context);
    this.retention = new Retention(context, expiry, () -> adopting);
    this.lagging = new LaggingGroups(context, expiry, arrears);
    this.repair = new LineageRepair(context, onAdopted);
    this.onAdopted = onAdopted;
  }

  public Strays strays() {
    return repair.strays();
  }

  public void onUnlisted(LaneInfo child) {
    repair.onUnlisted(child);
  }

  public void copyIn(Command command, Consumer<Result> done) {
    repair.copyIn(command, done);
  }

  public Expiry expiry() {
    return expiry;
  }

  /** Proposes the topics and groups to the log, once this node has saved a change to them. */
  public void adopt(BooleanSupplier mayHaveAnOldCatalog) {
    ClusterMetadata.Image directory = saved.get();
    Catalog adopted = context.lanes().catalog();
    if (directory.catalogVersion() > Math.max(adopting, adopted.version())
        && !(hasAnUnsureEnd(directory) && mayHaveAnOldCatalog.getAsBoolean())) {
      adopting = directory.catalogVersion();
      List<LaneInfo> starting =
          directory.view().lanes().stream()
              .filter(
                  lane ->
                      lane.log() == context.log()
                          && lane.parents().isEmpty()
                          && lane.topic() > adopted.lastId()
                          && context.lanes().ids().isUnused(lane.id()))
              .toList();
      List<TopicInfo> topics = directory.view().topics();
      // To a log, a group that has been overtaken is as good as deleted.
      List<GroupInfo> groups =
          directory.view().groups().stream()
              .filter(group -> !group.isOvertaken())
              .map(group -> wasAdoptedBefore(group) ? group.neverLate() : group)
              .toList();
      context
          .proposals()
          .hurry(
              new Command.Adopt(adopting, directory.lastId(), topics, groups, starting),
              _ -> onAdopted.run());
    }
    repair.onMetadataChanged();
  }

  /**
   * A group is confirmed once its topic's logs have it, so one that lacks it has gone back. The
   * saved directory may be from just before that.
   */
  private boolean wasAdoptedBefore(GroupInfo group) {
    return isNewOnItsLanes(group) && isConfirmed(group);
  }

  /** If the log has gone back, only the controller knows whether such a group has begun already. */
  private boolean hasAnUnsureEnd(ClusterMetadata.Image directory) {
    return directory.view().groups().stream()
        .filter(it -> it.settings().startMillis() == GroupSettings.END)
        .anyMatch(it -> isNewOnItsLanes(it) && !isConfirmed(it));
  }

  private boolean isConfirmed(GroupInfo group) {
    return context.metadata().unconfirmed(group.topic(), group.id()).isEmpty();
  }

  private boolean isNewOnItsLanes(GroupInfo group) {
    return group.id() > context.lanes().catalog().lastId()
        && context.lanes().all().stream().anyMatch(it -> it.info().topic() == group.topic());
  }

  public void tick(boolean mayHaveAnOldCatalog) {
    context.clock().tick();
    repair.tick();
    forgetSilentProducers();
    if (!mayHaveAnOldCatalog) {
      retention.tick();
    }
    lagging.review();
  }

  /**
   * On an idle log this also commits the era, and the uptime, so that a restart loses little of it.
   */
  private void forgetSilentProducers() {
    long window = context.tuning().producerWindowMillis();
    if ((!context.lanes().all().isEmpty() || context.node().clock().era() > 0)
        && context.lanes().window().isDueToSlide(context.clock().now(), window)) {
      context.proposals().add(new Command.Forget(window));
    }
  }

  /** Whether the metadata has heard of every seal in this log. A frozen lane may have one. */
  public boolean areSealsKnown() {
    Lineage lineage = context.metadata().lineage();
    return context.lanes().all().stream()
        .allMatch(
            lane -> !(lane.isSealed() || lane.isFrozen()) || lineage.sealOf(lane.id()).isPresent());
  }

  /** A log with a seal that the metadata lacks waits, or the children's logs would not be asked. */
  public void onAskTimes(int from, PeerMessage.AskTimes question) {
    context
        .proposals()
        .hurry(
            Batch.NOTHING,
            _ -> {
              if (areSealsKnown()) {
                var times =
                    new PeerMessage.Times(
                        question, context.clock().uptimeMillis(), context.lanes().times().spans());
                context.node().peers().send(from, times);
              }
            });
  }

  public Stream<NodeReport.Notice> notices() {
    return retention.notices();
  }

  /** What this log knows that the metadata does not. */
  public Stream<Change> news() {
    Lineage lineage = context.metadata().lineage();
    Stream<Seal> unknown =
        context.lanes().all().stream()
            .filter(lane -> lane.isSealed() && lineage.isOpen(lane.id()))
            .map(lane -> lane.seal().orElseThrow());
    Stream<Change> sealed = Seal.distinct(unknown).stream().map(Change.LanesSealed::new);
    Stream<Change> retired =
        lineage.sealedLanes().stream()
            .filter(lane -> Ids.logOf(lane) == context.log() && context.lanes().isGone(lane))
            .map(Change.LaneRetired::new);
    return Stream.of(sealed, retired, lagging.news()).flatMap(changes -> changes);
  }
}
