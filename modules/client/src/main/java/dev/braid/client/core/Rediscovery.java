package dev.braid.client.core;

import dev.braid.protocol.control.Backoff;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Asks the seeds for a new map while a client has no node that answers: all may have moved. */
final class Rediscovery {
  private static final Backoff PAUSE = new Backoff(Clock.SECOND, 8 * Clock.SECOND);
  private static final long CALL_NANOS = 3 * Clock.SECOND;

  private final Host host;
  private final Bootstrap bootstrap;
  private final Operation fetch;
  private final BooleanSupplier isLost;
  private final Consumer<Result.TopicMap> found;
  private boolean underWay;
  private int attempts;

  Rediscovery(
      Host host,
      Bootstrap bootstrap,
      String topic,
      BooleanSupplier isLost,
      Consumer<Result.TopicMap> found) {
    this.host = host;
    this.bootstrap = bootstrap;
    this.fetch = new Operation.FetchMap(topic);
    this.isLost = isLost;
    this.found = found;
  }

  /** Backs off, with jitter, since in an outage every client is lost at once. */
  void onDialFailed() {
    if (!underWay) {
      underWay = true;
      host.loop().schedule(PAUSE.jitteredNanos(attempts, host.random()), this::askIfLost);
    }
  }

  private void askIfLost() {
    underWay = isLost.getAsBoolean();
    attempts = underWay ? attempts + 1 : 0;
    if (underWay) {
      Call.start(host, bootstrap, fetch, CALL_NANOS, this::onResult);
    }
  }

  private void onResult(Result result) {
    underWay = false;
    if (result instanceof Result.TopicMap map) {
      found.accept(map);
    }
  }
}
