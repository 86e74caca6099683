package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.MapFetcher;
import dev.braid.client.core.ProducerCore;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Hands sends from any thread to a {@link ProducerCore} on its loop, within a bound on their
 * memory.
 */
final class BufferedProducer implements Producer {
  /** What a send holds beyond its record. */
  private static final int SEND_OVERHEAD_BYTES = 128;

  private static final String BEHIND_A_FAILURE = "an earlier send of the same sub-key failed";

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

  /** The last send to have failed, or to be about to. Null if none has. */
  private Pending failing;

  private long counter;
  private long bufferedBytes;
  private boolean closed;

  private final class Pending extends UnansweredSends.Linked<Pending> implements Runnable {
    final CompletableFuture<MessageId> future = new CompletableFuture<>();
    final MessageId messageId;
    final int bytes;

    Pending(MessageId messageId, byte[] record) {
      super(record, loop.nanos() + retryNanos);
      this.messageId = messageId;
      this.bytes = record.length + SEND_OVERHEAD_BYTES;
    }

    /** Hands it to the core, on the loop and in order. */
    @Override
    public void run() {
      if (stopWaiting(this)) {
        core.send(this);
      }
    }

    @Override
    protected void saved() {
      future.complete(messageId);
      release(this);
    }

    @Override
    protected void failed(boolean mayBeWritten, String reason) {
      Collection<Pending> behind = waitingBehind(this);
      refuse(mayBeWritten, reason);
      // At once: a later send must not overtake one whose failure is yet to be told.
      behind.forEach(later -> later.refuse(false, BEHIND_A_FAILURE));
    }

    private void refuse(boolean mayBeWritten, String reason) {
      future.completeExceptionally(
          new SendException(
              messageId,
              mayBeWritten ? SendException.Outcome.UNKNOWN : SendException.Outcome.NOT_WRITTEN,
              reason));
      release(this);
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
    boolean room = await(() -> closed || bufferedBytes < bufferBytes, maxBlockNanos);
    MessageId messageId = new MessageId(id, counter++);
    if (closed || !room) {
      throw new SendException(
          messageId,
          SendException.Outcome.NOT_WRITTEN,
          closed ? "the producer is closed" : "the producer's buffer is full");
    }
    Pending pending = new Pending(messageId, Records.encode(messageId, message));
    if (failing != null && !failing.future.isDone() && failing.position() == pending.position()) {
      // Too late to be failed along with it, and too early for the caller to have known.
      throw new SendException(messageId, SendException.Outcome.NOT_WRITTEN, BEHIND_A_FAILURE);
    }
    unanswered.add(pending);
    bufferedBytes += pending.bytes;
    loop.execute(pending);
    return pending.future;
  }

  private synchronized boolean stopWaiting(Pending pending) {
    return unanswered.stopWaiting(pending);
  }

  /** The core fails the sends that it has. These are the ones still on their way to it. */
  private synchronized Collection<Pending> waitingBehind(Pending failed) {
    failing = failed;
    return unanswered.waitingBehind(failed);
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
