package dev.braid.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.braid.bench.driver.braid.BraidTarget;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.Schedule.Event;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadFile;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The traffic is what the workload says. */
class TrafficTest {
  private static final Workload WORKLOAD =
      WorkloadFile.parse(
          "traffic",
          """
          seed: 1
          warmup_s: 2
          duration_s: 8
          cluster: { brokers: 3, lanes: 64, zones: 3 }
          producers: { count: 5 }
          traffic: { rate: 10000, keys: 100, zipf: 1, payload_bytes: { median: 256, p99: 1024 }, events_per_order: [3, 8], order_span_ms: 2000 }
          surges:
            - { key: cliff, base_rate: 0, at_s: 1, ramp_s: 0, rate: 30000, hold_s: 1, decay_s: 0 }
            - { key: ramp, at_s: 3, ramp_s: 2, rate: 40000, hold_s: 1, beside: cliff, single_order_share: 0.25 }
          groups: []
          """);
  private static final List<Span> LANES =
      LongStream.range(0, 64).mapToObj(lane -> new Span(lane << 56, (lane + 1) << 56)).toList();
  private static final Plan PLAN =
      new Plan(
          WORKLOAD, "", null, Plan.of(WORKLOAD, new BraidTarget(), null, LANES, 1).keys(), 1, 1, 1);
  private static final List<Event> EVENTS = events(1);

  private static List<Event> events(long seed) {
    return Stream.generate(new Schedule(PLAN, 0, new SplittableRandom(seed))::next)
        .takeWhile(Objects::nonNull)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({
    "0, -2, 1, 0",
    "0, 1, 1.1, 3000",
    "0, 1.9, 2, 3000",
    "0, 2, 9, 0",
    "1, 3, 4, 10000",
    "1, 4, 5, 30000",
    "1, 5, 6, 40000",
    "2, -2, 8, 19277",
    "3, -2, 8, 9639"
  })
  void eachKeyHasItsRateEvenAtTheEdgeOfACliff(int key, double from, double until, double expected) {
    Span window = new Span(Time.ofSeconds(from), Time.ofSeconds(until));
    assertThat(
            (double)
                EVENTS.stream()
                    .filter(event -> event.key() == key && window.contains(event.at()))
                    .count())
        .isCloseTo(expected, within(expected * 0.08));
  }

  @Test
  void ordersHaveTheirEventsWithinTheirSpan() {
    Map<Long, List<Event>> orders = EVENTS.stream().collect(Collectors.groupingBy(Event::order));
    assertThat(orders.remove(1L)).as("the single order").hasSizeBetween(19_000, 21_000);
    assertThat(orders.values())
        .allMatch(
            events ->
                events.size() >= 3
                    && events.size() <= 8
                    && events.getLast().at() - events.getFirst().at() < 2 * Time.SECOND);
    assertThat(EVENTS).isSortedAccordingTo(Comparator.comparingLong(Event::at));
  }

  @Test
  void theSeedDecidesEverything() {
    List<Long> times = EVENTS.stream().map(Event::at).toList();
    assertThat(events(1).stream().map(Event::at).toList().equals(times)).isTrue();
    assertThat(events(2).stream().map(Event::at).toList().equals(times)).isFalse();
  }

  @Test
  void aKeyBesideAnotherStartsInItsLane() {
    assertThat(Positions.startOf(PLAN.keyFor("ramp")) >> 56)
        .isEqualTo(Positions.startOf("cliff") >> 56);
  }

  @Test
  void payloadsHaveTheirMedianAndTheirP99() {
    Payloads payloads = new Payloads(WORKLOAD.traffic(), new SplittableRandom(1));
    int[] sizes =
        IntStream.range(0, 100_000).map(_ -> payloads.make(1, 2, 3).length).sorted().toArray();
    assertThat(sizes[50_000]).isBetween(250, 262);
    assertThat(sizes[99_000]).isBetween(990, 1_060);
  }

  @Test
  void aJsonPayloadHasItsSizeAndItsIdentity() {
    var traffic = new Workload.Traffic(1, 1, 1, 400, 400, true, 1, 1, 1);
    byte[] payload = new Payloads(traffic, new SplittableRandom(1)).make(7, 8, 9);
    assertThat(payload).hasSize(400);
    assertThat(Payloads.order(payload)).isEqualTo(7);
    assertThat(Payloads.scheduled(payload)).isEqualTo(9);
    assertThat(new String(payload, 24, 376, StandardCharsets.UTF_8))
        .startsWith("{\"event_id\":")
        .contains("\"items\":[{\"sku\":");
  }

  @Test
  void aPacedHandlerIsNeverFasterThanItsCost() {
    Pace pace = new Pace(Workload.Handler.plain(20));
    long began = System.nanoTime();
    for (int i = 0; i < 10_000; i++) {
      pace.spend(System.nanoTime(), 1);
    }
    assertThat(System.nanoTime() - began).isGreaterThan(199 * Time.MILLISECOND);
  }
}
