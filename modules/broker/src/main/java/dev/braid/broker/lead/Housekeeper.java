package dev.braid.broker.lead;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Command;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A leader's housekeeping: it keeps its log and the directory in step, and forgets what is old. */
public final class Housekeeper {
  private final Term term;
  private final Expiry expiry;
  private final Retention retention;
  private final LaggingGroups lagging;
  private final RollbackCheck rollback;
  private final Supplier<Directory.Image> saved;
  private final Runnable onAdopted;
  private long adopting;

  public Housekeeper(Term term, Supplier<Directory.Image> saved, Runnable onAdopted) {
    this.saved = saved;
    this.term = term;
    this.expiry = new Expiry(term);
    this.retention = new Retention(term, expiry);
    this.lagging = new LaggingGroups(term);
    this.rollback = new RollbackCheck(term);
    this.onAdopted = onAdopted;
  }

  public Expiry expiry() {
    return expiry;
  }

  /** Proposes the topics and groups to the log, once this node has saved a change to them. */
  public void adopt() {
    Directory.Image directory = saved.get();
    Command.Adopt adopted = term.lanes().catalog();
    if (directory.catalogVersion() > Math.max(adopting, adopted.version())) {
      adopting = directory.catalogVersion();
      List<LaneInfo> starting =
          directory.view().lanes().stream()
              .filter(
                  lane ->
                      lane.log() == term.log()
                          && lane.parents().isEmpty()
                          && lane.topic() > adopted.lastId())
              .toList();
      List<TopicInfo> topics = directory.view().topics();
      // To a log, a group that has been overtaken is as good as deleted.
      List<GroupInfo> groups =
          directory.view().groups().stream().filter(group -> !group.isOvertaken()).toList();
      term.proposals()
          .hurry(
              new Command.Adopt(adopting, directory.lastId(), topics, groups, starting),
              _ -> onAdopted.run());
    }
  }

  public void tick() {
    term.clock().tick();
    rollback.tick();
    forgetSilentProducers();
    retention.tick();
    lagging.review();
  }

  /**
   * On an idle log this also commits the era, and the uptime, so that a restart loses little of it.
   */
  private void forgetSilentProducers() {
    long window = term.tuning().producerWindowMillis();
    if ((!term.lanes().all().isEmpty() || term.node().clock().era() > 0)
        && term.lanes().window().isDueToSlide(term.clock().now(), window)) {
      term.proposals().add(new Command.Forget(window));
    }
  }

  /** Whether the directory has heard of every seal in this log. A frozen lane may have one. */
  public boolean areSealsKnown() {
    Lineage lineage = term.directory().lineage();
    return term.lanes().all().stream()
        .allMatch(
            lane -> !(lane.isSealed() || lane.isFrozen()) || lineage.sealOf(lane.id()).isPresent());
  }

  /**
   * A log with a seal that the directory lacks waits, or the children's logs would not be asked.
   */
  public void onAskTimes(int from, PeerMessage.AskTimes question) {
    term.proposals()
        .hurry(
            Batch.NOTHING,
            _ -> {
              if (areSealsKnown()) {
                var times =
                    new PeerMessage.Times(
                        question, term.clock().uptimeMillis(), term.lanes().times().spans());
                term.node().peers().send(from, times);
              }
            });
  }

  /** What this log knows that the directory does not. */
  public Stream<Change> news() {
    Lineage lineage = term.directory().lineage();
    Stream<Seal> unknown =
        term.lanes().all().stream()
            .filter(lane -> lane.isSealed() && lineage.isOpen(lane.id()))
            .map(lane -> lane.seal().orElseThrow());
    Stream<Change> sealed = Seal.distinct(unknown).stream().map(Change.LanesSealed::new);
    Stream<Change> retired =
        lineage.sealedLanes().stream()
            .filter(lane -> Ids.logOf(lane) == term.log() && term.lanes().isGone(lane))
            .map(Change.LaneRetired::new);
    return Stream.of(sealed, retired, lagging.news()).flatMap(changes -> changes);
  }
}
