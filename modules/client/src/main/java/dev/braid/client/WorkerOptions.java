package dev.braid.client;

import dev.braid.protocol.model.GroupSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * How a worker behaves.
 *
 * @param name for people, in {@code group describe}
 * @param group how to create the group, if it does not exist
 * @param handlerTimeout how long a call may take before its messages go to other workers. The call
 *     is not interrupted, and counts towards {@code concurrency} until it ends. If such calls leave
 *     no room for a minute, the worker {@linkplain Worker#stopped stops}
 * @param bufferBytes the most that it holds of messages that are waiting or in calls, with an
 *     estimate for the objects of those that it has decoded. A larger page is taken only when it
 *     holds nothing else. Failing messages that fill it do not stop it from decoding the next.
 * @param maxBatch the most messages in one call of a batch handler
 * @param concurrency the most calls under way at once. With more than one, other sub-keys overtake
 *     a slow call: beside one of 6 s, they waited 23 ms. It is one by default because the handler
 *     must otherwise be thread-safe. Raise it for a handler that waits for remote calls. See
 *     journal/handlers.md
 * @param executor where calls run. By default, concurrent blocking calls get virtual threads (or a
 *     pool, before Java 21), and all others run on the worker's own thread
 */
public record WorkerOptions(
    String name,
    GroupSettings group,
    Duration handlerTimeout,
    int bufferBytes,
    int maxBatch,
    int concurrency,
    Optional<Executor> executor) {
  public static final WorkerOptions DEFAULT =
      new WorkerOptions(
          "", GroupSettings.DEFAULT, Duration.ofSeconds(30), 32 << 20, 500, 1, Optional.empty());

  public WorkerOptions {
    if (handlerTimeout.isNegative() || handlerTimeout.isZero() || bufferBytes <= 0) {
      throw new IllegalArgumentException("a worker needs a positive handler timeout and buffer");
    } else if (maxBatch < 1 || concurrency < 1) {
      throw new IllegalArgumentException("a worker's maxBatch and concurrency must be at least 1");
    }
  }

  public WorkerOptions withName(String value) {
    return new WorkerOptions(
        value, group, handlerTimeout, bufferBytes, maxBatch, concurrency, executor);
  }

  public WorkerOptions withGroup(GroupSettings value) {
    return new WorkerOptions(
        name, value, handlerTimeout, bufferBytes, maxBatch, concurrency, executor);
  }

  public WorkerOptions withHandlerTimeout(Duration value) {
    return new WorkerOptions(name, group, value, bufferBytes, maxBatch, concurrency, executor);
  }

  public WorkerOptions withBufferBytes(int value) {
    return new WorkerOptions(name, group, handlerTimeout, value, maxBatch, concurrency, executor);
  }

  public WorkerOptions withMaxBatch(int value) {
    return new WorkerOptions(
        name, group, handlerTimeout, bufferBytes, value, concurrency, executor);
  }

  public WorkerOptions withConcurrency(int value) {
    return new WorkerOptions(name, group, handlerTimeout, bufferBytes, maxBatch, value, executor);
  }

  public WorkerOptions withExecutor(Executor value) {
    return new WorkerOptions(
        name, group, handlerTimeout, bufferBytes, maxBatch, concurrency, Optional.of(value));
  }
}
