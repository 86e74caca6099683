package dev.braid.client;

import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.OutputTopics;
import dev.braid.protocol.model.Delivery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;

/**
 * Calls any of the kinds of handler.
 *
 * @param blocks whether a call holds its thread until it is done
 */
record Invoker(boolean blocks, AsyncHandler<HandlerCall> adapter) {
  static Invoker of(Handler handler) {
    return new Invoker(
        true,
        call -> {
          handler.handle(call.delivery(0));
          return null;
        });
  }

  static Invoker ofBatch(BatchHandler handler) {
    return new Invoker(
        true,
        call -> {
          handler.handle(call.deliveries());
          return null;
        });
  }

  static Invoker ofAsync(AsyncHandler<Delivery> handler) {
    return new Invoker(false, call -> present(handler.handle(call.delivery(0))));
  }

  static Invoker ofAsyncBatch(AsyncHandler<List<Delivery>> handler) {
    return new Invoker(false, call -> present(handler.handle(call.deliveries())));
  }

  static Invoker ofForwarding(OutputTopics topics, ForwardingBatchHandler handler) {
    return new Invoker(
        true,
        call -> {
          List<OutputTopics.Collector> collectors = new ArrayList<>(call.size());
          List<Outputs> outputs = new ArrayList<>(call.size());
          for (int i = 0; i < call.size(); i++) {
            collectors.add(topics.collectorFor(call, i));
            outputs.add(collectors.get(i)::add);
          }
          try {
            handler.handle(call.deliveries(), outputs);
            collectors.forEach(OutputTopics.Collector::keep);
          } finally {
            collectors.forEach(OutputTopics.Collector::close);
          }
          return null;
        });
  }

  private static CompletionStage<?> present(CompletionStage<?> stage) {
    return Objects.requireNonNull(stage, "an asynchronous handler returned null");
  }

  Invoker observed(Function<List<Delivery>, Observation> calls) {
    return new Invoker(blocks, call -> calls.apply(call.deliveries()).watch(() -> invoke(call)));
  }

  /** Returns null if the call is already done. */
  CompletionStage<?> invoke(HandlerCall call) throws Exception {
    return adapter.handle(call);
  }
}
