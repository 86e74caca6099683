package dev.braid.client;

import java.util.concurrent.CompletionStage;

/**
 * A {@link Handler} or {@link BatchHandler} whose call lasts until the stage that it returns
 * completes. A stage that fails counts as a throw. It is called on the worker's own thread, and
 * should not block. Set {@link WorkerOptions#concurrency}, or there is only one call at a time.
 *
 * @param <T> a delivery, or a list of them
 */
@FunctionalInterface
public interface AsyncHandler<T> {
  CompletionStage<?> handle(T input) throws Exception;
}
