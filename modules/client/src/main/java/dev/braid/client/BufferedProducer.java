package dev.braid.client;

import dev.braid.api.BraidException;
import dev.braid.api.ErrorCode;
import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.SendException;
import dev.braid.api.SendException.Outcome;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

  /** The sequence of a message that is not a retry: it follows every failure. */
  private static final long NEW = Long.MAX_VALUE;

  private static final String PAUSED =
      "an earlier message of this sub-key failed: resend() that one first, or call resume()";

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

  /** The send whose failure callbacks are running, and their thread; null between reports. */
  private Pending reported;

  private Thread reporter;

  /** Why a send last failed. A paused sub-key repeats it, since it often has the same cause. */
  private String latestFailure = "";

  private boolean closed;

  private final class Pending extends UnansweredSends.Linked<Pending> implements Runnable {
    final CompletableFuture<MessageId> future = new CompletableFuture<>();
    final MessageId messageId;
    final int bytes;

    /** Its place in its sub-key's order: the counter in the ID of its first attempt. */
    final long sequence;

    /** Whether an earlier attempt, under another ID, may have been stored. */
    final boolean wasInDoubt;

    /** Used only on the loop. */
    boolean hasFailed;

    /** Whether it has failed, and the application has yet to be told. Guarded by the producer. */
    boolean awaitsReport;

    Pending(MessageId messageId, long sequence, boolean wasInDoubt, byte[] record) {
      super(record, loop.nanos() + retryNanos);
      this.messageId = messageId;
      this.sequence = sequence;
      this.wasInDoubt = wasInDoubt;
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
        List<Pending> failures = failSubKey(SubKey.of(message()), reason);
        failures.forEach(failure -> failure.report(reason));
        releaseFailed(failures);
      }
    }

    private void report(String reason) {
      onReporting(this);
      future.completeExceptionally(toException(reason));
    }

    boolean isInDoubt() {
      return wasInDoubt || mayBeWritten();
    }

    SendException toException(String reason) {
      Outcome outcome = isInDoubt() ? Outcome.UNKNOWN : Outcome.NOT_WRITTEN;
      return new SendException(messageId, new MessageId(id, sequence), message(), outcome, reason);
    }
  }

  BufferedProducer(
      Host host,
      MapFetcher maps,
      Bootstrap bootstrap,
      String topic,
      long id,
      ProducerOptions options,
      Set<Runnable> closers) {
    this.loop = host.loop();
    this.core = new ProducerCore(host, bootstrap, topic, options.directConnections());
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
                        it -> ready.completeExceptionally(it.toException()),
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
    return admit(message, isRetryInCallback(message) ? reported.sequence : NEW);
  }

  @Override
  public synchronized CompletableFuture<MessageId> resend(SendException failure) {
    if (failure.firstId().producer() != id) {
      throw new IllegalStateException("another producer sent " + failure.id());
    }
    return admit(failure.message(), failure.firstId().counter());
  }

  private CompletableFuture<MessageId> admit(Message message, long sequence) {
    boolean retry = sequence != NEW;
    await(() -> closed || paused.blocks(message, sequence) || hasRoom(retry), maxBlockNanos);
    MessageId messageId = new MessageId(id, counter++);
    byte[] record = Records.encode(messageId, message);
    // A failure that is no longer awaited may have been resent, and stored.
    boolean inDoubt =
        retry && (!paused.awaits(message, sequence) || paused.isInDoubt(message, sequence));
    Pending pending =
        new Pending(messageId, retry ? sequence : messageId.counter(), inDoubt, record);
    if (closed) {
      throw pending.toException("the producer is closed");
    } else if (retry && !paused.awaits(message, sequence)) {
      throw new IllegalStateException("this message has been resent or given up already");
    } else if (paused.blocks(message, sequence)) {
      throw refuse(pending, message, PAUSED + " (latest failure: " + latestFailure + ")");
    } else if (!hasRoom(retry)) {
      latestFailure = "the producer's buffer is full";
      throw refuse(pending, message, latestFailure);
    } else if (retry) {
      paused.onResent(PausedSubKeys.subKeyOf(message), sequence);
      reservedBytes = Math.max(0, reservedBytes - pending.bytes);
    }
    unanswered.add(pending);
    bufferedBytes += pending.bytes;
    loop.execute(pending);
    return pending.future;
  }

  /** Outside the failure's callback, a message that equals a failed one may be a new message. */
  private boolean isRetryInCallback(Message message) {
    return reporter == Thread.currentThread()
        && paused.awaits(reported.message(), reported.sequence)
        && haveSameContents(reported.message(), message);
  }

  private static boolean haveSameContents(Message stored, Message other) {
    return SubKey.of(stored).equals(PausedSubKeys.subKeyOf(other))
        && Arrays.equals(stored.value(), other.value())
        && stored.headers().size() == other.headers().size()
        && stored.headers().entrySet().stream()
            .allMatch(it -> Arrays.equals(it.getValue(), other.headers().get(it.getKey())));
  }

  private boolean hasRoom(boolean retry) {
    return bufferedBytes + reservedBytes < bufferBytes || (retry && reservedBytes > 0);
  }

  private SendException refuse(Pending pending, Message message, String reason) {
    paused.onFailed(PausedSubKeys.subKeyOf(message), pending.sequence, pending.isInDoubt());
    return pending.toException(reason);
  }

  @Override
  public synchronized void resume(String key, String subKey) {
    SubKey stored = PausedSubKeys.asStored(key, subKey);
    if (paused.resume(stored)) {
      // The application cannot accept a gap that it has not been told of.
      for (Pending send : unanswered.of(stored)) {
        if (send.awaitsReport) {
          paused.onFailed(stored, send.sequence, send.isInDoubt());
        }
      }
    }
  }

  /** Returns its unanswered sends: those that the core holds, and those on their way to it. */
  private synchronized List<Pending> failSubKey(SubKey subKey, String reason) {
    latestFailure = reason;
    List<Pending> failures = unanswered.of(subKey);
    for (Pending failure : failures) {
      paused.onFailed(subKey, failure.sequence, failure.isInDoubt());
      failure.hasFailed = true;
      failure.awaitsReport = true;
      bufferedBytes -= failure.bytes;
      reservedBytes += failure.bytes;
    }
    return failures;
  }

  private synchronized void onReporting(Pending failure) {
    failure.awaitsReport = false;
    reported = failure;
    reporter = Thread.currentThread();
  }

  private synchronized void releaseFailed(List<Pending> failures) {
    failures.forEach(unanswered::remove);
    reported = null;
    reporter = null;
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
      throw new BraidException(ErrorCode.UNAVAILABLE, "interrupted before every send was answered");
    }
  }

  private boolean areAnsweredBefore(long next) {
    return unanswered.oldest() == null || unanswered.oldest().messageId.counter() >= next;
  }

  private boolean await(BooleanSupplier condition, long timeoutNanos) {
    return Waits.await(this, loop, condition, timeoutNanos);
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
