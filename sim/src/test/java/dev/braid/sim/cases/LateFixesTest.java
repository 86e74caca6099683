package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.HandlerLimits;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.sim.cluster.SimWorker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Large poison messages, against the rule that they take only half of a worker's buffer. */
class LateFixesTest {
  @ParameterizedTest(name = "{0} workers, {1} poisons, {2} MiB, {3} lanes")
  @CsvSource({
    "1,1,2,8", "2,12,32,8", "1,20,32,64", // Controls.
    "1,6,2,8", "1,60,32,64", "2,12,2,8"
  })
  @KnownBug(
      value = "large-poisons",
      cases = {"1, 6, 2, 8", "1, 60, 32, 64", "2, 12, 2, 8"})
  void poisonsThatArriveTogetherStopNoOtherKey(int workers, int poisons, int mib, int lanes) {
    Shop shop = Shop.byHand(3, lanes);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, mib << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(workers, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().key().startsWith("buggy"));
    for (int i = 0; i < poisons; i++) {
      shop.producers.getFirst().send("buggy" + i, "order", 900_000);
      shop.run(poisons > 15 ? 0.02 : 0);
    }
    shop.run(10);
    Traffic others = shop.everyone().burst(100);
    shop.run(120);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }

  /** One message fails for 5 s, while a poison from before holds nearly half of the buffer. */
  @ParameterizedTest(name = "{0} workers, {1} poisons")
  @CsvSource({
    "1,0", "2,0", "2,2", // Controls.
    "1,1"
  })
  @KnownBug(value = "large-poisons", cases = "1, 1")
  void aMessageThatFailedBrieflyIsNotHeldUpByAnotherKeysPoison(int workers, int poisons) {
    Shop shop = Shop.byHand(3, 8);
    var limits = new HandlerLimits(1, 1, SimWorker.HANDLER_TIMEOUT_NANOS, 2 << 20);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(workers, limits, 0, MILLISECOND);
    ledger.throwOn(it -> it.message().key().startsWith("buggy"));
    Traffic others = shop.everyone().at(20);
    for (int i = 0; i < poisons; i++) {
      shop.producers.getFirst().send("buggy" + i, "order", 900_000);
      shop.run(3);
    }
    ledger.throwOn(it -> it.message().key().matches("buggy.*|flaky"));
    var flaky = shop.producers.getFirst().send("flaky", "order", 300_000);
    shop.run(5);
    ledger.throwOn(it -> it.message().key().startsWith("buggy"));
    shop.run(120);
    others.stop();
    shop.run(2);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
    assertThat(ledger.hasHandled(flaky)).isTrue();
  }
}
