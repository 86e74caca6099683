package dev.braid.client;

import dev.braid.client.SendException.Outcome;
import dev.braid.client.core.Contact;
import dev.braid.client.core.MapFetcher;
import dev.braid.client.core.ProducerCore;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Hands sends from any thread to a {@link ProducerCore} on its loop, within a bound on their
 * memory.
 *
 * <p>When a send fails, so do all the unanswered sends of its sub-key, and the sub-key is paused.
 * That is decided under the lock, before any of the failures is reported; they are then reported in
 * send order. A resend is the same {@link Pending} again, with a new future.
 */
final class BufferedProducer implements Producer {
  /** What a send holds beyond its record. */
  private static final int SEND_OVERHEAD_BYTES = 128;

  /** However small the buffer, this many failed sends may wait to be resent or given up. */
  private static final int MIN_REMEMBERED_FAILURES = 1 << 16;

  /** Callbacks must not block, but one might wait for a lock that a sender holds. */
  private static final long REPORT_NANOS = 5 * Loop.SECOND;

  private static final String PAUSED =
      "an earlier message of this sub-key failed: pass its failure to resend() first, or call"
          + " resume()";
  private static final String STUCK =
      "an earlier message of this sub-key failed for good, and awaits resume(): ";
  private static final String FULL = "the producer's buffer is full";
  private static final String CLOSED = "the producer is closed";

  private final FailStop loop;
  private final Loop sharedLoop;
  private final ProducerCore core;
  private final long id;
  private final long retryNanos;
  private final long maxBlockNanos;
  private final long bufferBytes;
  private final long maxFailures;
  private final Set<Runnable> closers;
  private final Runnable closer = this::close;
  private volatile CompletableFuture<Void> ready = new CompletableFuture<>();

  /** As last counted. A callback on another thread may not wait for a new count. */
  private volatile int connections;

  // Guarded by this.
  private final UnansweredSends<Pending> unanswered = new UnansweredSends<>();
  private final PausedSubKeys paused = new PausedSubKeys();
  private long counter;
  private long admissions;
  private long bufferedBytes;

  /** The failures of one sub-key that are being reported, less some that have been. */
  private final ArrayDeque<Pending> unreported = new ArrayDeque<>();

  /** Their sub-key, and the thread that runs their callbacks. Null between reports. */
  private SubKey reporting;

  private Thread reporter;

  /** A send was refused and not remembered, so any new one might follow a gap. */
  private boolean overflowed;

  private boolean closed;

  /** What a {@link SendException} needs to be resent: its message, and which failure of it. */
  record Retry(BufferedProducer producer, Pending pending, int failures) {}

  final class Pending extends UnansweredSends.Linked<Pending> implements Runnable {
    final MessageId messageId;
    final int bytes;

    // Written under the lock, and by other threads only while the core owes it no answer.
    CompletableFuture<MessageId> future;
    long admission;
    boolean isAdmitted;
    boolean holdsRoom;
    int failures;

    /** Null until it has failed. */
    SubKey subKey;

    /** Whether the core owes it an answer. Used only on the loop. */
    boolean isInCore;

    Pending(byte[] record) {
      super(record, loop.nanos() + retryNanos);
      this.messageId = Records.id(record, 0, record.length);
      this.bytes = record.length + SEND_OVERHEAD_BYTES;
    }

    /** Hands it to the core, on the loop and in order, unless it has failed on its way. */
    @Override
    public void run() {
      if (failures == 0) {
        isInCore = true;
        core.send(this);
      }
    }

    private void runAgain(int afterFailures, long deadlineNanos) {
      if (failures == afterFailures) {
        isInCore = true;
        core.resend(this, deadlineNanos);
      }
    }

    @Override
    protected void saved() {
      future.complete(messageId);
      onSaved(this);
    }

    @Override
    protected void failed(String reason) {
      if (isInCore) {
        List<Pending> failed = failSubKey(SubKey.of(message()));
        failed.forEach(each -> each.report(reason));
        onReported(failed);
      }
    }

    private void report(String reason) {
      if (!isRetriable()) {
        onStuck(this, reason);
      }
      Outcome outcome = mayBeWritten() ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN;
      future.completeExceptionally(
          new SendException(messageId, outcome, reason, isRetriable() ? retry() : null));
    }

    private Retry retry() {
      return new Retry(BufferedProducer.this, this, failures);
    }

    @Override
    protected boolean mayBeResent() {
      synchronized (BufferedProducer.this) {
        return isAdmitted || paused.awaits(subKey, messageId.counter());
      }
    }

    @Override
    protected void released() {
      freeRoomIfIdle(this);
    }
  }

  BufferedProducer(
      Host host,
      MapFetcher maps,
      Contact contact,
      String topic,
      long id,
      ProducerOptions options,
      Set<Runnable> closers) {
    this.sharedLoop = host.loop();
    Runnable failAll = () -> FailStop.persist(this::failAll);
    Runnable handOver = () -> sharedLoop.execute(failAll);
    this.loop = new FailStop(host, () -> FailStop.persist(handOver));
    this.core = new ProducerCore(loop.host(), contact, topic, options.directConnections());
    this.id = id;
    this.retryNanos = Waits.nanos(options.deadline());
    this.maxBlockNanos = Waits.nanos(options.maxBlock());
    this.bufferBytes = options.bufferBytes();
    this.maxFailures = Math.max(MIN_REMEMBERED_FAILURES, bufferBytes / SEND_OVERHEAD_BYTES);
    this.closers = closers;
    closers.add(closer);
    loop.execute(() -> core.start(maps, loop::run, retryNanos, this::onStarted));
  }

  private void onStarted(Optional<Problem> problem) {
    if (problem.isPresent()) {
      ready.completeExceptionally(new BraidException(problem.get()));
    } else if (!ready.complete(null)) {
      ready = CompletableFuture.completedFuture(null);
    }
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public CompletableFuture<Void> ready() {
    return ready;
  }

  @Override
  public synchronized CompletableFuture<MessageId> send(Message message) {
    await(() -> closed || overflowed || paused.isPaused(message) || hasRoom(), maxBlockNanos);
    if (reporting != null && awaitReport(PausedSubKeys.asStored(message.key(), message.subKey()))) {
      await(() -> closed || paused.isPaused(message) || hasRoom(), maxBlockNanos);
    }
    Pending pending = new Pending(Records.encode(id, counter++, loop.nanos(), message));
    overflowed |= paused.failures() >= maxFailures;
    if (closed) {
      throw new SendException(pending.messageId, Outcome.NOT_WRITTEN, CLOSED);
    } else if (overflowed) {
      throw new IllegalStateException(
          "not written: the producer takes no new messages, because "
              + maxFailures
              + " failed sends were passed neither to resend() nor to resume()");
    } else if (paused.isPaused(message)) {
      throw refuse(pending, PAUSED);
    } else if (!hasRoom()) {
      throw refuse(pending, FULL);
    }
    return admit(pending);
  }

  /**
   * The callbacks of a sub-key's failures may be about to resend them all, and another thread's
   * send would otherwise be refused for coming between. Returns whether it waited.
   */
  private boolean awaitReport(SubKey subKey) {
    return subKey.equals(reporting)
        && reporter != Thread.currentThread()
        && await(() -> !subKey.equals(reporting), REPORT_NANOS);
  }

  private SendException refuse(Pending pending, String reason) {
    onFailed(pending, SubKey.of(pending.message()));
    return refusal(pending, Outcome.NOT_WRITTEN, reason);
  }

  /** Behind a failure that cannot be resent, nothing can. */
  private SendException refusal(Pending pending, Outcome outcome, String reason) {
    String stuck = paused.whyStuck(pending.subKey);
    return stuck == null || paused.isNext(pending.subKey, pending.messageId.counter())
        ? new SendException(pending.messageId, outcome, reason, pending.retry())
        : new SendException(pending.messageId, outcome, STUCK + stuck);
  }

  private synchronized void onStuck(Pending pending, String reason) {
    paused.onStuck(pending.subKey, reason);
  }

  @Override
  public synchronized CompletableFuture<MessageId> resend(SendException failure) {
    if (isAwaited(failure) && !isNext(failure)) {
      awaitReport(failure.retry.pending.subKey);
    }
    await(() -> closed || !isNext(failure) || hasRoomFor(failure.retry.pending), maxBlockNanos);
    if (!isAwaited(failure)) {
      throw new IllegalStateException(
          failure.getMessage()
              + (failure.isRetriable()
                  ? "; it has been resent or given up, or is another producer's"
                  : "; it cannot be resent"),
          failure);
    }
    Pending pending = failure.retry.pending;
    if (closed) {
      throw new SendException(failure.id(), failure.outcome(), CLOSED);
    } else if (!isNext(failure) || !hasRoomFor(pending)) {
      throw refusal(pending, failure.outcome(), isNext(failure) ? FULL : PAUSED);
    }
    return admit(pending);
  }

  private boolean isAwaited(SendException failure) {
    Retry retry = failure.retry;
    return retry != null
        && retry.producer == this
        && retry.failures == retry.pending.failures
        && paused.awaits(retry.pending.subKey, failure.id().counter());
  }

  private boolean isNext(SendException failure) {
    return isAwaited(failure)
        && paused.isNext(failure.retry.pending.subKey, failure.id().counter());
  }

  private boolean hasRoom() {
    return bufferedBytes < bufferBytes;
  }

  private boolean hasRoomFor(Pending failed) {
    return failed.holdsRoom || hasRoom();
  }

  /** If it were left half done, a later send of the sub-key could follow a gap. */
  private CompletableFuture<MessageId> admit(Pending pending) {
    try {
      Runnable handOver = pending.failures == 0 ? pending : unpause(pending);
      pending.future = new CompletableFuture<>();
      pending.admission = admissions++;
      pending.isAdmitted = true;
      bufferedBytes += pending.holdsRoom ? 0 : pending.bytes;
      pending.holdsRoom = true;
      unanswered.add(pending);
      loop.execute(handOver);
      return pending.future;
    } catch (RuntimeException | Error e) {
      loop.fail(e);
      throw e;
    }
  }

  /** Returns the task that hands it to the core again. */
  private Runnable unpause(Pending pending) {
    paused.onResent(pending.subKey, pending.messageId.counter());
    forgetReported();
    int failures = pending.failures;
    long deadlineNanos = loop.nanos() + retryNanos;
    return () -> pending.runAgain(failures, deadlineNanos);
  }

  @Override
  public synchronized void resume(String key, String subKey) {
    SubKey stored = PausedSubKeys.asStored(key, subKey);
    forgetReported();
    if (!unreported.isEmpty() && unreported.peek().subKey.equals(stored)) {
      long last = unreported.getLast().messageId.counter();
      paused.resume(stored, unreported.peek().messageId.counter(), last + 1);
    } else {
      paused.resume(stored, 0, 0);
    }
  }

  private void forgetReported() {
    while (!unreported.isEmpty() && unreported.peek().future.isDone()) {
      unreported.remove();
    }
  }

  /** Returns its unanswered sends: those that the core holds, and those on their way to it. */
  private synchronized List<Pending> failSubKey(SubKey subKey) {
    List<Pending> failed = unanswered.of(subKey);
    for (Pending pending : failed) {
      unanswered.remove(pending);
      pending.isInCore = false;
      onFailed(pending, subKey);
    }
    unreported.addAll(failed);
    reporting = subKey;
    reporter = Thread.currentThread();
    return failed;
  }

  private void onFailed(Pending pending, SubKey subKey) {
    pending.isAdmitted = false;
    pending.failures++;
    pending.subKey = subKey;
    paused.onFailed(subKey, pending.messageId.counter());
  }

  /** Until now they have kept their room, for resends in their callbacks. */
  private synchronized void onReported(List<Pending> failed) {
    unreported.clear();
    reporting = null;
    failed.forEach(this::freeRoomIfIdle);
  }

  private synchronized void onSaved(Pending pending) {
    unanswered.remove(pending);
    pending.isAdmitted = false;
    freeRoomIfIdle(pending);
  }

  private synchronized void freeRoomIfIdle(Pending pending) {
    if (pending.holdsRoom && !pending.isAdmitted && !pending.isKept()) {
      pending.holdsRoom = false;
      bufferedBytes -= pending.bytes;
    }
    notifyAll();
  }

  @Override
  public synchronized void flush() {
    long next = admissions;
    if (!await(() -> areAnsweredBefore(next), Long.MAX_VALUE)) {
      Waits.requireOff(loop, "flush() or close()");
      throw new BraidException(
          new Problem(Problem.Code.UNAVAILABLE, "interrupted before every send was answered"));
    }
  }

  private boolean areAnsweredBefore(long next) {
    return reporting == null
        && (unanswered.oldest() == null || unanswered.oldest().admission >= next);
  }

  /** False if the time ran out, the thread was interrupted, or it is in a callback. */
  private boolean await(BooleanSupplier condition, long timeoutNanos) {
    try {
      for (long start = loop.nanos(); !condition.getAsBoolean(); ) {
        long left = timeoutNanos - (loop.nanos() - start);
        if (left <= 0 || Waits.isInCallback(loop)) {
          return false;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public Stats stats() {
    if (!closers.contains(closer)) {
      // The loop may still be closing its connections, so they cannot be counted from here.
      return stats(0);
    } else if (loop.isCurrentThread()) {
      connections = core.connections();
      return stats(connections);
    }
    CompletableFuture<Stats> fresh = CompletableFuture.supplyAsync(this::stats, sharedLoop);
    return Waits.isInCallback(loop) ? stats(connections) : fresh.join();
  }

  private Stats stats(int connections) {
    return new Stats(core.mapFetches(), core.redirects(), core.resends(), connections);
  }

  @Override
  public synchronized void abort() {
    closed = true;
    notifyAll();
    if (closers.remove(closer)) {
      loop.execute(this::stop);
    }
  }

  /** A task has thrown, so the core may have dropped a send, and cannot say what is written. */
  private void failAll() {
    List<Pending> left;
    synchronized (this) {
      closed = true;
      left = new ArrayList<>(unreported);
      for (Pending it = unanswered.oldest(); it != null; it = it.next) {
        left.add(it);
      }
    }
    String reason = "the producer has stopped, after " + loop.failure();
    for (Pending it : left) {
      it.isInCore = false;
      it.future.completeExceptionally(new SendException(it.messageId, Outcome.UNKNOWN, reason));
    }
    synchronized (this) {
      while (unanswered.oldest() != null) {
        unanswered.remove(unanswered.oldest());
      }
      reporting = null;
      closers.remove(closer);
      notifyAll();
    }
    stop();
  }

  private void stop() {
    ready.completeExceptionally(new BraidException(new Problem(Problem.Code.UNAVAILABLE, CLOSED)));
    core.stop("the producer was stopped");
  }

  @Override
  public synchronized void close() {
    closed = true;
    try {
      flush();
    } finally {
      abort();
    }
  }
}
