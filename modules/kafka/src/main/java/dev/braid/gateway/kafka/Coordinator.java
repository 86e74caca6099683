package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.braid.gateway.Caller;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * The Kafka groups that this node coordinates, all on one thread. A name hashes to one of the
 * available nodes. Nodes may disagree about those, which costs only time: see {@link GroupStore}.
 */
final class Coordinator {
  static final int MOST_GROUPS = 4_096;
  static final int MOST_GROUPS_OF_A_PRINCIPAL = 1_024;

  private static final long TICK_NANOS = 100 * Clock.MILLISECOND;

  /** After a longer pause of this node, its members' silence means nothing. */
  private static final long PAUSE_NANOS = 2 * Clock.SECOND;

  private final PortThread thread;
  private final Loop loop;

  /** By name. Principals may use the same name, on different topics. */
  private final Map<String, List<Group>> groups = new HashMap<>();

  private final Map<String, Integer> counts = new HashMap<>();
  private List<Routes.ToNode> lastNodes = List.of();
  private int count;
  private boolean isTicking;
  private boolean isLooking;

  Coordinator(PortThread thread) {
    this.thread = thread;
    this.loop = thread.host.loop();
  }

  static Optional<Routes.ToNode> nodeOf(String group, List<Routes.ToNode> available) {
    return NodeRanking.first(1, available, group.hashCode()).stream().findAny();
  }

  /** Runs on the coordinator's thread, and ends on the given one. */
  <T> CompletableFuture<T> from(Loop asker, Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, loop)
        .thenCompose(Function.identity())
        .whenCompleteAsync((_, _) -> {}, asker);
  }

  /** Loads the group if it must. */
  <T> CompletableFuture<T> serve(
      Caller caller, String name, Function<Group, CompletableFuture<T>> request) {
    String principal = caller.principal();
    Group group =
        named(name).stream()
            .filter(it -> it.caller().principal().equals(principal))
            .findAny()
            .orElse(null);
    if (group != null) {
      return group.serve(request);
    } else if (count >= MOST_GROUPS
        || counts.getOrDefault(principal, 0) >= MOST_GROUPS_OF_A_PRINCIPAL) {
      String why = "this node coordinates as many groups as it may, in all or for its principal";
      thread.onRefused("group " + name, Errors.GROUP_MAX_SIZE_REACHED.name(), why);
      return failedFuture(new Rejection(Errors.GROUP_MAX_SIZE_REACHED, why));
    }
    group = new Group(this, thread, caller, name);
    groups.computeIfAbsent(name, _ -> new ArrayList<>()).add(group);
    counts.merge(principal, 1, Integer::sum);
    count++;
    if (!isTicking) {
      scheduleTick();
    }
    group.load();
    return group.isClosed()
        ? failedFuture(new Rejection(Errors.NOT_COORDINATOR, ""))
        : group.serve(request);
  }

  List<Group> named(String name) {
    return groups.getOrDefault(name, List.of());
  }

  List<Group> all() {
    return groups.values().stream().flatMap(List::stream).toList();
  }

  void remove(Group group) {
    groups.get(group.name).remove(group);
    groups.remove(group.name, List.of());
    counts.merge(group.caller().principal(), -1, (had, _) -> had == 1 ? null : had - 1);
    count--;
  }

  CompletableFuture<Void> requireHere(String name) {
    return thread
        .gateway
        .availableNodes()
        .thenComposeAsync(
            nodes ->
                isHere(name, nodes)
                    ? Steps.done()
                    : failedFuture(new Rejection(Errors.NOT_COORDINATOR, "")),
            loop);
  }

  boolean isHere(String name, List<Routes.ToNode> available) {
    return nodeOf(name, available)
        .filter(it -> it.node() == thread.gateway.node().id())
        .isPresent();
  }

  private void scheduleTick() {
    long due = loop.nanos() + TICK_NANOS;
    isTicking = true;
    loop.schedule(TICK_NANOS, () -> tick(loop.nanos() - due > PAUSE_NANOS));
  }

  private void tick(boolean wasPaused) {
    for (Group group : all()) {
      if (wasPaused) {
        group.close(Errors.NOT_COORDINATOR);
      } else if (!group.isClosed()) {
        group.tick();
      }
    }
    if (!isLooking) {
      isLooking = true;
      var _ = thread.gateway.availableNodes().thenAcceptAsync(this::onNodes, loop);
    }
    isTicking = false;
    if (count > 0) {
      scheduleTick();
    }
  }

  private void onNodes(List<Routes.ToNode> available) {
    isLooking = false;
    if (!available.equals(lastNodes)) {
      lastNodes = available;
      all().stream()
          .filter(it -> !isHere(it.name, available))
          .forEach(it -> it.close(Errors.NOT_COORDINATOR));
    }
  }
}
