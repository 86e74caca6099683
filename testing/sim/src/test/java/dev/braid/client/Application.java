package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.sim.world.Dice;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A real thread that sends numbered events of a few orders, one for each turn it is given. */
final class Application {
  static final int ORDERS = 3;
  static final int EVENTS = 30;

  /** What it does about a failed send. */
  enum Reaction {
    RESEND_IN_CALLBACK,
    RESEND_LATER_IN_ANY_ORDER,
    CANCEL_OR_IGNORE
  }

  final String key;
  final Reaction reaction;
  final Set<MessageId> saved = ConcurrentHashMap.newKeySet();
  final Set<MessageId> notWritten = ConcurrentHashMap.newKeySet();
  final Queue<CompletableFuture<MessageId>> futures = new ConcurrentLinkedQueue<>();

  private final Producer producer;
  private final Dice dice;
  private final Queue<SendException> toResend = new ConcurrentLinkedQueue<>();
  private final Semaphore turns = new Semaphore(0);
  private final AtomicInteger sent = new AtomicInteger();
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::run);
  private volatile boolean stopped;

  Application(String key, Producer producer, Dice dice) {
    this.key = key;
    this.producer = producer;
    this.dice = dice;
    this.reaction = dice.pick(List.of(Reaction.values()));
    thread.start();
  }

  /** Returns while the thread may still be in {@code send}, so that the two race. */
  void giveTurn() {
    turns.release();
    while (turns.availablePermits() > 0 && thread.isAlive() && !isWaitingForRoom()) {
      Thread.yield();
    }
    turns.drainPermits();
  }

  private boolean isWaitingForRoom() {
    return thread.getState() == Thread.State.TIMED_WAITING;
  }

  boolean isFinished() {
    return reaction == Reaction.CANCEL_OR_IGNORE
        ? sent.get() == ORDERS * EVENTS
        : saved.size() == ORDERS * EVENTS;
  }

  /** The producer must have been closed, so that no send still waits. */
  void stop() throws InterruptedException {
    stopped = true;
    turns.release();
    thread.join();
  }

  private void run() {
    for (turns.acquireUninterruptibly(); !stopped; turns.acquireUninterruptibly()) {
      if (sent.get() < ORDERS * EVENTS && dice.chance(0.2)) {
        int number = sent.get();
        byte[] event = Integer.toString(number / ORDERS).getBytes(UTF_8);
        Message message = Message.of(key, "order-" + number % ORDERS, event);
        attempt(() -> producer.send(message), dice.chance(0.2));
        sent.incrementAndGet();
      }
      for (int retries = toResend.size(); retries > 0; retries--) {
        SendException failure = toResend.remove();
        if (dice.chance(0.5)) {
          resend(failure);
        } else {
          toResend.add(failure);
        }
      }
    }
  }

  private void resend(SendException failure) {
    notWritten.remove(failure.id());
    attempt(() -> producer.resend(failure), false);
  }

  private void attempt(Supplier<CompletableFuture<MessageId>> send, boolean cancel) {
    try {
      CompletableFuture<MessageId> future = send.get();
      futures.add(future);
      if (cancel && reaction == Reaction.CANCEL_OR_IGNORE) {
        future.cancel(true);
      }
      var _ = future.whenComplete(this::onAnswer);
    } catch (SendException refused) {
      onFailure(refused, false);
    }
  }

  private void onAnswer(MessageId id, Throwable failure) {
    if (failure == null) {
      saved.add(id);
    } else if (failure instanceof SendException failed) {
      onFailure(failed, reaction == Reaction.RESEND_IN_CALLBACK);
    }
  }

  private void onFailure(SendException failure, boolean resendAtOnce) {
    if (failure.outcome() == SendException.Outcome.NOT_WRITTEN) {
      notWritten.add(failure.id());
    }
    if (failure.isRetriable() && resendAtOnce) {
      resend(failure);
    } else if (failure.isRetriable() && reaction != Reaction.CANCEL_OR_IGNORE) {
      toResend.add(failure);
    }
  }
}
