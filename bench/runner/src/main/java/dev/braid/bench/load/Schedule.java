package dev.braid.bench.load;

import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.ProducerPool.Member;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * When one generator's messages are due, decided by the seed alone.
 *
 * <p>Spreading each order's events evenly over its span would blur a cliff into a ramp as long as
 * that span. So orders open as a Poisson process at the <em>mean rate of the span ahead</em>, and
 * their events fall in that span in proportion to the rate at each moment. The two cancel, and
 * messages arrive at exactly the workload's rate.
 */
final class Schedule {
  private static final long STEP = Wheel.STEP;

  /**
   * One message.
   *
   * @param order names its sub-key
   * @param slot where the order is kept while it is open
   */
  record Event(long at, long order, int key, int slot) {}

  private record Sleeper(long at, long order, int key, Member producer) {}

  private final class Source {
    private final Curve curve;
    private final int key;
    private final boolean singleOrder;
    private double untilNext = random.nextExponential();

    /** A {@code key} of -1 stands for the ordinary keys, drawn by popularity. */
    Source(Curve curve, int key, boolean singleOrder) {
      this.curve = curve;
      this.key = key;
      this.singleOrder = singleOrder;
    }

    void open(long from) {
      long span = singleOrder ? STEP : orderSpan;
      double meanEvents = singleOrder ? 1 : (traffic.fewestEvents() + traffic.mostEvents()) / 2.0;
      untilNext -= curve.messages(from, from + span) / meanEvents * STEP / span;
      for (; untilNext < 0; untilNext += random.nextExponential()) {
        int slot =
            singleOrder ? keep(key, key, null) : keep(newOrder(), key < 0 ? drawKey() : key, null);
        int count =
            singleOrder ? 1 : random.nextInt(traffic.fewestEvents(), traffic.mostEvents() + 1);
        for (int i = 0; i < count; i++) {
          due.add(curve.draw(from, from + span, random), slot);
        }
      }
    }
  }

  private final Wheel due;
  private final Queue<Sleeper> sleepers =
      new PriorityQueue<>(Comparator.comparingLong(Sleeper::at));
  private final List<Source> sources = new ArrayList<>();
  private final Plan plan;
  private final Workload.Traffic traffic;
  private final SplittableRandom random;
  private final Span run;
  private final long orderSpan;
  private final double[] popularity;
  private final int hotKeys;
  private long nextOrder;

  // The open orders, in a ring that takes longer than an order's span to come round.
  private final long[] orders;
  private final int[] keys;
  private final Member[] producers;
  private int lastSlot;

  Schedule(Plan plan, int generator, SplittableRandom random) {
    Workload workload = plan.workload();
    this.plan = plan;
    this.random = random;
    traffic = workload.traffic();
    run =
        new Span(
            -Time.ofSeconds(workload.warmupSeconds()), Time.ofSeconds(workload.durationSeconds()));
    orderSpan = Math.max(1, Math.round(traffic.orderSpanMillis())) * STEP;
    double peakInAStep = workload.peakRate() / plan.generators() * Time.seconds(STEP);
    due = new Wheel(run.start() - orderSpan - STEP, orderSpan, (int) (1.5 * peakInAStep));
    int slots =
        (int) (2 * peakInAStep * (orderSpan / STEP + 1)) + workload.producers().sleepers() + 1024;
    orders = new long[slots];
    keys = new int[slots];
    producers = new Member[slots];
    hotKeys = plan.hotKeys().size();
    // The IDs below that are those of the hot keys' single orders.
    nextOrder = (long) hotKeys + generator;
    popularity =
        IntStream.rangeClosed(1, traffic.keys())
            .mapToDouble(rank -> Math.pow(rank, -traffic.zipf()))
            .toArray();
    Arrays.parallelPrefix(popularity, Double::sum);

    double share = 1.0 / plan.generators();
    sources.add(new Source(Curve.flat(run, traffic.rate() * share), -1, false));
    for (Workload.Surge surge : workload.surges()) {
      int key = workload.hotKeys().indexOf(surge.key());
      sources.add(
          new Source(Curve.of(run, surge, share * (1 - surge.singleOrderShare())), key, false));
      sources.add(new Source(Curve.of(run, surge, share * surge.singleOrderShare()), key, true));
    }
    sources.removeIf(source -> source.curve.isEmpty());
  }

  /** Adds the one message that a sleeper sends, in the first half of the warm-up. */
  void addFor(Member sleeper) {
    long order = newOrder();
    int key = drawKey();
    long at = run.start() - (long) (random.nextDouble() * run.start() / 2);
    sleepers.add(new Sleeper(at, order, key, sleeper));
  }

  /** The next message, or null at the end of the run. */
  Event next() {
    while (!due.take()) {
      due.turn();
      if (due.from() >= run.end()) {
        return null;
      }
      for (Source source : sources) {
        source.open(due.from());
      }
      while (!sleepers.isEmpty() && sleepers.peek().at() < due.from() + STEP) {
        Sleeper sleeper = sleepers.remove();
        due.add(sleeper.at(), keep(sleeper.order(), sleeper.key(), sleeper.producer()));
      }
    }
    int slot = due.takenNumber();
    return new Event(due.takenAt(), orders[slot], keys[slot], slot);
  }

  /** Who sends the latest event. An order goes to whoever has the turn at its first. */
  Member producerOf(Event event, ProducerPool pool) {
    if (producers[event.slot()] == null) {
      producers[event.slot()] = pool.next(event.at());
    }
    return producers[event.slot()];
  }

  private int keep(long order, int key, Member producer) {
    lastSlot = (lastSlot + 1) % orders.length;
    orders[lastSlot] = order;
    keys[lastSlot] = key;
    producers[lastSlot] = producer;
    return lastSlot;
  }

  private long newOrder() {
    return nextOrder += plan.generators();
  }

  private int drawKey() {
    int found =
        Arrays.binarySearch(popularity, random.nextDouble(popularity[popularity.length - 1]));
    return hotKeys + (found < 0 ? -found - 1 : found);
  }
}
