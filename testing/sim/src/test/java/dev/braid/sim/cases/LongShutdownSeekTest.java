package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group that starts at a time must get all that is sent after it was answered.
 *
 * <p>Trigger: the time of day moves on by more than 2^31 ms (24.9 days) while a lane has an open
 * run: the cluster was switched off for that long, or its clocks were that far behind and are put
 * right. Within the next five minutes a message is stored. A group is created at, or sought to, a
 * time after the jump.
 */
class LongShutdownSeekTest {
  private final Shop shop = Shop.byHand(3, 3);

  @ParameterizedTest(name = "the cluster was off for {0} days")
  @ValueSource(ints = {24, 26})
  void aGroupThatIsSoughtToAMinuteAgoGetsAllThatIsSentAfterwards(int days) {
    Crew ledger = shop.ledger(2, 20_000);
    shop.everyone().burst(50);
    ledger.awaitCaughtUp();
    long now = switchOffFor(days);

    shop.admin.call(new Operation.SeekGroup(Shop.TOPIC, "ledger", now - 60_000), Result.Done.class);

    assertGetsAllThatIsSentFromNowOn(ledger);
  }

  @ParameterizedTest(name = "the cluster was off for {0} days")
  @ValueSource(ints = {24, 26})
  void aNewGroupThatStartsAMinuteAgoGetsAllThatIsSentAfterwards(int days) {
    shop.everyone().burst(50);
    shop.run(1);
    long afterTheBurst = shop.world.now();
    long now = switchOffFor(days);

    Crew ledger = shop.crew("ledger", new GroupSettings(now - 60_000, true));
    ledger.group.owedSince(afterTheBurst);

    assertGetsAllThatIsSentFromNowOn(ledger.hire(2, 20_000));
  }

  /** Returns the time of day afterwards, on which all the nodes agree. */
  private long switchOffFor(int days) {
    long millis = Duration.ofDays(days).toMillis();
    shop.run(1);
    shop.cluster.nodes().forEach(SimNode::stop);
    shop.run(20);
    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(node -> node.machine().skewWallClock(millis));
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();
    shop.run(10);
    return shop.world.wallMillis() + millis;
  }

  private void assertGetsAllThatIsSentFromNowOn(Crew ledger) {
    shop.run(5);
    Traffic traffic = shop.everyone().at(100);
    shop.run(30);
    traffic.stop();
    shop.run(30);

    assertThat(traffic.sends()).allMatch(Sent::isSaved);
    long lag = shop.openLanes().stream().mapToLong(it -> shop.cursorOf(it).lagMessages()).sum();
    assertThat(traffic.sends().stream().filter(sent -> !ledger.hasHandled(sent)).count())
        .as("never delivered, of %d sent afterwards; the reported lag is %d", traffic.count(), lag)
        .isZero();
  }
}
