package dev.braid.archive.mirror;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.TopicInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a copier for each partitioned copy that its principal may see, as they come and go. */
public final class Partitions {
  private static final Logger LOG = LoggerFactory.getLogger(Partitions.class);
  private static final Duration LOOK_AGAIN = Duration.ofSeconds(2);

  /** For a copy that no retry has helped. An operator may have changed the rules by then. */
  private static final Duration TRY_AGAIN = Duration.ofSeconds(30);

  private final Braid braid;
  private final Admin admin;
  private final Map<Integer, Thread> copiers = new HashMap<>();

  /** One for each copier, so that none leaves anything behind when it ends. */
  private final Map<Integer, CompletableFuture<Void>> stops = new HashMap<>();

  private Partitions(Braid braid, Admin admin) {
    this.braid = braid;
    this.admin = admin;
  }

  /** Until it is told to stop. It throws only if the cluster does not answer at first. */
  public static void run(Braid braid, CompletableFuture<Void> stop) throws InterruptedException {
    try (Admin admin = braid.admin()) {
      Partitions all = new Partitions(braid, admin);
      try {
        all.follow(admin.cachedCluster());
        while (!endsWithin(stop, LOOK_AGAIN)) {
          all.lookAgain();
        }
      } finally {
        all.stops.values().forEach(it -> it.complete(null));
        for (Thread copier : all.copiers.values()) {
          copier.join();
        }
      }
    }
  }

  private void lookAgain() {
    try {
      follow(admin.cachedCluster());
    } catch (BraidException e) {
      LOG.warn("not looking for new partitioned copies: {}", e.getMessage());
    }
  }

  /** The view may be old, so each copier finds for itself that its copy has been deleted. */
  private void follow(ClusterView view) {
    copiers.values().removeIf(it -> !it.isAlive());
    stops.keySet().retainAll(copiers.keySet());
    for (TopicInfo topic : view.topics()) {
      if (topic.partitioning().isPresent() && !copiers.containsKey(topic.id())) {
        var stop = new CompletableFuture<Void>();
        stops.put(topic.id(), stop);
        copiers.put(
            topic.id(), Thread.ofPlatform().name(topic.name()).start(() -> copy(topic, stop)));
      }
    }
  }

  private void copy(TopicInfo topic, CompletableFuture<Void> stop) {
    try {
      PartitionCopier.run(braid, admin, topic, stop);
    } catch (RuntimeException e) {
      Throwable cause = e instanceof CompletionException ? e.getCause() : e;
      LOG.error("not copying to {}: {}", topic.name(), cause.getMessage());
      endsWithin(stop, TRY_AGAIN);
    }
  }

  private static boolean endsWithin(CompletableFuture<Void> stop, Duration time) {
    var pause =
        new CompletableFuture<>().completeOnTimeout(null, time.toMillis(), TimeUnit.MILLISECONDS);
    CompletableFuture.anyOf(stop, pause).join();
    return stop.isDone();
  }
}
