package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After every node has been restored from a backup, a worker that ran on has handled offsets that
 * the lane has yet to use again. Its progress must not count once the lane has grown so far. The
 * simulator's checkers rule out such a restore, so a scripted worker says what that one would.
 */
class RestoredClusterTest {
  private static final long WORKER = 7;
  private static final long HANDLED = 50;

  private final Shop shop = Shop.byHand(3, 1);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private final RawClient stale =
      new RawClient(shop.cluster, "stale", shop.cluster.leaderOf(lane.log())).greet();
  private long grant;
  private boolean taking = true;

  @ParameterizedTest(name = "it then returns the slice: {0}")
  @ValueSource(booleans = {false, true})
  void progressPastTheEndIsNeverBelieved(boolean returns) {
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    stale.onReply = this::onReply;
    report();
    shop.cluster.await("it has a slice", () -> grant != 0);
    shop.run(0.5);

    Traffic traffic = shop.everyone().burst(100);
    shop.run(0.5);
    stale.send(
        returns
            ? new Request.Return(grant, HANDLED)
            : new Request.Progress(grant, HANDLED, HANDLED, HANDLED));
    taking = false;
    ledger.hire(1, 20_000);
    shop.run(10);

    assertThat(traffic.sends()).allMatch(ledger::hasHandled);
  }

  private void onReply(Reply reply) {
    if (reply instanceof Reply.Assign assign && grant == 0) {
      grant = assign.grant();
      stale.send(new Request.Progress(grant, HANDLED, HANDLED, HANDLED));
    }
  }

  private void report() {
    if (taking) {
      long now = shop.world.now();
      stale.send(
          new Request.Status(
              lane.topic(),
              "ledger",
              WORKER,
              "",
              now,
              true,
              HandlerHealth.UNKNOWN,
              0,
              0,
              0,
              0,
              0,
              1 << 20));
      shop.world.after(Clock.SECOND / 4, this::report);
    }
  }
}
