package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group with a limit on attempts must dead-letter a poison message while traffic is waiting
 * behind it.
 *
 * <p>Trigger: a lane is sealed shortly after it has stored a poison message, and the group's
 * workers have no other lane with traffic. A topic of one lane is the plain case.
 *
 * <p>Every other message is then in the children, which {@code ParentGate} holds until the poison
 * message is dead-lettered. So that must not wait for another message to succeed.
 */
class SealedPoisonTest {
  @ParameterizedTest(name = "a sale follows: {0}")
  @ValueSource(booleans = {false, true})
  void aPoisonMessageJustBeforeASaleIsDeadLettered(boolean sale) {
    Shop shop = new Shop(3, 1);
    Crew ledger = shop.ledger(8, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 5), Result.Done.class);
    Traffic others = shop.everyone().at(100);
    shop.run(5);

    Sent poison = shop.producers.getFirst().send("shop", "bad");
    ledger.rejectOn(delivery -> delivery.id().equals(poison.id()));
    Traffic hot = shop.merchant("hot").at(sale ? 4_000 : 10);
    shop.run(2);
    hot.stop();
    shop.run(300);
    others.stop();
    shop.run(5);

    assertThat(shop.seals(Seal.Kind.SPLIT).isEmpty()).isNotEqualTo(sale);
    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count())
        .as(
            "undelivered, of %d messages of other keys; stuck: %s",
            others.count(), shop.cursorOf(shop.startingLanes.getFirst()).stuck())
        .isZero();
  }

  /** Nothing can succeed between its attempts, so only the handler can tell it from an outage. */
  @Test
  void aPoisonMessageThatIsTheLastOfItsLaneIsDeadLettered() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    shop.producers.getFirst().send("shop", "bad");
    shop.run(0.1);

    shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    Traffic others = shop.everyone().burst(100);
    shop.run(120);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }

  @Test
  @KnownBug(value = "undeclared-poison", failure = "Error: expected: 0L but was: 100L")
  void soIsOneThatTheHandlerDoesNotCallPoison() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    shop.producers.getFirst().send("shop", "bad");
    Traffic before = shop.everyone().at(100);
    shop.run(15);
    before.stop();

    shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    Traffic others = shop.everyone().burst(100);
    shop.run(30);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }

  /** Once the children's messages succeed, it is believed. */
  @Test
  void aLoneWorkerDeadLettersARunOfThemIfItsGroupPasses() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(1, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", true), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().key().equals("buggy"));
    for (int i = 0; i < 40; i++) {
      shop.producers.getFirst().send("buggy", "order" + i);
    }
    shop.run(0.1);

    shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    shop.everyone().at(50);

    shop.cluster.await("all are parked", () -> shop.marks("group.parked") == 40);
  }

  /** Their workers fail all that they are given. */
  @ParameterizedTest(name = "{0} workers")
  @ValueSource(ints = {1, 3})
  @KnownBug(
      value = "poison-of-a-lone-worker",
      failure = "Error: expected: 0L but was: 100L",
      cases = "1")
  void soIsARunOfThem(int workers) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(workers, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().key().equals("buggy"));
    for (int i = 0; i < 40; i++) {
      shop.producers.getFirst().send("buggy", "order" + i);
    }
    shop.run(0.1);

    shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    Traffic others = shop.everyone().burst(100);
    shop.run(120);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }
}
