package dev.braid.audit.drive;

import static dev.braid.audit.history.History.MILLISECOND;
import static dev.braid.audit.history.History.SECOND;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Hiccup;
import dev.braid.audit.history.Event.Resumed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.History;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.MessageId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The producers. Quiet merchants send all the time, and hot ones take turns to hold a sale. The
 * rates do not depend on the answers. An order changes producer whenever it has nothing in flight,
 * and goes on after a failed send, so that every rule of order is put to use.
 */
final class Shop {
  private static final int PRODUCERS = 8;

  /** One more producer, with orders of its own. It never resumes a sub-key that has failed. */
  private static final int NEVER_RESUMES = PRODUCERS;

  private static final int NEVER_RESUMED_PER_SECOND = 100;
  private static final int QUIET_MERCHANTS = 500;
  private static final int HOT_MERCHANTS = 3;
  private static final int QUIET_PER_SECOND = 1_000;
  private static final int SALE_PER_SECOND = 2_500;
  private static final long SALE = 6 * SECOND;
  private static final long SALE_EVERY = 17 * SECOND;
  private static final int OPEN_ORDERS = 64;
  private static final int EVENTS_PER_ORDER = 12;
  private static final long HICCUP = 20 * MILLISECOND;

  /** Shorter than most faults, so that some sends fail and their errors can be checked. */
  private static final Duration IMPATIENCE = Duration.ofMillis(700);

  private final History history;
  private final List<Producer> producers;
  private final long[] counters = new long[PRODUCERS + 1];
  private final SplittableRandom random = new SplittableRandom(1);
  private final Order[] quietOrders = new Order[OPEN_ORDERS];
  private final Order[] hotOrders = new Order[OPEN_ORDERS];
  private final Order[] neverResumedOrders = new Order[OPEN_ORDERS];
  private final Map<Long, Sent> unanswered = new ConcurrentHashMap<>();
  private long serial;

  private static final class Order {
    final String key;
    final String subKey;
    final AtomicInteger inFlight = new AtomicInteger();
    int producer;
    int events;

    Order(String key, String subKey) {
      this.key = key;
      this.subKey = subKey;
    }
  }

  Shop(Braid braid, String topic, History history) {
    this.history = history;
    this.producers =
        IntStream.rangeClosed(0, NEVER_RESUMES)
            .mapToObj(i -> braid.producer(topic, options(i)))
            .toList();
    producers.forEach(producer -> producer.ready().join());
  }

  private static ProducerOptions options(int producer) {
    return switch (producer) {
      case 0, 1, NEVER_RESUMES -> ProducerOptions.DEFAULT.withDeadline(IMPATIENCE);
      case 2 -> ProducerOptions.DEFAULT.withDirectConnections(2);
      default -> ProducerOptions.DEFAULT;
    };
  }

  /** For at least so many seconds, and then for as long as {@code goOn} says. */
  void trade(int seconds, BooleanSupplier goOn) {
    long start = History.now();
    for (long tick = 0; tick < seconds * SECOND || goOn.getAsBoolean(); tick += MILLISECOND) {
      long before = History.now();
      LockSupport.parkNanos((start + tick - before) * 1_000);
      if (History.now() - before > HICCUP) {
        history.add(new Hiccup(before, History.now()));
      }
      for (long i = due(QUIET_PER_SECOND, tick); i > 0; i--) {
        send(
            pick(quietOrders, "quiet-" + random.nextInt(QUIET_MERCHANTS)),
            random.nextInt(PRODUCERS),
            false);
      }
      for (long i = due(NEVER_RESUMED_PER_SECOND, tick); i > 0; i--) {
        send(
            pick(neverResumedOrders, "quiet-" + random.nextInt(QUIET_MERCHANTS)),
            NEVER_RESUMES,
            false);
      }
      if (tick % SALE_EVERY >= SALE_EVERY - SALE) {
        for (long i = due(SALE_PER_SECOND, tick); i > 0; i--) {
          send(
              pick(hotOrders, "hot-" + tick / SALE_EVERY % HOT_MERCHANTS),
              random.nextInt(PRODUCERS),
              true);
        }
      }
    }
  }

  private static long due(int perSecond, long tick) {
    return (tick + MILLISECOND) * perSecond / SECOND - tick * perSecond / SECOND;
  }

  private Order pick(Order[] orders, String keyIfNew) {
    int slot = random.nextInt(orders.length);
    if (orders[slot] == null || orders[slot].events == EVENTS_PER_ORDER) {
      orders[slot] = new Order(keyIfNew, "order-" + serial);
    }
    return orders[slot];
  }

  private void send(Order order, int producerIfIdle, boolean hot) {
    if (order.inFlight.getAndIncrement() == 0) {
      order.producer = producerIfIdle;
    }
    order.events++;
    Producer producer = producers.get(order.producer);
    MessageId id = new MessageId(producer.id(), counters[order.producer]++);
    long called = History.now();
    CompletableFuture<MessageId> future;
    try {
      future = producer.send(Payload.message(serial, order.key, order.subKey));
    } catch (SendException e) {
      future = CompletableFuture.failedFuture(e);
    }
    Sent sent =
        new Sent(serial++, id, order.key, order.subKey, hot, called, History.now(), 0, Answer.NONE);
    unanswered.put(sent.serial(), sent);
    var _ =
        future.whenComplete(
            (savedAs, error) -> {
              settle(sent, savedAs, error);
              if (error != null && order.producer != NEVER_RESUMES) {
                history.add(new Resumed(producer.id(), order.key, order.subKey, History.now()));
                producer.resume(order.key, order.subKey);
              }
              order.inFlight.decrementAndGet();
            });
  }

  /** Only its answer tells an ID's fingerprint. The other parts must be as was foreseen. */
  private void settle(Sent sent, MessageId savedAs, Throwable error) {
    MessageId id = error instanceof SendException failed ? failed.id() : savedAs;
    if (id == null || !sent.id().equals(new MessageId(id.producer(), id.counter()))) {
      settle(sent, Answer.NONE);
    } else if (error instanceof SendException failed) {
      settle(sent.with(id), Answer.valueOf(failed.outcome().name()));
    } else {
      settle(sent.with(id), Answer.SAVED);
    }
  }

  private void settle(Sent sent, Answer answer) {
    long now = History.now();
    if (unanswered.remove(sent.serial()) != null) {
      history.add(sent.with(answer, now));
    }
  }

  /** Waits a little longer than any send may be retried. */
  void close() {
    Patience.until(ProducerOptions.DEFAULT.deadline().plusSeconds(5), unanswered::isEmpty);
    List.copyOf(unanswered.values()).forEach(sent -> settle(sent, Answer.NONE));
    producers.forEach(Producer::abort);
  }
}
