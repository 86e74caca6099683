package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Seal;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a lane's meter must not miss, and must not believe, at the rates of slow workers. */
@Execution(ExecutionMode.CONCURRENT)
class NoticingTest {
  /** No key stands out, so the lane does not split, and slices must carry it. */
  @Test
  void aRampOfSeveralKeysIsSlicedBeforeItQueues() {
    Shop shop = new Shop(3, 1);
    Crew ledger = shop.ledger(24, MILLISECOND);
    Traffic mates = shop.everyone().at(100);
    shop.run(3);
    shop.merchants(List.of("a", "b", "c", "d")).rampTo(2_000, 1);
    shop.run(2);
    shop.close();

    assertThat(mates.deliveriesTo(ledger).worstSecondP99()).isLessThan(QUIET_MILLIS);
  }

  @Test
  void burstsThatAreLongEnoughToDelayTheLaneMatesSplitTheirKeyOff() {
    Shop shop = new Shop(3, 1);
    shop.ledger(8, MILLISECOND);
    shop.everyone().at(200);
    shop.run(3);
    Traffic bursts = shop.merchant("hot");
    for (int i = 0; i < 6; i++) {
      shop.run(0.4937);
      bursts.at(20_000);
      shop.run(0.008);
      bursts.stop();
    }
    shop.close();

    assertThat(shop.seals(Seal.Kind.SPLIT)).isNotEmpty();
  }

  /**
   * Each comes half a millisecond later in the meter's step than the last, and has about 48 ms of
   * work.
   */
  @Test
  void aBurstCausesNoSealWhereverItFallsInAStep() {
    Shop shop = new Shop(3, 3);
    shop.ledger(6, MILLISECOND);
    shop.matesOf("hot").at(20);
    Traffic bursts = shop.merchant("hot");
    TreeMap<Long, Integer> sizes = new TreeMap<>();
    for (int i = 0; i < 20; i++) {
      shop.run(3.0085);
      long began = shop.world.wallMillis();
      int before = bursts.sends().size();
      bursts.at(24_000);
      shop.run(0.002);
      bursts.stop();
      sizes.put(began, bursts.sends().size() - before);
    }
    shop.close();

    assertThat(shop.seals(Seal.Kind.SPLIT))
        .as("only a burst that holds its lane-mates for over 50 ms may split the lane")
        .allMatch(seal -> sizes.floorEntry(seal.timeMillis()).getValue() > QUIET_MILLIS);
    assertThat(shop.seals(Seal.Kind.MOVE)).isEmpty();
  }

  @Test
  void norDoesOneOfExactly50Milliseconds() {
    Shop shop = new Shop(3, 3);
    shop.ledger(6, MILLISECOND);
    shop.matesOf("hot").at(20);
    Traffic bursts = shop.merchant("hot");
    for (int i = 0; i < 20; i++) {
      shop.run(3.0085);
      for (int part = 0; part < 10; part++) {
        bursts.burst(5);
        shop.run(0.0002);
      }
    }
    shop.close();

    assertThat(shop.seals().stream().map(Seal::reason)).isEmpty();
  }
}
