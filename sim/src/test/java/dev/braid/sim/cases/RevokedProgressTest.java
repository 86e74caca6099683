package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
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

/**
 * A principal that has lost its right to a group still moves that group's progress, so the group's
 * real workers never get the messages that it passed over.
 *
 * <p>Trigger: it held a slice when its {@code consume} rule was deleted, and it has any other rule
 * left. It sends a status for a topic ID that does not exist, and then its progress.
 *
 * <p>Cause: {@code CheckedPass.judge} allows {@code Progress}, {@code Return} and {@code Failed}
 * once {@code joined} is set, whatever group the grant is in. {@code judgeStatus} sets {@code
 * joined} for an unknown topic with no right at all. {@code Feeds.onProgress} checks only the
 * worker's ID.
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
  @KnownBug("revoked-progress")
  void evenAfterAStatusForNoTopic() {
    assertNothingIsSkipped(true);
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

    List<Reply.Assign> assigned = new ArrayList<>();
    RawClient mallory = new RawClient(shop.cluster, "mallory", leader).greet();
    mallory.onReply =
        reply -> {
          if (reply instanceof Reply.Assign assign) {
            assigned.add(assign);
          }
        };
    mallory.send(new Request.Prove(SECRET));
    for (int stamp = 1; stamp <= 5; stamp++) {
      mallory.send(status(lane.topic(), stamp));
      shop.run(0.2);
    }
    assertThat(assigned).hasSize(1);
    if (disguised) {
      mallory.send(status(NO_SUCH_TOPIC, 6));
      shop.run(0.01);
    }

    RawClient.enforce(shop.cluster, admin, other);
    shop.everyone().burst(MESSAGES);
    shop.run(1);
    long end = 4 + MESSAGES;
    mallory.send(new Request.Progress(assigned.getFirst().grant(), end, end, end));
    shop.run(5);

    assertThat(shop.cursorOf(lane).slices().getFirst().offset())
        .as("the committed progress of ledger, which has had no other worker")
        .isZero();
  }

  private static Request status(int topic, long stamp) {
    long id = Identities.idOf(SECRET);
    return new Request.Status(
        topic, "ledger", id, "w", stamp, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1);
  }
}
