package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Limits of clients that the documents admit. In each test, the first case is the control. */
class ClientLimitsTest {
  /** A timed-out call keeps its place among a worker's calls, and the message goes round. */
  @ParameterizedTest(name = "the call takes {0} s")
  @ValueSource(ints = {20, 36_000})
  void oneMessageThatHangsItsHandlerStopsNoOtherKey(int seconds) {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger = shop.ledger(4, MILLISECOND);
    ledger.workers.forEach(worker -> hang(worker, seconds));
    sendOneThatHangs(shop, ledger);
  }

  /** The second worker must be tried, since the first may have been at fault. Both then stop. */
  @Test
  void aHungMessageStopsNoOtherKeyOfTwoWorkers() {
    Shop shop = Shop.byHand(3, 8);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    var _ = new Supervisor(shop, ledger, 2, SimWorker.ONE_AT_A_TIME, it -> hang(it, 36_000));
    sendOneThatHangs(shop, ledger);
  }

  private static void hang(SimWorker worker, int seconds) {
    worker
        .costing(MILLISECOND)
        .delaying(it -> it.message().key().equals("buggy") ? seconds * SECOND : 0);
  }

  private static void sendOneThatHangs(Shop shop, Crew ledger) {
    shop.producers.getFirst().send("buggy", "order");
    shop.run(200);
    Traffic others = shop.everyone().burst(100);
    shop.run(300);

    assertThat(unhandled(ledger, others)).as("of 100 other keys' messages").isZero();
  }

  /**
   * A slice reads no further than 128 failing sub-keys, so nothing succeeds. With other lanes to
   * succeed in, it recovers: the first two cases are controls.
   */
  @ParameterizedTest(name = "{0} bad orders, policy: {1}, {2} lanes")
  @CsvSource({"100, true, 1", "200, false, 8", "200, true, 1", "200, false, 1"})
  void oneMerchantsRunOfBadOrdersStopsNoOtherMerchant(int orders, boolean policy, int lanes) {
    Shop shop = new Shop(3, lanes);
    Crew ledger = shop.ledger(4, MILLISECOND);
    if (policy) {
      shop.admin.call(new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 2));
    }
    ledger.rejectOn(it -> it.message().key().equals("buggy"));
    for (int i = 0; i < orders; i++) {
      shop.producers.getFirst().send("buggy", "order" + i);
    }
    shop.run(0.1);
    Traffic others = shop.everyone().at(20);
    shop.run(300);
    others.stop();
    shop.run(30);

    assertThat(unhandled(ledger, others)).as("of %d others", others.count()).isZero();
  }

  /** It takes longer than a link may be silent. */
  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(doubles = {8, 1})
  void aLargeMessageCrossesAProducersSlowLink(double megabits) {
    Shop shop = Shop.byHand(3, 1);
    SimProducer producer = shop.producers.getFirst();
    producer.machine().narrowEachWay(1_000_000, (long) (125_000 * megabits));
    Sent sent = producer.send("merchant", "order", 900_000);
    shop.run(70);

    assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
  }

  @ParameterizedTest(name = "{0} Mbit/s")
  @ValueSource(doubles = {8, 1})
  void aLargeMessageCrossesAWorkersSlowLink(double megabits) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT).hire(1, MILLISECOND);
    ledger.workers.getFirst().machine().narrowEachWay(1_000_000, (long) (125_000 * megabits));
    Sent sent = shop.producers.getFirst().send("merchant", "order", 900_000);
    shop.run(300);

    assertThat(ledger.hasHandled(sent)).as("handled in 300 s").isTrue();
  }

  /** {@code Admin} follows a redirect, and has no detour. */
  @ParameterizedTest(name = "cut off from the leader: {0}")
  @ValueSource(booleans = {false, true})
  void aCommandGoesAroundANodeThatItCannotReach(boolean fromLeader) {
    Shop shop = Shop.byHand(3, 1);
    var leader = shop.cluster.leaderOf(Ids.CONTROLLER_LOG);
    var node =
        shop.cluster.nodes().stream()
            .filter(it -> (it == leader) == fromLeader)
            .findFirst()
            .orElseThrow();
    shop.world.network().partition(List.of(shop.admin.machine()), List.of(node.machine()));

    assertThat(shop.admin.call(new Operation.CreateTopic("refunds", 1, TopicSettings.DEFAULT)))
        .isEqualTo(new Result.Done());
  }

  private static long unhandled(Crew crew, Traffic traffic) {
    return traffic.sends().stream().filter(it -> !crew.hasHandled(it)).count();
  }
}
