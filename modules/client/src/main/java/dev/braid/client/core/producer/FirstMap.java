package dev.braid.client.core.producer;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A producer's search for its first map, which outlasts any outage, and the sends that wait. */
final class FirstMap {
  /** Long enough to pass over silent seeds, however short the producer's deadline. */
  private static final long REFETCH_NANOS = 10 * Clock.SECOND;

  private final String topic;
  private final List<Send> waiting = new ArrayList<>();
  private String trouble = "no node has given the topic's map";
  private boolean stopped;

  FirstMap(String topic) {
    this.topic = topic;
  }

  static boolean isTimeout(Result result) {
    return result instanceof Result.Failed failed
        && failed.problem().code() == Problem.Code.UNAVAILABLE;
  }

  /** Passes on the result of each fetch. Another follows each timeout. */
  void fetch(MapFetcher maps, long timeoutNanos, Consumer<Result> results) {
    maps.fetch(
        topic,
        timeoutNanos,
        result -> {
          if (isTimeout(result) && !stopped) {
            trouble = Result.problemOf(result).message();
            fetch(maps, REFETCH_NANOS, results);
          }
          results.accept(result);
        });
  }

  void add(Send send) {
    waiting.add(send);
  }

  boolean hasSends() {
    return !waiting.isEmpty();
  }

  /** Like an outbox, it fails all its sends with the first. */
  void expire(long now) {
    if (hasSends() && now >= waiting.get(0).deadlineNanos) {
      drain().forEach(send -> send.failed("the deadline passed: " + trouble));
    }
  }

  List<Send> drain() {
    List<Send> sends = List.copyOf(waiting);
    waiting.clear();
    return sends;
  }

  void stop(String reason) {
    stopped = true;
    List<Send> sends = drain();
    sends.forEach(send -> send.rejected = true);
    sends.forEach(send -> send.failed(reason));
  }
}
