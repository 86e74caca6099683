package dev.braid.gateway;

import dev.braid.client.core.Call;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks every log how far one named producer has got: a seal's children may not know yet. It is used
 * once.
 */
public final class HighestNumber {
  private static final int CONCURRENT_CALLS = 8;

  private final Gateway gateway;
  private final Host host;
  private final long producer;
  private final BooleanSupplier isAbandoned;
  private long highest = -1;
  private int askers = CONCURRENT_CALLS;
  private boolean hasFailed;
  private long timeoutNanos;
  private Consumer<OptionalLong> done;

  public HighestNumber(Gateway gateway, Host host, long producer, BooleanSupplier isAbandoned) {
    this.gateway = gateway;
    this.host = host;
    this.producer = producer;
    this.isAbandoned = isAbandoned;
  }

  /** Calls back with -1 if no log remembers the producer, and with nothing if one is silent. */
  public void find(String topic, long eachTimeoutNanos, Consumer<OptionalLong> done) {
    this.timeoutNanos = eachTimeoutNanos;
    this.done = done;
    call(
        new Operation.FetchMap(topic),
        result -> {
          if (result instanceof Result.TopicMap map) {
            Iterator<Routes.ToLog> logs =
                map.logs().stream().filter(it -> it.log() != Ids.CONTROLLER_LOG).iterator();
            for (int i = 0; i < CONCURRENT_CALLS; i++) {
              askNext(map.topic(), logs);
            }
          } else if (Result.problemOf(result).code() == Problem.Code.UNKNOWN_TOPIC) {
            done.accept(OptionalLong.of(highest));
          } else {
            done.accept(OptionalLong.empty());
          }
        });
  }

  private void askNext(int topic, Iterator<Routes.ToLog> logs) {
    hasFailed |= isAbandoned.getAsBoolean();
    if (logs.hasNext() && !hasFailed) {
      call(
          new Operation.ExportNumbers(Ids.of(0, logs.next().log()), topic, producer),
          result -> {
            if (result instanceof Result.Numbers page) {
              highest = Math.max(highest, gateway.storage().highestNumber(page.rows(), producer));
            } else {
              hasFailed = true;
            }
            askNext(topic, logs);
          });
    } else if (--askers == 0) {
      done.accept(hasFailed ? OptionalLong.empty() : OptionalLong.of(highest));
    }
  }

  private void call(Operation operation, Consumer<Result> then) {
    Call.start(host, gateway.nodeBootstrap(), operation, timeoutNanos, then);
  }
}
