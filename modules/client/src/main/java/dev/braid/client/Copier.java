package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.PageInbox;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.net.FailStop;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/**
 * A member of a group that copies a topic somewhere else, a batch of pages at a time.
 *
 * <p>Each copier commits a gapless run of every slice, from a point below which all is committed,
 * and gets a child only after its parents. So each sub-key's first copies are in order. After a
 * crash or a pause, some messages are copied again: a message's lane and offset tell which.
 */
public final class Copier implements AutoCloseable {
  private static final long POLL_NANOS = 10 * Clock.MILLISECOND;
  private static final long WATCH_NANOS = Clock.SECOND;
  private static final int BATCH_BYTES = 8 << 20;

  /** A slice gets only its share of this in each round trip, and a copier may be far away. */
  private static final int BUFFER_BYTES =
      (int) Math.max(32 << 20, Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 8));

  static final HandlerLimits LIMITS = new HandlerLimits(1, 1, 30 * Clock.SECOND, BUFFER_BYTES);

  /**
   * How a copier behaves.
   *
   * @param name for people, in {@code group describe}
   * @param linger how long a batch gathers pages, unless it fills or something waits for it
   * @param concurrency the most batches in the sink at once
   */
  public record Options(String name, Duration linger, int concurrency) {
    public Options {
      if (linger.isNegative() || concurrency < 1) {
        throw new IllegalArgumentException(
            "a copier needs a linger of 0 or more, and a concurrency of 1 or more");
      }
    }
  }

  private final FailStop loop;
  private final WorkerCore core;
  private final PageInbox inbox;
  private final Options options;
  private final PageSink sink;
  private final Semaphore room;
  private final ExecutorService threads;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** Completes when the sink has done its work on the last batch to be begun. */
  private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);

  /** Completes when the last batch to be begun has been committed. */
  private CompletableFuture<Void> committed = CompletableFuture.completedFuture(null);

  Copier(
      Host host,
      Contact contact,
      WorkerCore.Spec spec,
      Options options,
      PageSink sink,
      Duration timeout) {
    this.options = options;
    this.sink = sink;
    this.room = new Semaphore(options.concurrency());
    this.loop = new FailStop(host, this::onLoopFailed);
    this.core = new WorkerCore(loop.host(), contact, spec, new Owner());
    this.inbox = core.inbox().takeWholePages();
    this.threads =
        Executors.newCachedThreadPool(task -> new Thread(task, "braid-copier-" + spec.group()));
    loop.execute(() -> core.start(Waits.nanos(timeout), () -> {}));
    threads.execute(() -> run(host.loop()));
  }

  private final class Owner implements WorkerCore.Owner {
    @Override
    public void wake() {
      // It polls, since a batch waits anyway, and a wake-up for each page costs more.
    }

    @Override
    public void onStopped(Optional<Problem> problem) {
      problem.ifPresent(it -> stopped.completeExceptionally(new BraidException(it)));
      stopped.complete(null);
    }
  }

  private void onLoopFailed() {
    stopped.completeExceptionally(loop.failure());
  }

  private void run(Loop sharedLoop) {
    try {
      try {
        copy();
      } finally {
        sharedLoop.execute(core::abort);
      }
    } catch (RuntimeException | Error fatal) {
      stopped.completeExceptionally(fatal);
    }
    threads.shutdownNow();
  }

  private void copy() {
    long watchAt = loop.nanos() + WATCH_NANOS;
    long emptyAt = loop.nanos();
    while (!stopped.isDone()) {
      if (inbox.bytes() < BATCH_BYTES) {
        inbox.gather(sink.wantsSmallBatches() ? BATCH_BYTES : Long.MAX_VALUE);
      }
      long now = loop.nanos();
      if (!inbox.isEmpty() && isDue(now - emptyAt) && room.tryAcquire()) {
        begin(inbox.take());
      }
      emptyAt = inbox.isEmpty() ? now : emptyAt;
      if (now >= watchAt) {
        watchAt = now + WATCH_NANOS;
        loop.execute(core::keepTicking); // It throws if the loop has ended.
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private boolean isDue(long ageNanos) {
    return ageNanos >= Waits.nanos(options.linger())
        || inbox.bytes() >= BATCH_BYTES
        || inbox.isAwaited();
  }

  private void begin(PageInbox.Batch batch) {
    List<SlicePages> parts = batch.parts();
    written =
        CompletableFuture.supplyAsync(() -> sink.prepare(parts), threads)
            .thenAcceptBothAsync(written, (rest, earlier) -> rest.run(), threads)
            .whenComplete(this::stopIfFailed);
    committed =
        written
            .runAfterBothAsync(
                committed,
                () -> {
                  sink.awaitSafe(parts);
                  inbox.confirm(batch);
                  room.release();
                },
                threads)
            .whenComplete(this::stopIfFailed);
  }

  private void stopIfFailed(Void unused, Throwable failure) {
    if (failure != null) {
      stopped.completeExceptionally(failure);
    }
  }

  /** Completes when it has stopped, or fails with what stopped it. */
  public CompletableFuture<Void> stopped() {
    return stopped.copy();
  }

  /** Replaces its {@linkplain Options#name name}, from its next report on. */
  public void rename(String name) {
    loop.execute(() -> core.rename(name));
  }

  /** Stops at once, as a crash would. */
  public void abort() {
    stopped.complete(null);
  }

  /** Commits what it has gathered, returns its slices, and stops. */
  @Override
  public void close() {
    if (!stopped.isDone()) {
      core.inbox().close();
      loop.execute(core::leave);
      stopped.exceptionally(failure -> null).join();
    }
  }
}
