package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** One term's calls to other logs' leaders. Each ends once: with its answer, or in a timeout. */
final class LeaderCalls<T> {
  private final LeaderContext context;
  private final T timedOut;
  private final Map<Long, Consumer<T>> calls = new HashMap<>();

  LeaderCalls(LeaderContext context, T timedOut) {
    this.context = context;
    this.timedOut = timedOut;
  }

  /** A random ID, since an answer may come for a call of an earlier term. */
  long begin(long timeoutNanos, Consumer<T> done) {
    long call = context.node().host().random().nextLong();
    calls.put(call, done);
    context.schedule(timeoutNanos, () -> end(call, timedOut));
    return call;
  }

  void end(long call, T answer) {
    Consumer<T> done = calls.remove(call);
    if (done != null) {
      done.accept(answer);
    }
  }
}
