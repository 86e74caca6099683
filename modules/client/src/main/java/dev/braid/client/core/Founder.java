package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation.FoundCluster;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.function.Consumer;

/**
 * Founds a cluster on running nodes. It tells no founder to begin until all have said that they
 * would. It then tells them again until the cluster exists, since one that restarts forgets.
 */
public final class Founder {
  private static final long PAUSE_NANOS = 100 * Clock.MILLISECOND;

  private final Host host;
  private final Contact contact;
  private final int nodes;
  private final long deadline;
  private final Consumer<Result> done;
  private Call call;
  private boolean cancelled;

  private Founder(Host host, Contact contact, int nodes, long timeoutNanos, Consumer<Result> done) {
    this.host = host;
    this.contact = contact;
    this.nodes = nodes;
    this.deadline = host.loop().nanos() + timeoutNanos;
    this.done = done;
  }

  /** Calls back once. It fails with {@code ALREADY_EXISTS} if it had no part in the founding. */
  public static Founder start(
      Host host, Contact contact, int nodes, long timeoutNanos, Consumer<Result> done) {
    Founder founder = new Founder(host, contact, nodes, timeoutNanos, done);
    founder.ask(0, true);
    return founder;
  }

  /** As {@link Call#cancel}. */
  public void cancel() {
    cancelled = true;
    call.cancel();
  }

  private void ask(int founder, boolean dryRun) {
    if (cancelled) {
      return;
    }
    FoundCluster asked = new FoundCluster(nodes, founder, dryRun);
    call =
        Call.start(host, contact, asked, deadline - host.loop().nanos(), it -> onResult(asked, it));
  }

  private void onResult(FoundCluster asked, Result result) {
    if (!(result instanceof Result.Done)) {
      boolean exists = Result.problemOf(result).code() == Problem.Code.ALREADY_EXISTS;
      done.accept(exists && !asked.dryRun() ? new Result.Done() : result);
    } else if (asked.founder() + 1 < FoundCluster.foundersOf(nodes)) {
      ask(asked.founder() + 1, asked.dryRun());
    } else if (host.loop().nanos() + 2 * PAUSE_NANOS < deadline) {
      host.loop().schedule(PAUSE_NANOS, () -> ask(0, false));
    } else {
      done.accept(
          Result.Failed.of(
              Problem.Code.UNAVAILABLE,
              "timed out: the founders have yet to elect a controller. 'braid cluster health' says"
                  + " what they wait for"));
    }
  }
}
