package dev.braid.archive.mirror;

import dev.braid.archive.names.NameCarrier;
import dev.braid.archive.write.Retries;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.Copier;
import dev.braid.client.PageSink;
import dev.braid.history.CopyKind;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a topic's standby up to date, with any others that do. After a failure of either site it
 * gives up its slices, and starts again once both answer.
 */
public final class Mirror {
  private static final Logger LOG = LoggerFactory.getLogger(Mirror.class);
  private static final Copier.Options COPIER =
      new Copier.Options(
          CopyKind.MIRRORS_COPIER + ProcessHandle.current().pid(), Duration.ofMillis(100), 1);
  private static final long ROUND_MILLIS = 500;

  /** Once is enough, since the standby sees all later rows for itself. */
  private static final Duration NAMES_PERIOD = Duration.ofSeconds(Long.MAX_VALUE);

  private Mirror() {}

  /**
   * Runs until it is told to stop, or the standby has been promoted and the source fenced. It
   * throws if it cannot start, or if no retry could help.
   */
  public static void run(Braid from, Braid to, String topic, CompletableFuture<Void> stop) {
    Retries.run(
        "mirroring " + topic,
        stop,
        StandbyWriter::mayPass,
        started -> {
          Pairing pairing = Pairing.open(from.admin(), to.admin(), topic);
          started.run();
          if (!pairing.isPromoted()) {
            LOG.info("mirroring {} to {}", topic, pairing.standby().name());
            copy(from, pairing, stop);
            return;
          } else if (!pairing.isFencedByAnother()) {
            pairing.fenceSource();
          }
          LOG.info("the standby of {} has been promoted, and its source is fenced", topic);
        });
  }

  private static void copy(Braid from, Pairing pairing, CompletableFuture<Void> stop) {
    Tracker tracker = new Tracker(pairing);
    Copier copier =
        from.copier(pairing.source().name(), pairing.copiers().name(), COPIER, sinkOf(pairing));
    try (var _ = carrierOf(pairing)) {
      runUntil(
          stop,
          copier,
          ROUND_MILLIS,
          () ->
              copier.rename(
                  COPIER.name() + track(tracker).map(it -> CopyKind.GROUPS_STUCK + it).orElse("")));
    }
  }

  private static NameCarrier carrierOf(Pairing pairing) {
    Consumer<PassedNames> sink =
        names -> {
          if (!pairing.standby().tell(names)) {
            throw new IllegalStateException("the standby's cluster needs 'braid cluster upgrade'");
          }
        };
    SiteTopic source = pairing.source();
    return new NameCarrier(
        source.admin(), source.topic().id(), pairing.copiers().id(), NAMES_PERIOD, () -> sink);
  }

  /** Makes rounds beside a copier, which ends with them. */
  static void runUntil(
      CompletableFuture<Void> stop, Copier copier, long pauseMillis, Runnable round) {
    try {
      CompletableFuture<?> ended = CompletableFuture.anyOf(stop, copier.stopped());
      while (!ended.isDone()) {
        round.run();
        var pause =
            new CompletableFuture<>().completeOnTimeout(null, pauseMillis, TimeUnit.MILLISECONDS);
        CompletableFuture.anyOf(ended, pause).join();
      }
      ended.join();
      copier.close();
    } finally {
      copier.abort();
    }
  }

  /**
   * Returns why it failed. Messages are copied without either controller, so an outage of one does
   * not stop that.
   */
  private static Optional<String> track(Tracker tracker) {
    try {
      tracker.follow(false);
      return Optional.empty();
    } catch (BraidException e) {
      if (e.code() == Problem.Code.UNKNOWN_TOPIC || e.code() == Problem.Code.DENIED) {
        throw e;
      }
      LOG.warn("groups are not being mirrored: {}", e.getMessage());
      return Optional.of(e.code().name().toLowerCase(Locale.ROOT));
    }
  }

  static PageSink sinkOf(Pairing pairing) {
    RollbackCheck checked = new RollbackCheck(pairing);
    return batch -> {
      if (batch.stream().anyMatch(it -> it.group() != pairing.copiers().id())) {
        throw Pairing.unpaired(pairing.standby());
      }
      return checked.prepare(batch);
    };
  }
}
