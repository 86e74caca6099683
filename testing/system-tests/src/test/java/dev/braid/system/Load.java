package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** About 4,000 pipelined messages a second over every lane of a topic, and a group reading them. */
final class Load implements AutoCloseable {
  static final String TOPIC = "payments";

  private static final int LANES = 6;
  private static final int PRODUCERS = 8;
  private static final int WORKERS = 3;
  private static final int ORDERS_PER_PRODUCER = 40;
  private static final int MERCHANTS = 100;
  private static final Set<String> ROUTINE_REASONS =
      Set.of("quiet", "quiet, so going home to merge", "to even out the logs");

  private final Admin admin;
  private final List<Producer> producers;
  private final List<Worker> workers;
  private final Thread sender = Thread.ofPlatform().daemon().unstarted(this::send);
  private final Set<MessageId> acknowledged = ConcurrentHashMap.newKeySet();
  private final Set<MessageId> handled = ConcurrentHashMap.newKeySet();
  private final Queue<Delivery> delivered = new ConcurrentLinkedQueue<>();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final LongAccumulator longestNanos = new LongAccumulator(Math::max, 0);
  private volatile long rounds;
  private volatile boolean sending = true;

  Load(Braid braid) {
    this(braid, TopicSettings.DEFAULT);
  }

  Load(Braid braid, TopicSettings settings) {
    admin = braid.admin();
    admin.createTopic(TOPIC, LANES, settings);
    ProducerOptions patient = ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT);
    producers = Stream.generate(() -> braid.producer(TOPIC, patient)).limit(PRODUCERS).toList();
    workers =
        Stream.generate(() -> braid.worker(TOPIC, "ledger", this::handle)).limit(WORKERS).toList();
    sender.start();
    awaitProgress();
  }

  /** Waits until all that has been sent, and then more for every order, is saved and delivered. */
  void awaitProgress() {
    awaitRounds(rounds + 5 * ORDERS_PER_PRODUCER);
  }

  /** For a test to print. None may assert it, since it depends on the machine. */
  String summary() {
    return "%d writes; the longest waited %d ms"
        .formatted(acknowledged.size(), longestNanos.get() / 1_000_000);
  }

  /** Splits the lane that holds a key, which puts children in other logs. */
  void split(String key) {
    ClusterView view = admin.cluster();
    long lane =
        view.openLanes(view.topic(TOPIC).orElseThrow().id()).stream()
            .filter(it -> it.range().overlaps(Range.ofKey(key)))
            .findFirst()
            .orElseThrow()
            .id();
    try {
      ByHand.split(admin, lane, 3);
    } catch (BraidException refused) {
      if (refused.code() != Problem.Code.INVALID) {
        throw refused;
      }
      awaitRoutineSeal(lane, refused);
      split(key);
    }
  }

  /** The only excuse for a refusal is a seal that got there first, and that no load caused. */
  private void awaitRoutineSeal(long lane, BraidException refused) {
    String reason = ByHand.awaitReason(admin, lane, refused);
    assertThat(reason).as(refused.getMessage()).isIn(ROUTINE_REASONS);
  }

  /** Stops, reads back what is stored, and checks the whole history. No send may have failed. */
  void check() throws InterruptedException {
    awaitProgress();
    sending = false;
    sender.join();
    awaitRounds(rounds);
    workers.forEach(Worker::close);
    assertThat(failures).isEmpty();

    ClusterView view = admin.cluster();
    int topic = view.topic(TOPIC).orElseThrow().id();
    List<LaneInfo> lanes =
        view.lanes().stream()
            .filter(it -> it.topic() == topic)
            .sorted(Comparator.comparingInt(LaneInfo::epoch))
            .toList();
    List<Delivery> stored = new ArrayList<>();
    for (LaneInfo lane : lanes) {
      for (Page page = admin.readLane(lane.id(), lane.range(), 0);
          page.to() > page.from();
          page = admin.readLane(lane.id(), lane.range(), page.to())) {
        stored.addAll(page.deliveries());
      }
    }
    new History(acknowledged, this::message, List.copyOf(delivered), stored, lanes).check();
  }

  @Override
  public void close() {
    sending = false;
    producers.forEach(Producer::abort);
    workers.forEach(Worker::abort);
  }

  private void awaitRounds(long count) {
    Wait.until(
        () -> {
          if (!failures.isEmpty()) {
            throw new IllegalStateException("a send failed", failures.peek());
          }
          assertThat(missingFrom(acknowledged, count)).as("sends not acknowledged").isZero();
          assertThat(missingFrom(handled, count)).as("messages not delivered").isZero();
        });
  }

  private long missingFrom(Set<MessageId> ids, long count) {
    long missing = 0;
    for (Producer producer : producers) {
      BitSet counters = new BitSet();
      ids.stream()
          .filter(id -> id.producer() == producer.id())
          .forEach(id -> counters.set((int) id.counter()));
      missing += count - counters.get(0, (int) count).cardinality();
    }
    return missing;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void send() {
    for (long round = 0; sending; rounds = ++round) {
      for (Producer producer : producers) {
        long began = System.nanoTime();
        try {
          producer
              .send(message(new MessageId(producer.id(), round)))
              .thenAccept(acknowledged::add)
              .thenRun(() -> longestNanos.accumulate(System.nanoTime() - began))
              .exceptionally(this::record);
        } catch (RuntimeException e) {
          record(e);
        }
      }
      Wait.millis(2);
    }
  }

  private Void record(Throwable failure) {
    failures.add(failure);
    return null;
  }

  private void handle(Delivery delivery) {
    delivered.add(delivery);
    handled.add(delivery.id());
  }

  /** Its contents follow from its ID, so that a reader can check every byte. */
  private Message message(MessageId id) {
    int producer = producers.stream().map(Producer::id).toList().indexOf(id.producer());
    long order = (long) producer * ORDERS_PER_PRODUCER + id.counter() % ORDERS_PER_PRODUCER;
    Random random = new Random(new MessageId(id.producer(), id.counter()).hashCode());
    byte[] value = new byte[random.nextInt(400)];
    random.nextBytes(value);
    return Message.of("merchant-" + order % MERCHANTS, "order-" + order, value);
  }
}
