package dev.braid.broker.lead;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Command;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.stream.Stream;

/** A leader's housekeeping: it keeps its log and the directory in step, and forgets what is old. */
public final class Housekeeper {
  private final Term term;
  private final Expiry expiry;
  private final Retention retention;
  private final long ledSince;
  private long adopting;

  public Housekeeper(Term term) {
    this.term = term;
    this.expiry = new Expiry(term);
    this.retention = new Retention(term, expiry);
    this.ledSince = term.nanos();
  }

  public Expiry expiry() {
    return expiry;
  }

  /** Proposes the directory's topics and groups to the log, if they have changed. */
  public void adopt() {
    Directory directory = term.directory();
    Command.Adopt adopted = term.lanes().catalog();
    if (directory.catalogVersion() > Math.max(adopting, adopted.version())) {
      adopting = directory.catalogVersion();
      List<LaneInfo> starting =
          directory.lineage().lanes().stream()
              .filter(
                  lane ->
                      lane.log() == term.log()
                          && lane.parents().isEmpty()
                          && lane.topic() > adopted.lastId())
              .toList();
      List<Integer> topics = directory.topics().stream().map(TopicInfo::id).toList();
      boolean deletes =
          term.lanes().all().stream()
              .anyMatch(
                  lane ->
                      lane.info().topic() <= directory.lastId()
                          && !topics.contains(lane.info().topic()));
      term.proposals()
          .hurry(
              new Command.Adopt(
                  adopting, directory.lastId(), topics, List.copyOf(directory.groups()), starting),
              result -> {});
      if (deletes) {
        retention.freeSoon();
      }
    }
  }

  public void tick() {
    forgetSilentProducers();
    retention.tick(term.logMillis());
  }

  /** Not in a term's first window, since every clock may have jumped between terms. */
  private void forgetSilentProducers() {
    long window = term.tuning().producerWindowMillis();
    if (term.lanes().all().isEmpty() || term.nanos() - ledSince < window * Clock.MILLISECOND) {
      return;
    }
    long horizon = term.node().slowestMillis() - window;
    if (horizon - term.lanes().forgottenBeforeMillis() > window / 4) {
      term.proposals().add(new Command.Forget(horizon));
    }
  }

  /** What this log knows that the directory does not. */
  public Stream<Change> news() {
    Lineage lineage = term.directory().lineage();
    Stream<Change> sealed =
        term.lanes().all().stream()
            .filter(lane -> lane.isSealed() && lineage.isOpen(lane.id()))
            .map(lane -> new Change.LanesSealed(lane.seal().orElseThrow()));
    Stream<Change> retired =
        lineage.sealedLanes().stream()
            .filter(lane -> Ids.logOf(lane) == term.log() && term.lanes().isGone(lane))
            .map(Change.LaneRetired::new);
    return Stream.concat(sealed, retired);
  }
}
