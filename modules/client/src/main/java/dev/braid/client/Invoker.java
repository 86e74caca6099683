package dev.braid.client;

import dev.braid.client.core.worker.HandlerCall;
import dev.braid.protocol.model.Delivery;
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
