package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.TimeHistory;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Turns the age, or the time of day, at which a group is to start into a time of the logs. It may
 * be early, and is never late. Each of the topic's logs says which time it had that long ago, by
 * its uptime, and the earliest counts. It must be one time for all, or the group could read a
 * parent's last messages and skip its child's first. See journal/starts-by-age.md.
 */
final class StartTimes {
  private static final long POLL_NANOS = 10 * Clock.MILLISECOND;
  private static final long ASK_AGAIN_MILLIS = 250;
  private static final long HOLD_MILLIS = 1_000;

  /** An answer that was too slow for one attempt serves the next. */
  private static final long KEEP_MILLIS = 5_000;

  /** Monotonic clocks may differ in speed by one part in this many. */
  private static final int SPEED_PARTS = 10;

  /** A request that waits for logs. Its times are on this node's monotonic clock. */
  private record Waiting(
      Operation.Starting operation,
      long startsAt,
      long cameAt,
      Consumer<Result> failed,
      Consumer<OptionalLong> placed) {}

  private record Answer(PeerMessage.Times times, long heardAt) {}

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final long term;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  // By log.
  private final Map<Integer, Answer> answers = new HashMap<>();
  private final Map<Integer, Long> askAgainAt = new HashMap<>();

  StartTimes(NodeContext node, ClusterMetadata metadata, long term) {
    this.node = node;
    this.metadata = metadata;
    this.term = term;
  }

  /** Calls one of the two back. An operation that starts no group is placed nowhere, at once. */
  void place(Operation operation, Consumer<Result> failed, Consumer<OptionalLong> placed) {
    if (!(operation instanceof Operation.Starting it) || !wouldStartAGroup(it)) {
      placed.accept(OptionalLong.empty());
    } else if (it.ageMillis() <= 0
        && (it.startMillis() <= GroupSettings.BEGINNING || isUnplaced(it))) {
      placed.accept(OptionalLong.of(it.startMillis()));
    } else {
      waiting.add(new Waiting(it, now() - ageOf(it), now(), failed, placed));
      if (waiting.size() == 1) {
        poll();
      }
    }
  }

  private boolean isUnplaced(Operation.Starting it) {
    return it instanceof Operation.EnsureGroup
        && it.startMillis() == GroupOffset.UNPLACED_START
        && metadata.topic(it.topic()).flatMap(TopicInfo::partitioning).isPresent();
  }

  private boolean wouldStartAGroup(Operation.Starting it) {
    return metadata
        .topic(it.topic())
        .filter(
            topic ->
                metadata.group(topic.id(), it.group()).isPresent()
                    == (it instanceof Operation.SeekGroup))
        .isPresent();
  }

  /** Any one clock may be the only right one, so a time of day is as old as the latest makes it. */
  private long ageOf(Operation.Starting it) {
    if (it.ageMillis() > 0) {
      long ageMillis = bounded(it.ageMillis());
      return ageMillis + Math.ceilDiv(ageMillis, SPEED_PARTS);
    }
    return bounded(Math.max(node.clock().latestMillis(), it.callerMillis()))
        - bounded(it.startMillis());
  }

  private static long bounded(long millis) {
    return Era.logMillis(0, millis);
  }

  void hear(PeerMessage.Times times) {
    if (times.question().term() == term && !times.spans().isEmpty()) {
      answers.put(times.question().log(), new Answer(times, now()));
      askAgainAt.remove(times.question().log());
    }
  }

  /** A topic's requests take turns, so that many cost no more than one. */
  private void poll() {
    answers.values().removeIf(it -> now() - it.heardAt > KEEP_MILLIS);
    Map<String, Integer> awaited = new HashMap<>();
    List<Runnable> outcomes = new ArrayList<>();
    for (int turns = waiting.size(); turns > 0; turns--) {
      Waiting it = waiting.remove();
      Integer log = awaited.computeIfAbsent(it.operation.topic(), _ -> askFor(it));
      if (log == null) {
        OptionalLong start =
            logsOf(it).stream().mapToLong(id -> startBy(answers.get(id), it)).min();
        outcomes.add(() -> it.placed.accept(start));
      } else if (now() - it.cameAt >= HOLD_MILLIS) {
        String why = "log " + log + " has yet to say where that start falls among its messages";
        outcomes.add(() -> it.failed.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, why)));
      } else {
        waiting.add(it);
      }
    }
    if (!waiting.isEmpty()) {
      node.loop().schedule(POLL_NANOS, this::poll);
    }
    outcomes.forEach(Runnable::run);
  }

  /** Asks the logs that it still needs, and returns one of them; or null if there is none. */
  private Integer askFor(Waiting it) {
    Integer awaited = null;
    for (int log : logsOf(it)) {
      if (!serves(answers.get(log), it)) {
        awaited = log;
        if (now() >= askAgainAt.getOrDefault(log, Long.MIN_VALUE)) {
          askAgainAt.put(log, now() + ASK_AGAIN_MILLIS);
          node.peers().sendToLeader(new PeerMessage.AskTimes(log, term, now()));
        }
      }
    }
    return awaited;
  }

  /** An answer from before the start is only a forecast, which must do for one in the future. */
  private static boolean serves(Answer answer, Waiting it) {
    return answer != null
        && (answer.times.question().stampMillis() >= it.startsAt || it.startsAt > it.cameAt);
  }

  private List<Integer> logsOf(Waiting it) {
    int topic = metadata.topic(it.operation.topic()).map(TopicInfo::id).orElse(0);
    return metadata.lineage().lanes().stream()
        .filter(lane -> lane.topic() == topic)
        .map(LaneInfo::log)
        .distinct()
        .toList();
  }

  /** The answer's time in transit, and any that the log's uptime leaves out, make it earlier. */
  private static long startBy(Answer answer, Waiting it) {
    TimeHistory history = new TimeHistory(answer.times.spans());
    long ageMillis = answer.heardAt - it.startsAt;
    long uptimeMillis = answer.times.uptimeMillis() - ageMillis;
    if (it.operation.ageMillis() > 0) {
      return history.millisAt(uptimeMillis);
    }
    // A time of day may be a message's own. It gets a margin only as far as the log's was behind.
    long shown = history.millisShowing(it.operation.startMillis());
    long marginMillis = Math.min(shown - history.millisAt(uptimeMillis), ageMillis / SPEED_PARTS);
    return Math.min(shown, history.millisAt(uptimeMillis - Math.max(0, marginMillis)));
  }

  int size() {
    return waiting.size();
  }

  void failAll(Result failure) {
    while (!waiting.isEmpty()) {
      waiting.remove().failed.accept(failure);
    }
  }

  private long now() {
    return node.nanos() / Clock.MILLISECOND;
  }
}
