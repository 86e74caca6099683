package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Promise 6 with a handler that calls a database. The group keeps up, and has a spare worker for
 * every new lane. The sale is five times what one worker takes, as in {@code flash-sale}.
 *
 * <p>The rows for 20 ms are only reported: three messages in a row take longer than the promise.
 */
@Execution(ExecutionMode.CONCURRENT)
class SlowHandlersTest {
  @ParameterizedTest(name = "{0} ms a message, a ramp of {1} s")
  @CsvSource({"1,3", "2,3", "5,3", "10,3", "20,3", "1,0", "2,0", "5,0", "10,0", "20,0"})
  void aSaleSparesItsLaneMates(int costMillis, int rampSeconds) {
    List<Long> before = new ArrayList<>();
    List<Long> during = new ArrayList<>();
    for (long seed = 1; seed <= 5; seed++) {
      Shop shop = new Shop(seed, 3, 3, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
      double capacity = 1_000.0 / costMillis;
      Crew ledger = shop.ledger(40, costMillis * MILLISECOND);
      Traffic calm = shop.matesOf("hot").at(capacity / 10);
      shop.run(30);
      calm.stop();
      Traffic mates = shop.matesOf("hot").at(capacity / 10);
      Traffic sale = shop.merchant("hot");
      if (rampSeconds > 0) {
        sale.rampTo(5 * capacity, rampSeconds);
      } else {
        sale.at(5 * capacity);
      }
      shop.run(5);
      shop.close();
      before.add(Math.round(calm.deliveriesTo(ledger).worstSecondP99()));
      during.add(Math.round(mates.deliveriesTo(ledger).worstSecondP99()));
    }
    System.out.printf(
        "%d ms, ramp %d: before %s, in it %s%n", costMillis, rampSeconds, before, during);
    if (costMillis <= 10) {
      assertThat(during).allMatch(millis -> millis < QUIET_MILLIS);
    }
  }
}
