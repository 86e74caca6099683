package dev.braid.client.core;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Asks the seeds for a new map while a client has no node that answers: all may have moved. */
final class Rediscovery {
  private static final long PAUSE_NANOS = Clock.SECOND;
  private static final long CALL_NANOS = 3 * Clock.SECOND;

  private final Host host;
  private final Contact contact;
  private final Operation fetch;
  private final BooleanSupplier isLost;
  private final Consumer<Result.TopicMap> found;
  private boolean underWay;

  Rediscovery(
      Host host,
      Contact contact,
      String topic,
      BooleanSupplier isLost,
      Consumer<Result.TopicMap> found) {
    this.host = host;
    this.contact = contact;
    this.fetch = new Operation.FetchMap(topic);
    this.isLost = isLost;
    this.found = found;
  }

  /**
   * With jitter, since in an outage every client is lost at once. The pause never grows, since it
   * would outlast the outage.
   */
  void onDialFailed() {
    if (!underWay) {
      underWay = true;
      host.loop().schedule(PAUSE_NANOS / 2 + host.random().nextLong(PAUSE_NANOS), this::askIfLost);
    }
  }

  private void askIfLost() {
    underWay = isLost.getAsBoolean();
    if (underWay) {
      Call.start(host, contact, fetch, CALL_NANOS, this::onResult);
    }
  }

  private void onResult(Result result) {
    underWay = false;
    if (result instanceof Result.TopicMap map) {
      found.accept(map);
    }
  }
}
