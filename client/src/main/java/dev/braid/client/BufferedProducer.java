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
import java.util.List;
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
 * send order.
 */
final class BufferedProducer implements Producer {
  /** What a send holds beyond its record. */
  private static final int SEND_OVERHEAD_BYTES = 128;

  /** However small the buffer, this many failed sends are remembered. */
  private static final int MIN_REMEMBERED_FAILURES = 1 << 16;

  private static final String PAUSED =
      "an earlier message of this sub-key failed: send that one again first, or call resume()";

  private final Loop loop;
  private final ProducerCore core;
  private final long id;
  private final long retryNanos;
  private final long maxBlockNanos;
  private final long bufferBytes;
  private final Set<Runnable> closers;
  private final Runnable closer = this::close;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();

  // Guarded by this.
  private final UnansweredSends<Pending> unanswered = new UnansweredSends<>();
  private final PausedSubKeys paused;
  private long counter;
  private long bufferedBytes;

  /** The room of the failed sends that are being reported. It is kept for their retries. */
  private long reservedBytes;

  /** The first of those sends; null between reports. */
  private Pending failing;

  private boolean closed;

  private final class Pending extends UnansweredSends.Linked<Pending> implements Runnable {
    final CompletableFuture<MessageId> future = new CompletableFuture<>();
    final MessageId messageId;
    final int bytes;

    /** Used only on the loop. */
    boolean hasFailed;

    Pending(MessageId messageId, byte[] record) {
      super(record, loop.nanos() + retryNanos);
      this.messageId = messageId;
      this.bytes = record.length + SEND_OVERHEAD_BYTES;
    }

    /** Hands it to the core, on the loop and in order. */
    @Override
    public void run() {
      if (!hasFailed) {
        core.send(this);
      }
    }

    @Override
    protected void saved() {
      future.complete(messageId);
      release(this);
    }

    @Override
    protected void failed(String reason) {
      if (!hasFailed) {
        List<Pending> failures = failSubKey(SubKey.of(message()));
        failures.forEach(failure -> failure.report(reason));
        releaseFailed(failures);
      }
    }

    private void report(String reason) {
      Outcome outcome = mayBeWritten() ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN;
      future.completeExceptionally(new SendException(messageId, outcome, reason));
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
    this.loop = host.loop();
    this.core = new ProducerCore(host, contact, topic, options.directConnections());
    this.id = id;
    this.retryNanos = Waits.nanos(options.deadline());
    this.maxBlockNanos = Waits.nanos(options.maxBlock());
    this.bufferBytes = options.bufferBytes();
    this.paused =
        new PausedSubKeys(Math.max(MIN_REMEMBERED_FAILURES, bufferBytes / SEND_OVERHEAD_BYTES));
    this.closers = closers;
    closers.add(closer);
    loop.execute(
        () ->
            core.start(
                maps,
                retryNanos,
                problem ->
                    problem.ifPresentOrElse(
                        it -> ready.completeExceptionally(new BraidException(it)),
                        () -> ready.complete(null))));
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
    await(() -> closed || isBehindAFailure(message) || hasRoomFor(message), maxBlockNanos);
    MessageId messageId = new MessageId(id, counter++);
    Pending pending = new Pending(messageId, Records.encode(messageId, message));
    if (closed) {
      throw new SendException(messageId, Outcome.NOT_WRITTEN, "the producer is closed");
    } else if (isBehindAFailure(message)) {
      throw refuse(messageId, message, PAUSED);
    } else if (!hasRoomFor(message)) {
      throw refuse(messageId, message, "the producer's buffer is full");
    } else if (paused.awaits(message)) {
      paused.onResent(message);
      reservedBytes = Math.max(0, reservedBytes - pending.bytes);
    }
    unanswered.add(pending);
    bufferedBytes += pending.bytes;
    loop.execute(pending);
    return pending.future;
  }

  private boolean isBehindAFailure(Message message) {
    return paused.isPaused(message) && (!paused.awaits(message) || isUnreported(message));
  }

  /** Until a failure is reported, an equal message is a new one and not its retry. */
  private boolean isUnreported(Message message) {
    return failing != null
        && !failing.future.isDone()
        && failing.indexedAs.equals(PausedSubKeys.subKeyOf(message));
  }

  private boolean hasRoomFor(Message message) {
    return bufferedBytes + reservedBytes < bufferBytes
        || (reservedBytes > 0 && paused.awaits(message));
  }

  private SendException refuse(MessageId messageId, Message message, String reason) {
    paused.onRefused(message);
    return new SendException(messageId, Outcome.NOT_WRITTEN, reason);
  }

  @Override
  public synchronized void resume(String key, String subKey) {
    paused.resume(PausedSubKeys.asStored(key, subKey));
  }

  /** Returns its unanswered sends: those that the core holds, and those on their way to it. */
  private synchronized List<Pending> failSubKey(SubKey subKey) {
    List<Pending> failures = unanswered.of(subKey);
    failing = failures.get(0);
    paused.onFailed(subKey, failures.stream().map(Pending::message).toList());
    for (Pending failure : failures) {
      failure.hasFailed = true;
      bufferedBytes -= failure.bytes;
      reservedBytes += failure.bytes;
    }
    return failures;
  }

  private synchronized void releaseFailed(List<Pending> failures) {
    failures.forEach(unanswered::remove);
    failing = null;
    reservedBytes = 0;
    notifyAll();
  }

  private synchronized void release(Pending pending) {
    unanswered.remove(pending);
    bufferedBytes -= pending.bytes;
    notifyAll();
  }

  @Override
  public synchronized void flush() {
    long next = counter;
    if (!await(() -> areAnsweredBefore(next), Long.MAX_VALUE)) {
      Waits.requireOff(loop, "flush() or close()");
      throw new BraidException(
          new Problem(Problem.Code.UNAVAILABLE, "interrupted before every send was answered"));
    }
  }

  private boolean areAnsweredBefore(long next) {
    return unanswered.oldest() == null || unanswered.oldest().messageId.counter() >= next;
  }

  /** False if the time ran out, the thread was interrupted, or it is the one being waited for. */
  private boolean await(BooleanSupplier condition, long timeoutNanos) {
    try {
      for (long start = loop.nanos(); !condition.getAsBoolean(); ) {
        long left = timeoutNanos - (loop.nanos() - start);
        if (left <= 0 || loop.isCurrentThread()) {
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
      return stats(core.connections());
    }
    return CompletableFuture.supplyAsync(() -> stats(core.connections()), loop).join();
  }

  private Stats stats(int connections) {
    return new Stats(core.mapFetches(), core.redirects(), core.resends(), connections);
  }

  @Override
  public synchronized void abort() {
    closed = true;
    notifyAll();
    if (closers.remove(closer)) {
      loop.execute(() -> core.stop("the producer was stopped"));
    }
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
