package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In an idle cluster one merchant sends a batch of a few hundred messages at once, and the ledger
 * takes 3 ms for each. The same producer goes on sending for other merchants in that lane.
 *
 * <p>The key is suspected of flooding, and is held back, but one burst causes no split. Its
 * producer's other keys are held behind it, to stay in sequence.
 */
class HeldBurstTest {
  @ParameterizedTest(name = "a batch of {0}")
  @ValueSource(ints = {200, 600})
  void aBatchOfOneKeyDoesNotDelayTheAcknowledgementsOfOtherKeys(int batch) {
    assertThat(longestWaitOfOtherKeys(batch, true)).isLessThan(Shop.QUIET_MILLIS);
  }

  /** Whether the workers have just made room when the leader looks depends on the moment. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void norOfAKeyThatIsSentRightBehindIt(int seed) {
    Shop shop = new Shop(seed, 3, 1, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT);
    List<SimProducer> producer = shop.producers.subList(0, 1);
    shop.ledger(16, 3 * MILLISECOND);
    Traffic mates = shop.everyone().from(producer).at(20);
    shop.run(10);

    shop.merchant("batch").from(producer).ofOrdersAtOnce(100_000).burst(200);
    mates.burst(1);
    shop.run(2);
    shop.close();
    assertThat(mates.acknowledgements().longest()).isLessThan(Shop.QUIET_MILLIS);
  }

  @Test
  void controlSplittingIsOff() {
    assertThat(longestWaitOfOtherKeys(600, false)).isLessThan(Shop.QUIET_MILLIS);
  }

  private static double longestWaitOfOtherKeys(int batch, boolean splitting) {
    Shop shop = new Shop(3, 1, TopicSettings.DEFAULT.withSplitting(splitting));
    List<SimProducer> producer = shop.producers.subList(0, 1);
    shop.ledger(16, 3 * MILLISECOND);
    Traffic mates = shop.everyone().from(producer).at(20);
    shop.run(10);

    shop.merchant("batch").from(producer).ofOrdersAtOnce(100_000).burst(batch);
    shop.run(10);
    shop.close();
    return mates.acknowledgements().longest();
  }
}
