package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Children wait for their parents, and no longer than they must. */
@Execution(ExecutionMode.CONCURRENT)
class GateTest {
  private static final String HOT = "hot";
  private static final long GATE_NANOS = 10 * MILLISECOND;

  @ParameterizedTest(name = "a backlog of {0}")
  @ValueSource(ints = {100, 5_000})
  void everyChildOfASplitStartsWithin10MillisecondsOfItsParentsEnd(int backlog) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(6, MILLISECOND);
    Traffic before = shop.everyone().burst(backlog);
    shop.run(0.03);
    shop.admin.call(
        new Operation.SplitLane(shop.startingLanes.getFirst().id(), 4), Result.Done.class);
    Traffic after = shop.everyone().burst(100);
    shop.close();

    assertGateWasPrompt(ledger, before, after, 4);
  }

  @Test
  void aMergedLaneStartsWithin10MillisecondsOfItsLastParentsEnd() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(6, MILLISECOND);
    List<LaneInfo> parents = shop.admin.split(shop.startingLanes.getFirst().id(), 3);
    Traffic before = shop.everyone().burst(9_000);
    shop.run(0.03);
    shop.admin.merge(parents);
    Traffic after = shop.everyone().burst(100);
    shop.close();

    assertGateWasPrompt(ledger, before, after, 1);
  }

  @Test
  void emptyGenerationsHoldTheirDescendantsBackAndAddNoDelay() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.ledger(6, MILLISECOND);
    Traffic before = shop.everyone().burst(9_000);
    shop.run(0.03);
    LaneInfo merged = shop.admin.merge(shop.admin.split(shop.startingLanes.getFirst().id(), 3));
    shop.admin.split(merged.id(), 4);
    Traffic after = shop.everyone().burst(100);
    shop.close();

    assertGateWasPrompt(ledger, before, after, 4);
  }

  private static void assertGateWasPrompt(Crew crew, Traffic before, Traffic after, int children) {
    long end = before.sends().stream().mapToLong(crew::handledAt).max().orElseThrow();
    Map<Long, Long> waits =
        after.sends().stream()
            .collect(
                Collectors.toMap(
                    sent -> sent.stored().orElseThrow().lane(),
                    sent -> crew.handledAt(sent) - end,
                    Math::min));
    assertThat(after.lastAnsweredAt()).as("the children had messages waiting").isLessThan(end);
    assertThat(waits).hasSize(children);
    assertThat(waits.values()).allMatch(wait -> wait >= 0 && wait < GATE_NANOS);
  }

  @ParameterizedTest(name = "the workers were there before the seal: {0}")
  @ValueSource(booleans = {false, true})
  void optingOutFreesALaneMateFromAHotBacklog(boolean working) {
    double strict = laneMatesLongestDelay(true, working);
    double relaxed = laneMatesLongestDelay(false, working);

    assertThat(strict).isGreaterThan(2_000);
    assertThat(relaxed).isLessThan(QUIET_MILLIS);
  }

  /** Of the messages sent after the seal, while four workers have 20 s of the hot key's to do. */
  private static double laneMatesLongestDelay(boolean strict, boolean working) {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", new GroupSettings(GroupSettings.BEGINNING, strict));
    ledger.hire(working ? 4 : 0, MILLISECOND);
    Range otherHalf = Range.ALL.part(Range.ALL.part(0, 2).overlaps(Range.ofKey(HOT)) ? 1 : 0, 2);
    Traffic mates = shop.merchants(Shop.keysIn(otherHalf, 20)).at(50);
    Traffic sale = shop.merchant(HOT).at(20_000);
    shop.run(1);
    sale.stop();
    mates.stop();
    shop.admin.split(shop.startingLanes.getFirst().id(), 4);
    ledger.hire(working ? 0 : 4, MILLISECOND);
    long sealedAt = shop.world.now();
    mates.at(50);
    sale.at(100);
    shop.run(6);
    shop.close();
    return mates.deliveriesTo(ledger).since(sealedAt).longest();
  }
}
