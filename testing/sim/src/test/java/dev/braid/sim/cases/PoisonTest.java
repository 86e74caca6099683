package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A message that the handler rejects, in a group with the default policy: never skip. */
class PoisonTest {
  private final Shop shop = new Shop(3, 3);

  /** One order is stuck, and later another merchant of its lane holds a sale. */
  @Test
  void aSaleDoesNotTurnOneStuckOrderIntoAStuckLane() {
    Crew ledger = shop.ledger(12, MILLISECOND);
    Traffic before = shop.matesOf("hot").at(200);
    shop.run(3);
    String key = Shop.keysIn(shop.startingLaneOf("hot").range(), 21).getLast();
    Sent poison = shop.producers.getFirst().send(key, "bad");
    ledger.throwOn(delivery -> delivery.id().equals(poison.id()));
    shop.run(60);
    before.stop();
    Traffic calm = shop.matesOf("hot").at(200);
    shop.run(5);
    calm.stop();
    shop.run(1);
    assertThat(calm.sends()).allMatch(ledger::hasHandled);

    Traffic sale = shop.merchant("hot");
    sale.rampTo(4_000, 2);
    sale.stop();
    Traffic after = shop.matesOf("hot").at(200);
    shop.run(120);
    after.stop();
    shop.run(1);

    assertThat(after.sends()).isNotEmpty().allMatch(ledger::hasHandled);
    assertThat(sale.sends()).allMatch(ledger::hasHandled);
    assertThat(ledger.hasHandled(poison)).isFalse();
    ledger.throwOn(_ -> false);
    shop.close();
  }

  /** More messages follow it than a worker would hold for one slice. */
  @Test
  void itHoldsUpOnlyItsOwnSubKeyAndItsSliceRejoinsOnceItIsHandled() {
    Crew ledger = shop.ledger(3, MILLISECOND / 10);
    Traffic others = shop.matesOf("hot").at(200);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    Traffic order = shop.merchant("hot").ofOneOrder("bad").at(500);
    shop.run(12);
    order.stop();
    others.stop();
    shop.run(1);

    assertThat(others.sends()).allMatch(ledger::hasHandled);
    assertThat(others.deliveriesTo(ledger).longest()).isLessThan(500);
    ledger.throwOn(_ -> false);
    shop.close();
    shop.cluster.await(
        "the slices rejoin", () -> shop.cursorOf(shop.startingLaneOf("hot")).slices().size() == 1);
  }

  @Test
  void itIsReportedAndItsAttemptsAreCountedAcrossWorkers() {
    Crew ledger = shop.ledger(3, MILLISECOND);
    List<Integer> attempts = new ArrayList<>();
    ledger.throwOn(
        delivery -> delivery.message().subKey().equals("bad") && attempts.add(delivery.attempt()));
    Sent poison = shop.producers.getFirst().send("hot", "bad");
    shop.run(20);

    assertThat(attempts).startsWith(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    assertThat(shop.marks("group.failure_moved")).isPositive();
    assertThat(shop.cursorOf(shop.startingLaneOf("hot")).stuck())
        .extracting(NodeReport.OfStuck::failure)
        .containsExactly(
            new Failure(
                0,
                poison.id(),
                new SubKey("hot", "bad"),
                attempts.size(),
                0,
                "java.lang.Exception: rejected"));
  }

  @Test
  void oneThatHangsItsHandlerIsReportedAndCanBeSkipped() {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT).hire(2, SimWorker.limits(1, 4), 0, MILLISECOND);
    Sent poison = shop.producers.getFirst().send("hot", "bad");
    Predicate<Delivery> hangs = delivery -> delivery.id().equals(poison.id());
    ledger.throwOn(hangs);
    ledger.workers.forEach(worker -> worker.delaying(it -> hangs.test(it) ? 3_600 * SECOND : 0));
    shop.producers.getFirst().send("hot", "bad");
    shop.run(35);

    LaneInfo lane = shop.startingLaneOf("hot");
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    assertThat(cursor.stuck())
        .singleElement()
        .asString()
        .contains(poison.id().toString(), "timeout");
    ledger.group.maySkip(poison.id());
    shop.admin.start(new Operation.SkipMessage(lane.id(), cursor.group(), poison.id()), _ -> {});
    shop.close();
  }

  /** Its failures on the first worker have counted, and on the second it hangs. */
  @Test
  void aPolicyDeadLettersNothingForATimeout() {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT).hire(2, SimWorker.limits(1, 4), 0, MILLISECOND);
    shop.admin.call(new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2));
    shop.everyone().at(500);
    Sent poison = shop.producers.getFirst().send("hot", "bad");
    Predicate<Delivery> isPoison = delivery -> delivery.id().equals(poison.id());
    ledger.rejectOn(isPoison);
    Set<SimWorker> met = new HashSet<>();
    for (SimWorker worker : ledger.workers) {
      worker.delaying(
          it -> {
            if (!isPoison.test(it)) {
              return 0;
            }
            met.add(worker);
            return it.attempt() > 3 || met.size() > 1 ? 3_600 * SECOND : 0;
          });
    }
    shop.run(35);

    NodeReport.OfCursor cursor = shop.cursorOf(shop.startingLaneOf("hot"));
    assertThat(cursor.parked()).isEmpty();
    assertThat(cursor.stuck()).singleElement().asString().contains("timeout");
  }

  /** It has been rejected often enough, and by the time that it hangs no other worker is left. */
  @Test
  void norForATimeoutAfterEnoughRejections() {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT).hire(2, SimWorker.limits(1, 4), 0, MILLISECOND);
    shop.admin.call(new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2));
    shop.everyone().at(100);
    shop.run(3);
    LaneInfo lane = shop.startingLaneOf("hot");
    SimWorker reader = ledger.readerOf(lane);
    Predicate<Delivery> isPoison = delivery -> delivery.message().subKey().equals("bad");
    ledger.rejectOn(isPoison);
    reader.delaying(it -> isPoison.test(it) && it.attempt() > 2 ? 3_600 * SECOND : 0);
    shop.producers.getFirst().send("hot", "bad");
    shop.run(1);
    ledger.workers.stream().filter(it -> it != reader).forEach(SimWorker::leave);
    shop.run(35);

    assertThat(shop.cursorOf(lane).parked()).isEmpty();
    assertThat(shop.cursorOf(lane).stuck()).singleElement().asString().contains("timeout");
  }

  /** Promise 3 wins over the children's other keys. */
  @Test
  void inASealedLaneItHoldsUpTheChildrenUntilAnOperatorSkipsIt() {
    Crew ledger = shop.ledger(3, MILLISECOND);
    Sent poison = shop.producers.getFirst().send("hot", "bad");
    ledger.throwOn(delivery -> delivery.id().equals(poison.id()));
    Sent next = shop.producers.getFirst().send("hot", "bad");
    shop.run(2);
    LaneInfo parent = shop.startingLaneOf("hot");
    shop.admin.split(parent.id(), 2);
    Traffic mates = shop.matesOf("hot").burst(50);
    shop.run(10);
    assertThat(mates.sends()).noneMatch(ledger::hasHandled);

    int group = shop.cursorOf(parent).group();
    assertThat(shop.admin.call(new Operation.SkipMessage(parent.id(), group, next.id())))
        .isInstanceOf(Result.Failed.class);
    assertThat(
            shop.admin
                .call(new Operation.DeadLetterMessage(parent.id(), group, poison.id()))
                .toString())
        .contains("no dead-letter topic");
    ledger.group.maySkip(poison.id());
    shop.admin.call(new Operation.SkipMessage(parent.id(), group, poison.id()), Result.Done.class);
    assertThat(shop.admin.call(new Operation.SkipMessage(parent.id(), group, poison.id())))
        .isInstanceOf(Result.Failed.class);

    ledger.throwOn(_ -> false);
    shop.close();
    assertThat(ledger.hasHandled(poison)).isFalse();
  }
}
