package dev.braid.bench.load;

import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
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
  private static final long STEP = Time.MILLISECOND;

  /** One sub-key's messages, or for the surge's single order, one of them. */
  static final class Order {
    final long id;
    final int key;

    /** Chosen at the first event. */
    ProducerPool.Member producer;

    Order(long id, int key) {
      this.id = id;
      this.key = key;
    }
  }

  record Event(long at, Order order) {}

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
        Order order = singleOrder ? new Order(key, key) : newOrder(key);
        int count =
            singleOrder ? 1 : random.nextInt(traffic.fewestEvents(), traffic.mostEvents() + 1);
        for (int i = 0; i < count; i++) {
          due.add(new Event(curve.draw(from, from + span, random), order));
        }
      }
    }
  }

  private final PriorityQueue<Event> due = new PriorityQueue<>(Comparator.comparingLong(Event::at));
  private final List<Source> sources = new ArrayList<>();
  private final Plan plan;
  private final Workload.Traffic traffic;
  private final SplittableRandom random;
  private final Span run;
  private final long orderSpan;
  private final double[] popularity;
  private final int hotKeys;
  private long nextOrder;
  private long opened;

  Schedule(Plan plan, int generator, SplittableRandom random) {
    Workload workload = plan.workload();
    this.plan = plan;
    this.random = random;
    traffic = workload.traffic();
    run =
        new Span(
            -Time.ofSeconds(workload.warmupSeconds()), Time.ofSeconds(workload.durationSeconds()));
    orderSpan = Math.max(1, Math.round(traffic.orderSpanMillis())) * STEP;
    opened = run.start() - orderSpan;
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
  void addFor(ProducerPool.Member sleeper) {
    Order order = newOrder(-1);
    order.producer = sleeper;
    due.add(new Event(run.start() - (long) (random.nextDouble() * run.start() / 2), order));
  }

  /** The next message, or null at the end of the run. */
  Event next() {
    for (; opened < run.end() && (due.isEmpty() || opened <= due.peek().at()); opened += STEP) {
      for (Source source : sources) {
        source.open(opened);
      }
    }
    return due.poll();
  }

  private Order newOrder(int key) {
    nextOrder += plan.generators();
    if (key >= 0) {
      return new Order(nextOrder, key);
    }
    int found =
        Arrays.binarySearch(popularity, random.nextDouble(popularity[popularity.length - 1]));
    return new Order(nextOrder, hotKeys + (found < 0 ? -found - 1 : found));
  }
}
