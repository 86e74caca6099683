package dev.braid.broker.load;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of the twenty logs of Tallyway's sale, on a machine that stalls now and then. */
class SmallProducersTest {
  private static final int RATE = 12_500;
  private static final int SECONDS = 35;

  private record Event(long at, int producer) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void twentyThousandHaveNothingToBatchAndAreNeverPaced(int seed) {
    assertThat(pacedShare(20_000, new Random(seed))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fiveHundredArePaced(int seed) {
    assertThat(pacedShare(500, new Random(seed))).isPositive();
  }

  /**
   * An entry takes 11 ms, but for one in fifteen, which meets a stall of 20 ms in the mean. In one
   * second, every entry takes 30 ms more.
   */
  private static double pacedShare(int producers, Random random) {
    Throttle throttle = new Throttle(Tuning.DEFAULT, 0);
    long now = 0;
    for (; now < 10 * SECOND; now += MILLISECOND) {
      throttle.onSaved(0, 350, 0, false, 17 * MILLISECOND, now);
    }
    List<Event> events = orders(now, producers, random);
    int paced = 0;
    for (int next = 0; next < events.size(); ) {
      long proposedAt = now;
      double stall = random.nextInt(15) == 0 ? 20 * random.nextExponential() : 0;
      stall += now / SECOND == 30 ? 30 : 0;
      now += (long) ((11 + stall) * MILLISECOND);
      for (; next < events.size() && events.get(next).at <= proposedAt; next++) {
        Event event = events.get(next);
        throttle.onSaved(event.producer, 350, 0, true, now - event.at, now);
        paced += throttle.isLimiting() ? 1 : 0;
      }
    }
    return (double) paced / events.size();
  }

  /** Each has 3 to 8 events within two seconds, from one producer. */
  private static List<Event> orders(long from, int producers, Random random) {
    List<Event> events = new ArrayList<>();
    while (events.size() < RATE * SECONDS) {
      long began = from + random.nextLong(SECONDS * SECOND);
      int producer = random.nextInt(producers);
      random
          .longs(random.nextInt(3, 9), began, began + 2 * SECOND)
          .forEach(at -> events.add(new Event(at, producer)));
    }
    events.sort(Comparator.comparingLong(Event::at));
    return events;
  }
}
