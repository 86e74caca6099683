package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that seeks to a time skips nothing that is sent afterwards, though clocks are slow. */
class SlowClockSeekTest {
  private final Shop shop = Shop.byHand(3, 6);

  @ParameterizedTest(name = "{0} clocks of three are ten minutes slow")
  @ValueSource(ints = {0, 1, 3})
  void aGroupThatIsRewoundGetsAllThatIsSentAfterwards(int slow) {
    Crew ledger = shop.ledger(2, 20_000);
    for (SimNode node : shop.cluster.nodes().reversed().subList(0, slow)) {
      node.machine().kill();
      node.machine().skewWallClock(-600_000);
      shop.run(2);
      node.start();
    }
    shop.run(300);

    long aMinuteAgo = shop.world.wallMillis() - 60_000;
    shop.admin.call(new Operation.SeekGroup(Shop.TOPIC, "ledger", aMinuteAgo), Result.Done.class);
    Traffic traffic = shop.everyone().at(100);
    shop.run(60);
    traffic.stop();
    shop.run(10);

    assertThat(traffic.sends()).allMatch(Sent::isSaved);
    long lag = shop.openLanes().stream().mapToLong(it -> shop.cursorOf(it).lagMessages()).sum();
    assertThat(traffic.sends().stream().filter(sent -> !ledger.hasHandled(sent)).count())
        .as("skipped, of %d sent after the seek; the reported lag is %d", traffic.count(), lag)
        .isZero();
  }
}
