package dev.braid.archive.mirror;

import dev.braid.archive.write.Retries;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.Copier;
import dev.braid.client.PageSink;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a partitioned copy up to date, with any others that do. It is a mirror within one cluster
 * that follows no groups, and whose batch is safe once every log with a partition has saved it.
 */
final class PartitionCopier {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionCopier.class);
  private static final Copier.Options COPIER =
      new Copier.Options(
          "braid partitions, process " + ProcessHandle.current().pid(), Duration.ofMillis(20), 1);
  private static final long ROUND_MILLIS = 10_000;

  private final SiteTopic source;
  private final SiteTopic copy;
  private final GroupInfo copiers;

  private PartitionCopier(SiteTopic source, SiteTopic copy, GroupInfo copiers) {
    this.source = source;
    this.copy = copy;
    this.copiers = copiers;
  }

  /** Until it is told to stop, or that topic is deleted. It throws if no retry could help. */
  static void run(Braid braid, Admin admin, TopicInfo topic, CompletableFuture<Void> stop) {
    SpentMarks spent = new SpentMarks(System::nanoTime);
    try {
      Retries.run(
          "copying to " + topic.name(),
          stop,
          it -> StandbyWriter.mayPass(it) || hasCode(it, Problem.Code.UNKNOWN_GROUP),
          started -> {
            started.run();
            open(admin, topic.id()).ifPresent(it -> it.copy(braid, spent, stop));
          });
    } catch (RuntimeException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      if (cause instanceof RollbackCheck.GoneBack
          || String.valueOf(cause.getMessage()).contains(StandbyWrite.Copy.AFTER_A_GAP)) {
        throw broken(topic, "a log of it or of its source has gone back", cause);
      }
      throw e;
    }
  }

  private static boolean hasCode(Throwable failure, Problem.Code code) {
    return failure instanceof BraidException it && it.code() == code;
  }

  /** Empty if it has been deleted. */
  static Optional<PartitionCopier> open(Admin admin, int id) {
    ClusterView view = admin.cluster();
    return topicIn(admin, view, id).map(PartitionCopier::open);
  }

  private static PartitionCopier open(SiteTopic copy) {
    Partitioning partitioning = copy.topic().partitioning().orElseThrow();
    Admin admin = copy.admin();
    SiteTopic source =
        topicIn(admin, copy.view(), partitioning.source())
            .orElseThrow(
                () -> new IllegalStateException("its source is gone, or no rule allows its use"));
    GroupInfo copiers =
        source
            .group(Partitioning.COPIERS)
            .filter(it -> !it.isOvertaken())
            .orElseThrow(() -> broken(copy.topic(), "retention has overtaken its copiers", null));
    if (!partitioning.begun()) {
      admin.ensureGroup(
          source.name(), copiers.name(), copiers.settings()); // It waits for the logs.
      new StandbyWriter(copy).passExpired(admin, source.name());
      admin.setRole(copy.topic(), TopicRole.PARTITIONED, 0);
    }
    return new PartitionCopier(source, copy, copiers);
  }

  private static Optional<SiteTopic> topicIn(Admin admin, ClusterView view, int id) {
    return view.topics().stream()
        .filter(it -> it.id() == id)
        .findAny()
        .map(it -> new SiteTopic(admin, view, it));
  }

  private static IllegalStateException broken(TopicInfo copy, String why, Throwable cause) {
    return new IllegalStateException(
        "%s cannot go on, since %s: delete it, and create it again".formatted(copy.name(), why),
        cause);
  }

  private void copy(Braid braid, SpentMarks spent, CompletableFuture<Void> stop) {
    RollbackCheck.requireNoneShown(Survey.of(copy), Survey.of(source));
    LOG.info("copying {} to {}", source.name(), copy.name());
    Copier copier = braid.copier(source.name(), copiers.name(), COPIER, sink());
    Mirror.runUntil(stop, copier, ROUND_MILLIS, () -> tidy(spent));
  }

  PageSink sink() {
    RollbackCheck checked = new RollbackCheck(source, copy);
    return batch -> {
      if (batch.stream().anyMatch(it -> it.group() != copiers.id())) {
        throw new BraidException(
            new Problem(Problem.Code.UNKNOWN_TOPIC, copy.name() + " has been made again"));
      }
      return checked.prepare(batch);
    };
  }

  /** Messages are copied without the controller, so its outage stops only this. */
  void tidy(SpentMarks spent) {
    try {
      SiteTopic now = copy.refreshed();
      Survey copies = Survey.of(now);
      Survey originals = Survey.of(new SiteTopic(now.admin(), now.view(), source.topic()));
      RollbackCheck.requireNoneShown(copies, originals);
      now.writeAll(spent.dropPermits(now, copies, originals));
    } catch (BraidException e) {
      if (e.code() != Problem.Code.UNAVAILABLE) {
        throw e;
      }
    }
  }
}
