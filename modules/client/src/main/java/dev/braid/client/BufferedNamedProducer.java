package dev.braid.client;

import dev.braid.api.BraidException;
import dev.braid.api.ErrorCode;
import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.NamedProducer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.SendException;
import dev.braid.api.SendException.Outcome;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.Call;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Hands sends from any thread to a {@link NamedProducerCore}, within a bound on their memory. */
final class BufferedNamedProducer implements NamedProducer {
  /** What a send holds beyond its record. */
  private static final int SEND_OVERHEAD_BYTES = 256;

  private static final int MAX_NAME_LENGTH = 255;

  private final Loop loop;
  private final NamedProducerCore core;
  private final long id;
  private final ProducerOptions options;
  private final Set<Runnable> closers;
  private final Runnable closer = this::close;

  // Guarded by this.
  private final Set<Pending> unanswered = new LinkedHashSet<>();
  private long bufferedBytes;
  private long lastNumber = -1;
  private boolean closed;

  /** The first failure, or a conflict if there was one. Null while the producer runs. */
  private SendException failure;

  private final class Pending extends NumberedSend {
    final CompletableFuture<Receipt> future = new CompletableFuture<>();

    Pending(MessageId id, Message message) {
      super(id, message, loop.nanos() + Waits.nanos(options.deadline()));
    }

    @Override
    protected void onSaved(Reply.NamedSaved saved) {
      future.complete(new Receipt(id(), saved.outcome() != Reply.NamedSaved.Outcome.STORED));
      release(this);
    }

    @Override
    protected void onFailed(SendException reason) {
      remember(reason);
      future.completeExceptionally(reason);
      release(this);
    }
  }

  /** Returns once the producer knows its ID, which depends on its principal, and has its map. */
  static NamedProducer start(
      Host host,
      MapFetcher maps,
      Bootstrap bootstrap,
      Request.Claim claim,
      ProducerOptions options,
      Duration timeout,
      Set<Runnable> closers) {
    if (claim.name().isEmpty() || claim.name().length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException(
          "a producer's name has 1 to " + MAX_NAME_LENGTH + " characters");
    }
    Waits.requireOff(host.loop(), "namedProducer()");
    long timeoutNanos = Waits.nanos(timeout);
    var core =
        new NamedProducerCore(
            host,
            bootstrap.withProof(claim),
            claim.topic(),
            options.directConnections(),
            Numbering.MAX_MEMORY_MILLIS);
    var answer = new CompletableFuture<Result>();
    var started = new CompletableFuture<Optional<Problem>>();
    host.loop()
        .execute(
            () ->
                Call.start(
                    host, bootstrap, new Operation.WhoAmI(), timeoutNanos, answer::complete));
    if (!(answer.join() instanceof Result.Principal principal)) {
      throw Result.problemOf(answer.join()).toException();
    }
    host.loop().execute(() -> core.start(maps, timeoutNanos, started::complete));
    if (started.join().isPresent()) {
      throw started.join().get().toException();
    }
    long id = Identities.ofNamedProducer(principal.name(), claim.topic(), claim.name());
    return new BufferedNamedProducer(host.loop(), core, id, options, closers);
  }

  private BufferedNamedProducer(
      Loop loop, NamedProducerCore core, long id, ProducerOptions options, Set<Runnable> closers) {
    this.loop = loop;
    this.core = core;
    this.id = id;
    this.options = options;
    this.closers = closers;
    closers.add(closer);
  }

  @Override
  public synchronized CompletableFuture<Receipt> send(long number, Message message) {
    MessageId messageId = new MessageId(id, number);
    boolean hasRoom =
        Waits.await(
            this,
            loop,
            () -> closed || failure != null || bufferedBytes < options.bufferBytes(),
            Waits.nanos(options.maxBlock()));
    if (failure != null || closed) {
      String reason = closed ? "the producer is closed" : "an earlier send failed: " + failure;
      throw new SendException(messageId, messageId, message, Outcome.UNKNOWN, reason);
    } else if (!hasRoom) {
      throw refuse(messageId, message, "the producer's buffer is full");
    }
    try {
      return enqueue(new Pending(messageId, message));
    } catch (RuntimeException e) {
      var unused = refuse(messageId, message, e.toString());
      throw e;
    }
  }

  private CompletableFuture<Receipt> enqueue(Pending pending) {
    long number = pending.id().counter();
    if (number <= lastNumber) {
      throw new IllegalArgumentException("number " + number + " is not above " + lastNumber);
    }
    lastNumber = number;
    unanswered.add(pending);
    bufferedBytes += pending.recordBytes() + SEND_OVERHEAD_BYTES;
    loop.execute(() -> core.send(pending));
    return pending.future;
  }

  /** A later send would pass this one, whose replay would then be dropped. Earlier ones go on. */
  private SendException refuse(MessageId messageId, Message message, String reason) {
    failure = new SendException(messageId, messageId, message, Outcome.UNKNOWN, reason);
    notifyAll();
    return failure;
  }

  private synchronized void remember(SendException reason) {
    failure = failure == null || reason.outcome() == Outcome.CONFLICT ? reason : failure;
  }

  private synchronized void release(Pending pending) {
    unanswered.remove(pending);
    bufferedBytes -= pending.recordBytes() + SEND_OVERHEAD_BYTES;
    notifyAll();
  }

  @Override
  public synchronized void flush() {
    awaitAnswers();
    if (failure != null) {
      throw failure;
    }
  }

  private void awaitAnswers() {
    long last = lastNumber;
    if (!Waits.await(this, loop, () -> areAnsweredThrough(last), Long.MAX_VALUE)) {
      Waits.requireOff(loop, "flush() or close()");
      throw new BraidException(ErrorCode.UNAVAILABLE, "interrupted before every send was answered");
    }
  }

  private boolean areAnsweredThrough(long number) {
    return unanswered.isEmpty() || unanswered.iterator().next().id().counter() > number;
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
      awaitAnswers();
    } finally {
      abort();
    }
  }
}
