package dev.braid.broker.replica;

import dev.braid.broker.lane.Batch;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Holds a question until the log has committed an entry that was proposed after the question came.
 * A deposed leader commits none, so the answer lacks nothing that was acknowledged before. The
 * questions that come together share one entry.
 *
 * <p>Entries would use up the reserve of a full disk. So a log that has no room, and nothing else
 * to commit, proves its lead by heartbeats. Its clock then stands, so a read claims a shorter span.
 */
final class LeadProofs {
  private static final int MAX_WAITING = 4_096;

  private record Question(Runnable proceed, Consumer<Result> failed) {}

  private final LeaderContext context;
  private final ArrayDeque<Question> waiting = new ArrayDeque<>();
  private boolean proving;

  LeadProofs(LeaderContext context) {
    this.context = context;
  }

  void await(Runnable proceed, Consumer<Result> failed) {
    if (waiting.size() >= MAX_WAITING) {
      failed.accept(unavailable("is overloaded"));
    } else {
      waiting.add(new Question(proceed, failed));
      prove();
    }
  }

  private void prove() {
    int covered = waiting.size();
    if (!proving && covered > 0) {
      proving = true;
      if (context.proposals().isAtRest() && context.replica().availableBytes() <= 0) {
        context.replica().proveLead(proved -> onHeard(proved, covered));
      } else {
        commit(covered);
      }
    }
  }

  private void onHeard(boolean proved, int covered) {
    if (proved) {
      onProved(covered);
    } else if (!context.isOver()) {
      commit(covered);
    }
  }

  private void commit(int covered) {
    // In a task of its own, since the callback runs while the entry is half applied.
    context.proposals().hurry(Batch.NOTHING, _ -> context.schedule(0, () -> onProved(covered)));
  }

  private void onProved(int covered) {
    for (int i = 0; i < covered && !context.isOver(); i++) {
      waiting.remove().proceed.run();
    }
    proving = false;
    prove();
  }

  /** The term is over. */
  void close() {
    while (!waiting.isEmpty()) {
      waiting.remove().failed.accept(unavailable("is changing leader"));
    }
  }

  private Result unavailable(String why) {
    return Result.Failed.of(Problem.Code.UNAVAILABLE, "log " + context.log() + " " + why);
  }
}
