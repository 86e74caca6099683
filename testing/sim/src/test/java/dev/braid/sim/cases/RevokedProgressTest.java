package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A principal that has lost its right to a group cannot move that group's progress, though it held
 * a slice when its {@code consume} rule was deleted, and has other rules left.
 */
class RevokedProgressTest {
  private static final String SECRET = "secret";
  private static final int NO_SUCH_TOPIC = 999;
  private static final int MESSAGES = 50;

  /** The control: its last status is for the group that it has lost. */
  @Test
  void progressAfterARevocationIsRefused() {
    assertNothingIsSkipped(false);
  }

  @Test
  void evenAfterAStatusForNoTopic() {
    assertNothingIsSkipped(true);
  }

  @ParameterizedTest(name = "through a tunnel: {0}")
  @ValueSource(booleans = {false, true})
  void norOnAConnectionThatHasJoinedAnotherGroup(boolean tunnelled) {
    Shop shop = Shop.byHand(3, 1);
    shop.crew("ledger", GroupSettings.DEFAULT);
    LaneInfo lane = shop.startingLanes.getFirst();
    SimNode leader = shop.cluster.leaderOf(lane.log());
    String admin = "allow admin administer *";
    String own = "allow mallory consume orders group own";
    RawClient.enforce(shop.cluster, admin, own, "allow mallory consume orders group ledger");
    RawClient first = new RawClient(shop.cluster, "mallory", leader).greet();
    long grant = takeASlice(shop, first, lane.topic());

    RawClient.enforce(shop.cluster, admin, own);
    shop.everyone().burst(MESSAGES);
    shop.run(0.5);
    SimNode near = tunnelled ? shop.cluster.nodes().get(leader.id() % 3) : leader;
    RawClient second = new RawClient(shop.cluster, "mallory", near).greet();
    second.send(new Request.Prove(SECRET));
    if (tunnelled) {
      second.send(new Request.Tunnel(leader.id()));
    }
    second.send(status(lane.topic(), "own", 6));
    second.send(new Request.Progress(grant, MESSAGES, MESSAGES, MESSAGES));
    shop.run(5);

    assertThat(second.closed).isFalse();
    assertThat(shop.cursorOf(lane).slices().getFirst().offset()).isZero();
  }

  private static void assertNothingIsSkipped(boolean disguised) {
    Shop shop = Shop.byHand(3, 1);
    shop.crew("ledger", GroupSettings.DEFAULT);
    LaneInfo lane = shop.startingLanes.getFirst();
    SimNode leader = shop.cluster.leaderOf(lane.log());
    shop.everyone().burst(4);
    shop.run(1);
    String admin = "allow admin administer *";
    String other = "allow mallory produce clicks";
    RawClient.enforce(shop.cluster, admin, other, "allow mallory consume orders group ledger");

    RawClient mallory = new RawClient(shop.cluster, "mallory", leader).greet();
    long grant = takeASlice(shop, mallory, lane.topic());
    if (disguised) {
      mallory.send(status(NO_SUCH_TOPIC, "ledger", 6));
      shop.run(0.01);
    }

    RawClient.enforce(shop.cluster, admin, other);
    shop.everyone().burst(MESSAGES);
    shop.run(1);
    long end = 4 + MESSAGES;
    mallory.send(new Request.Progress(grant, end, end, end));
    shop.run(5);

    assertThat(shop.cursorOf(lane).slices().getFirst().offset())
        .as("the committed progress of ledger, which has had no other worker")
        .isZero();
  }

  /** Returns its grant. */
  private static long takeASlice(Shop shop, RawClient mallory, int topic) {
    List<Reply.Assign> assigned = new ArrayList<>();
    mallory.onReply =
        reply -> {
          if (reply instanceof Reply.Assign assign) {
            assigned.add(assign);
          }
        };
    mallory.send(new Request.Prove(SECRET));
    for (int stamp = 1; stamp <= 5; stamp++) {
      mallory.send(status(topic, "ledger", stamp));
      shop.run(0.2);
    }
    assertThat(assigned).hasSize(1);
    return assigned.getFirst().grant();
  }

  private static Request status(int topic, String group, long stamp) {
    long id = Identities.idOf(SECRET);
    return new Request.Status(
        topic, group, id, "w", stamp, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1);
  }
}
