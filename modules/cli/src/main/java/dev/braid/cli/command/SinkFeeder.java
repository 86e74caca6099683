package dev.braid.cli.command;

import dev.braid.client.AsyncHandler;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;

/** Runs a worker that feeds a {@link Sink}, until a count is reached, none comes, or it fails. */
final class SinkFeeder {
  static final long UNCOUNTED = Long.MAX_VALUE;

  private static final Duration POLL = Duration.ofMillis(20);

  /** A concurrent worker that closes first finishes the messages that it has overtaken. */
  private static final int MOST_OVERTAKEN = 8_192;

  /** Decoded messages fill at most half of a worker's buffer, and each counts over 256 bytes. */
  private static final int COUNTED_BUFFER_BYTES = 2 * 256 * MOST_OVERTAKEN;

  interface Workers extends BiFunction<WorkerOptions, AsyncHandler<List<Delivery>>, Worker> {}

  private final Sink sink;
  private final AtomicLong remaining;
  private final Optional<Duration> idle;
  private final AtomicInteger calls = new AtomicInteger();
  private final AtomicReference<Worker> current = new AtomicReference<>();
  private volatile boolean stopping;
  private volatile boolean atReserve;
  private volatile long lastNanos;

  SinkFeeder(Sink sink, long count, Optional<Duration> idle) {
    this.sink = sink;
    this.remaining = new AtomicLong(count);
    this.idle = idle;
  }

  /** The options' timeout is for one message. Throws if the sink or the worker fails. */
  void run(Workers workers, WorkerOptions options) throws InterruptedException {
    // Batches and concurrent calls could run past a count, so its end is taken singly.
    int reserve = sink.concurrency() > 1 ? MOST_OVERTAKEN : sink.maxBatch();
    WorkerOptions bulk = options.withMaxBatch(sink.maxBatch()).withConcurrency(sink.concurrency());
    if (sink.concurrency() > 1 && remaining.get() != UNCOUNTED) {
      bulk = bulk.withBufferBytes(COUNTED_BUFFER_BYTES);
    }
    if (remaining.get() < reserve || work(workers, bulk, reserve)) {
      work(workers, options.withMaxBatch(1).withConcurrency(1), 1);
    }
  }

  /** Says whether it stopped because some of the count remains, but less than the reserve. */
  private boolean work(Workers workers, WorkerOptions options, int reserve)
      throws InterruptedException {
    Duration timeout = options.handlerTimeout();
    WorkerOptions patient =
        options.withHandlerTimeout(
            timeout.multipliedBy((long) sink.maxBatch() * sink.concurrency()));
    CompletableFuture<Worker> self = new CompletableFuture<>();
    AsyncHandler<List<Delivery>> handler =
        batch -> {
          CompletableFuture<Void> done = call(batch);
          if (options.concurrency() == 1) {
            done.exceptionally(_ -> null).join();
          }
          if (remaining.get() < reserve) {
            atReserve = true;
            self.join().close();
          }
          return done;
        };
    try (Worker worker = workers.apply(patient, handler)) {
      self.complete(worker);
      worker.ready().join();
      if (current.getAndSet(worker) == null) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDown(timeout)));
      }
      lastNanos = System.nanoTime();
      CompletableFuture<Void> stopped = worker.stopped();
      while (!stopped.isDone() && sink.failure().isEmpty() && !isIdle()) {
        Thread.sleep(POLL);
      }
      if (stopped.isDone()) {
        stopped.join();
      }
    }
    Optional<String> failure = sink.failure();
    if (failure.isPresent() && remaining.get() > 0) { // A reader may leave once it has its count.
      throw new IllegalStateException(failure.get());
    }
    return atReserve && !stopping && remaining.get() > 0;
  }

  /** Waits for as long as calls keep ending. Java halts after this, so no program may be left. */
  private void shutDown(Duration patience) {
    stopping = true;
    lastNanos = System.nanoTime();
    CompletableFuture<Void> closed = CompletableFuture.runAsync(current.get()::close);
    while (!closed.isDone() && System.nanoTime() - lastNanos < patience.toNanos()) {
      LockSupport.parkNanos(POLL.toNanos());
    }
    if (!closed.isDone()) {
      sink.abort();
      return;
    }
    try {
      sink.close();
    } catch (IllegalStateException e) {
      System.err.println("braid: " + e.getMessage());
    }
  }

  private CompletableFuture<Void> call(List<Delivery> batch)
      throws IOException, InterruptedException {
    int size = batch.size();
    if (size > remaining.get()) {
      throw new IllegalStateException("the count is reached");
    }
    remaining.addAndGet(-size);
    calls.incrementAndGet();
    try {
      CompletableFuture<Void> done = new CompletableFuture<>(); // A stage would wrap the failure.
      var _ =
          sink.take(batch)
              .whenComplete(
                  (_, failure) -> {
                    onCallEnded(failure == null ? 0 : size);
                    var _ =
                        failure == null ? done.complete(null) : done.completeExceptionally(failure);
                  });
      return done;
    } catch (IOException | InterruptedException | RuntimeException e) {
      onCallEnded(size);
      throw e;
    }
  }

  private void onCallEnded(int failedMessages) {
    remaining.addAndGet(failedMessages);
    lastNanos = System.nanoTime();
    calls.decrementAndGet();
  }

  /** Waiting for a slow reader is not being idle. */
  private boolean isIdle() {
    return calls.get() == 0
        && idle.filter(limit -> System.nanoTime() - lastNanos > limit.toNanos()).isPresent();
  }
}
