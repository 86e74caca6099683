package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A group's workers, and when they first handled each message. */
final class Crew {
  final SimGroup group;
  final List<SimWorker> workers = new ArrayList<>();
  private final SimCluster cluster;
  private final Map<MessageId, Long> handledAt = new HashMap<>();
  private Predicate<Delivery> throwsOn = _ -> false;
  private boolean blamesMessage;

  Crew(SimCluster cluster, SimGroup group) {
    this.cluster = cluster;
    this.group = group;
  }

  /** Returns once they have had time to be given slices. */
  Crew hire(int count, long costNanos) {
    return hire(count, SimWorker.ONE_AT_A_TIME, 0, costNanos);
  }

  Crew hire(int count, HandlerLimits limits, long callNanos, long costNanos) {
    for (int i = 0; i < count; i++) {
      start(limits).costing(costNanos).costingPerCall(callNanos);
    }
    cluster.world().runFor(SECOND / 4);
    return this;
  }

  /** Returns at once. */
  SimWorker start(HandlerLimits limits) {
    workers.add(
        cluster
            .worker(group, limits)
            .accepting(delivery -> !throwsOn.test(delivery))
            .throwing(
                _ ->
                    blamesMessage
                        ? new PoisonMessageException("rejected")
                        : new Exception("rejected"))
            .observedBy(delivery -> handledAt.putIfAbsent(delivery.id(), cluster.world().now())));
    return workers.getLast();
  }

  void throwOn(Predicate<Delivery> test) {
    throwsOn = test;
    blamesMessage = false;
  }

  /** Throws on these, and says that they are poison. */
  void rejectOn(Predicate<Delivery> test) {
    throwsOn = test;
    blamesMessage = true;
  }

  boolean hasHandled(Sent sent) {
    return handledAt.containsKey(sent.id());
  }

  long handledAt(Sent sent) {
    assertThat(hasHandled(sent)).as("%s was handled", sent).isTrue();
    return handledAt.get(sent.id());
  }

  void awaitCaughtUp() {
    cluster.await(
        group.name() + " has caught up",
        () -> cluster.history().pending() == 0 && group.hasCaughtUp());
  }

  /** How many messages each worker handles while something runs. */
  List<Integer> sharesDuring(Runnable action) {
    List<Integer> before = workers.stream().map(worker -> worker.handled().size()).toList();
    action.run();
    return IntStream.range(0, before.size())
        .mapToObj(i -> workers.get(i).handled().size() - before.get(i))
        .toList();
  }

  /** The worker that last handled a message of this lane. */
  SimWorker readerOf(LaneInfo lane) {
    Sent last =
        group.handled().reversed().stream()
            .filter(sent -> sent.stored().orElseThrow().lane() == lane.id())
            .findFirst()
            .orElseThrow();
    return workers.stream().filter(it -> it.handled().contains(last)).findFirst().orElseThrow();
  }
}
