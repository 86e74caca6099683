package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A start may land early, and never late, whichever clocks are wrong. Each case says how early. */
class StartByAgeTest {
  private final Shop shop = Shop.byHand(3, 6);
  private final Traffic traffic = shop.everyone().at(50);
  private long startNanos;
  private long startMillis;

  @ParameterizedTest(name = "the nodes are off by {0}, {1} and {2} s, and the caller by {3}")
  @CsvSource({
    "0,0,0,0,2100",
    "0,0,0,600,2100",
    "0,0,0,-600,2100",
    "600,0,0,0,2100",
    "-600,-600,-600,-600,2100",
    "600,600,600,0,2100"
  })
  void anAgeNeedsNoClock(int first, int second, int third, int caller, long millis) {
    sendWithClocksOffBy(first, second, third);
    Duration age = Duration.ofNanos(shop.world.now() - startNanos);

    assertLandsEarlyByAtMost(GroupSettings.DEFAULT.withAge(age), caller, millis);
  }

  @ParameterizedTest(name = "the nodes are off by {0}, {1} and {2} s, and the caller by {3}")
  @CsvSource({
    "0,0,0,0,20",
    "-600,0,0,-600,20",
    "-600,-600,0,-600,2200",
    "-600,-600,-600,0,2200",
    "-1,-1,-1,0,1100"
  })
  void aTimeOfDayNeedsOneRightClock(int first, int second, int third, int caller, long millis) {
    sendWithClocksOffBy(first, second, third);

    assertLandsEarlyByAtMost(new GroupSettings(startMillis, true), caller, millis);
  }

  @Test
  void aCallerMayCountBackFromItsOwnFastClock() {
    sendWithClocksOffBy(0, 0, 0);

    assertLandsEarlyByAtMost(new GroupSettings(startMillis + 600_000, true), 600, 2_200);
  }

  @Test
  void aMessagesOwnTimeFindsItThoughTheClocksWereFast() {
    sendWithClocksOffBy(600, 600, 600);
    setClocks(0, 0, 0);

    assertLandsEarlyByAtMost(new GroupSettings(startMillis + 600_000, true), 0, 20);
  }

  @Test
  void aRestartForgetsNoSpellOfSlowClocks() {
    sendWithClocksOffBy(-600, -600, -600);
    setClocks(0, 0, 0);
    shop.run(4_000); // Its segments close, so the spell is in their checkpoints.
    shop.cluster.nodes().forEach(node -> node.machine().kill());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();

    assertLandsEarlyByAtMost(new GroupSettings(startMillis, true), 0, 60_000);
  }

  private void sendWithClocksOffBy(int... seconds) {
    setClocks(seconds);
    shop.run(30);
    startNanos = shop.world.now();
    startMillis = shop.world.wallMillis();
    shop.run(10);
    shop.admin.split(shop.openLanes().getFirst().id(), 3);
    shop.run(9);
    traffic.stop();
    shop.run(1);
  }

  private void setClocks(int... seconds) {
    for (int i = 0; i < seconds.length; i++) {
      shop.cluster.nodes().get(i).machine().skewWallClock(1_000L * seconds[i]);
    }
    shop.run(3);
  }

  private void assertLandsEarlyByAtMost(GroupSettings settings, int callerSeconds, long millis) {
    Machine caller = shop.cluster.client("caller");
    caller.skewWallClock(1_000L * callerSeconds);
    var contact = new Contact(List.of(shop.cluster.nodes().getFirst().machine().address()), "");
    List<Result> results = new ArrayList<>();
    Call.start(
        caller.boot(),
        contact,
        new Operation.EnsureGroup(Shop.TOPIC, "ledger", settings),
        5 * Clock.SECOND,
        results::add);
    shop.cluster.await("it is answered", () -> !results.isEmpty());
    assertThat(results).containsExactly(new Result.Done());
    Crew ledger = shop.crew("ledger", settings);
    ledger.group.owedSince(startNanos);
    ledger.hire(2, 20_000).awaitCaughtUp();

    assertThat(traffic.sends())
        .filteredOn(it -> it.sentAt() >= startNanos)
        .isNotEmpty()
        .allMatch(ledger::hasHandled);
    assertThat(ledger.group.handled())
        .allMatch(it -> it.sentAt() >= startNanos - millis * Clock.MILLISECOND);
  }
}
