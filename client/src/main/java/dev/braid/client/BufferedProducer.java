package dev.braid.client;

import dev.braid.client.core.Contact;
import dev.braid.client.core.MapFetcher;
import dev.braid.client.core.ProducerCore;
import dev.braid.client.core.Send;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Hands sends from any thread to a {@link ProducerCore} on its loop, within a bound on their
 * memory.
 */
final class BufferedProducer implements Producer {
  /** What a send holds beyond its record. */
  private static final int SEND_OVERHEAD_BYTES = 128;

  private final Loop loop;
  private final ProducerCore core;
  private final long id;
  private final ProducerOptions options;
  private final Set<Runnable> closers;
  private final Runnable closer = this::close;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();

  // Guarded by this.
  // Sends are chained through themselves, since with thousands of producers every
  // other object touched is a cache miss.
  private Pending oldest;
  private Pending newest;

  /** The first send that the core has yet to be given. */
  private Pending unhanded;

  private long counter;
  private long bufferedBytes;
  private boolean closed;

  private final class Pending extends Send implements Runnable {
    final CompletableFuture<MessageId> future = new CompletableFuture<>();
    final MessageId messageId;
    final int bytes;
    Pending next;
    boolean answered;

    Pending(MessageId messageId, byte[] record) {
      super(record, loop.nanos() + options.deadline().toNanos());
      this.messageId = messageId;
      this.bytes = record.length + SEND_OVERHEAD_BYTES;
    }

    /** Hands it to the core, on the loop and in order. */
    @Override
    public void run() {
      synchronized (BufferedProducer.this) {
        unhanded = next;
      }
      if (!answered) {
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
      List<Pending> behind = thoseBehind(this);
      refuse(mayBeWritten, reason);
      // At once: a later send must not overtake one whose failure is yet to be told.
      behind.forEach(later -> later.refuse(false, "an earlier send of the same sub-key failed"));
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
    this.options = options;
    this.closers = closers;
    closers.add(closer);
    loop.execute(
        () ->
            core.start(
                maps,
                options.deadline().toNanos(),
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
    boolean room =
        await(() -> closed || bufferedBytes < options.bufferBytes(), options.maxBlock().toNanos());
    MessageId messageId = new MessageId(id, counter++);
    if (closed || !room) {
      throw new SendException(
          messageId,
          SendException.Outcome.NOT_WRITTEN,
          closed ? "the producer is closed" : "the producer's buffer is full");
    }
    Pending pending = new Pending(messageId, Records.encode(messageId, message));
    if (newest != null) {
      newest.next = pending;
    }
    newest = pending;
    oldest = oldest == null ? pending : oldest;
    unhanded = unhanded == null ? pending : unhanded;
    bufferedBytes += pending.bytes;
    loop.execute(pending);
    return pending.future;
  }

  /** The core fails the sends that it has. These are the ones still on their way to it. */
  private synchronized List<Pending> thoseBehind(Pending failed) {
    return Stream.iterate(unhanded, Objects::nonNull, later -> later.next)
        .filter(later -> !later.answered && later.sharesPositionWith(failed))
        .toList();
  }

  private synchronized void release(Pending pending) {
    pending.answered = true;
    while (oldest != null && oldest.answered) {
      oldest = oldest.next;
    }
    newest = oldest == null && unhanded == null ? null : newest;
    bufferedBytes -= pending.bytes;
    notifyAll();
  }

  @Override
  public synchronized void flush() {
    long next = counter;
    if (!await(() -> oldest == null || oldest.messageId.counter() >= next, Long.MAX_VALUE)) {
      throw new BraidException(
          new Problem(Problem.Code.UNAVAILABLE, "interrupted before every send was answered"));
    }
  }

  /** False if the time ran out, or the thread was interrupted. */
  private boolean await(BooleanSupplier condition, long timeoutNanos) {
    try {
      for (long start = loop.nanos(); !condition.getAsBoolean(); ) {
        long left = timeoutNanos - (loop.nanos() - start);
        if (left <= 0) {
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
