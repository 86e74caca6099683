package dev.braid.client.core.producer;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Fetches first maps for the producers of one loop. Those that start together share a fetch, as
 * each takes a connection. Nobody is given an answer that was asked for before it came.
 */
public final class MapFetcher {
  /** With less time than this left, a fetch that has timed out is not begun again. */
  private static final long LAST_NANOS = 100 * Clock.MILLISECOND;

  private record Wish(String topic, long timeoutNanos) {}

  private record Waiter(long deadline, Consumer<Result> done) {}

  private final Host host;
  private final Contact contact;

  /** For each fetch under way, the producers that wait, in order of coming and so of deadline. */
  private final Map<Wish, Queue<Waiter>> lines = new HashMap<>();

  public MapFetcher(Host host, Contact contact) {
    this.host = host;
    this.contact = contact;
  }

  void fetch(String topic, long timeoutNanos, Consumer<Result> done) {
    Wish wish = new Wish(topic, timeoutNanos);
    Queue<Waiter> line = lines.computeIfAbsent(wish, unused -> new ArrayDeque<>());
    line.add(new Waiter(host.loop().nanos() + timeoutNanos, done));
    if (line.size() == 1) {
      ask(wish, line);
    }
  }

  private void ask(Wish wish, Queue<Waiter> line) {
    int askers = line.size();
    Call.start(
        host,
        contact,
        new Operation.FetchMap(wish.topic),
        line.element().deadline - host.loop().nanos(),
        result -> onResult(wish, line, askers, result));
  }

  private void onResult(Wish wish, Queue<Waiter> line, int askers, Result result) {
    boolean timedOut =
        result instanceof Result.Failed failed
            && failed.problem().code() == Problem.Code.UNAVAILABLE;
    long due = timedOut ? host.loop().nanos() + LAST_NANOS : Long.MAX_VALUE;
    Queue<Waiter> answered = new ArrayDeque<>();
    while (answered.size() < askers && line.element().deadline <= due) {
      answered.add(line.remove());
    }
    if (line.isEmpty()) {
      lines.remove(wish);
    } else {
      ask(wish, line);
    }
    answered.forEach(waiter -> waiter.done.accept(result));
  }
}
