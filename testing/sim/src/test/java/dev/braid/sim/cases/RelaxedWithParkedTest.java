package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a group that is not strict, a child waits only for its own range of each parent.
 *
 * <p>Trigger: any sub-key is parked in the parent, and another range of it is stuck or behind.
 *
 * <p>Cause: {@code Cursor.hasReached} widens the range to the whole lane while anything is parked.
 * The guarantees do not say so.
 */
class RelaxedWithParkedTest {
  @ParameterizedTest(name = "a sub-key is parked: {0}")
  @ValueSource(booleans = {false, true})
  void aChildDoesNotWaitForAMessageThatIsStuckInItsSiblingsRange(boolean parked) {
    Shop shop = Shop.byHand(3, 1);
    LaneInfo parent = shop.startingLanes.getFirst();
    Crew ledger =
        shop.crew("ledger", new GroupSettings(GroupSettings.BEGINNING, false)).hire(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", DeadLetterPolicy.MANUAL),
        Result.Done.class);
    ledger.throwOn(delivery -> delivery.message().subKey().startsWith("bad"));
    shop.everyone().burst(400);
    String lowKey = Shop.keysIn(Range.ALL.part(0, 16), 1).getFirst();
    if (parked) {
      Sent first = shop.producers.getFirst().send(lowKey, "bad1");
      shop.run(3);
      int group = shop.cursorOf(parent).group();
      shop.admin.call(
          new Operation.DeadLetterMessage(parent.id(), group, first.id()), Result.Done.class);
    }
    shop.producers.getFirst().send(lowKey, "bad2");
    shop.run(3);

    List<LaneInfo> children = shop.admin.split(parent.id(), 2);
    assertThat(children.getLast().range().overlaps(Range.ofKey(lowKey))).isFalse();
    Traffic high = shop.merchants(Shop.keysIn(children.getLast().range(), 20)).burst(100);
    shop.run(120);

    assertThat(high.sends().stream().filter(it -> !ledger.hasHandled(it)).count())
        .as("undelivered in the other child, of 100")
        .isZero();
  }

  @Test
  void aSubKeyThatAChildHasInheritedIsReleasedThereAlone() {
    Shop shop = Shop.byHand(3, 1);
    LaneInfo parent = shop.startingLanes.getFirst();
    Crew ledger =
        shop.crew("ledger", new GroupSettings(GroupSettings.BEGINNING, false)).hire(2, MILLISECOND);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", DeadLetterPolicy.MANUAL),
        Result.Done.class);
    ledger.throwOn(delivery -> delivery.message().subKey().startsWith("bad"));
    shop.everyone().burst(400);
    String highKey = Shop.keysIn(Range.ALL.part(15, 16), 1).getFirst();
    Sent first = shop.producers.getFirst().send(highKey, "bad order");
    shop.run(3);
    int group = shop.cursorOf(parent).group();
    shop.admin.call(
        new Operation.DeadLetterMessage(parent.id(), group, first.id()), Result.Done.class);
    long parked = shop.cursorOf(parent).parked().getFirst().id();
    shop.producers.getFirst().send(Shop.keysIn(Range.ALL.part(0, 16), 1).getFirst(), "bad");
    shop.run(3);
    LaneInfo child = shop.admin.split(parent.id(), 2).getLast();
    Sent second = shop.producers.getFirst().send(highKey, "bad order");
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
    shop.run(5);

    assertThat(ledger.hasHandled(second)).isFalse();
    assertThat(shop.cursorOf(parent).parked()).isEmpty();
    shop.admin.call(
        new Operation.ReleaseSubKey(parent.id(), group, parked, 0), Result.Failed.class);
    shop.admin.call(new Operation.ReleaseSubKey(child.id(), group, parked, 0), Result.Done.class);
    shop.run(5);
    assertThat(ledger.group.handled()).endsWith(first, second);

    ledger.throwOn(_ -> false);
    shop.close();
    assertThat(ledger.group.redeliveries()).isZero();
  }
}
