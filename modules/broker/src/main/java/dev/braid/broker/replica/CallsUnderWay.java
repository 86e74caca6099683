package dev.braid.broker.replica;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Bounds the calls that wait at one leader, for its disk or for a commit. Each principal has room
 * of its own for each operation, so a flood of one holds up no other.
 */
final class CallsUnderWay {
  private static final int MOST_OF_A_KIND = 256;
  private static final int MOST = 2_048;

  /** A call whose lane or slice has gone may never be answered, so the count begins afresh. */
  private static final long RECOUNT_NANOS = 60 * Clock.SECOND;

  private static final Result TOO_MANY =
      Result.Failed.of(Problem.Code.UNAVAILABLE, "too many such calls are under way");

  private record Kind(String principal, Class<?> operation) {}

  private Map<Kind, Integer> counts = new HashMap<>();
  private long recountAt = Long.MIN_VALUE;

  /** Refuses the call, or runs it with what must be given its answer. */
  void admit(
      String principal,
      Operation operation,
      long now,
      Consumer<Result> done,
      Consumer<Consumer<Result>> call) {
    if (now >= recountAt) {
      recountAt = now + RECOUNT_NANOS;
      counts = new HashMap<>();
    }
    Map<Kind, Integer> counted = counts;
    Kind kind = new Kind(principal, operation.getClass());
    int free = MOST - counted.values().stream().mapToInt(it -> it).sum();
    if (counted.getOrDefault(kind, 0) >= Math.min(MOST_OF_A_KIND, free)) {
      done.accept(TOO_MANY);
      return;
    }
    counted.merge(kind, 1, Integer::sum);
    call.accept(
        result -> {
          counted.computeIfPresent(kind, (_, count) -> count == 1 ? null : count - 1);
          done.accept(result);
        });
  }
}
