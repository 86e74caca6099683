package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.MetadataChange;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.retention.LaggingGroups;
import dev.braid.broker.retention.ParentExpiry;
import dev.braid.broker.retention.Retention;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.stream.Stream;

/**
 * A leader's periodic work: it keeps its log and the metadata in sync, and expires old messages and
 * producers.
 */
public final class LeaderMaintenance {
  private final LeaderContext context;
  private final ParentExpiry expiry;
  private final Retention retention;
  private final Runnable onAdopted;
  private long adopting;
  private List<MetadataChange> overdue = List.of();

  public LeaderMaintenance(LeaderContext context, Runnable onAdopted) {
    this.context = context;
    this.expiry = new ParentExpiry(context);
    this.retention = new Retention(context, expiry);
    this.onAdopted = onAdopted;
  }

  public ParentExpiry expiry() {
    return expiry;
  }

  /** Proposes the metadata's topics and groups to the log, if they have changed. */
  public void adopt() {
    ClusterMetadata metadata = context.metadata();
    Command.Adopt adopted = context.lanes().catalog();
    if (metadata.catalogVersion() > Math.max(adopting, adopted.version())) {
      adopting = metadata.catalogVersion();
      List<LaneInfo> starting =
          metadata.lineage().lanes().stream()
              .filter(
                  lane ->
                      lane.log() == context.log()
                          && lane.parents().isEmpty()
                          && lane.topic() > adopted.lastId())
              .toList();
      List<TopicInfo> topics = List.copyOf(metadata.topics());
      // A log treats a group that retention has overtaken as deleted.
      List<GroupInfo> groups =
          metadata.groups().stream().filter(group -> !group.isOvertaken()).toList();
      context
          .proposals()
          .proposeNow(
              new Command.Adopt(adopting, metadata.lastId(), topics, groups, starting),
              _ -> onAdopted.run());
    }
  }

  public void tick() {
    forgetSilentProducers();
    retention.tick();
    overdue = LaggingGroups.overLimit(context.lanes(), context.clock().now().uptimeMillis());
  }

  /** On an idle log this also commits the uptime, so that a restart loses little of it. */
  private void forgetSilentProducers() {
    long window = context.tuning().producerWindowMillis();
    if (!context.lanes().all().isEmpty()
        && context.lanes().deduplication().isDueToSlide(context.clock().now(), window)) {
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

  /** The changes in this log that the metadata lacks. */
  public Stream<MetadataChange> news() {
    Lineage lineage = context.metadata().lineage();
    Stream<Seal> unknown =
        context.lanes().all().stream()
            .filter(lane -> lane.isSealed() && lineage.isOpen(lane.id()))
            .map(lane -> lane.seal().orElseThrow());
    Stream<MetadataChange> sealed =
        Seal.distinct(unknown).stream().map(MetadataChange.LanesSealed::new);
    Stream<MetadataChange> retired =
        lineage.sealedLanesOf(context.log()).stream()
            .filter(context.lanes()::isGone)
            .map(MetadataChange.LaneRetired::new);
    return Stream.of(sealed, retired, overdue.stream()).flatMap(changes -> changes);
  }
}
