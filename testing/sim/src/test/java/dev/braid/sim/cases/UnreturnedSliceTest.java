package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import org.junit.jupiter.api.Test;

/**
 * One worker that never returns one slice stops every group in the cluster that is sought, or
 * deleted and created again, in any topic, for as long as it stays connected. It needs only the
 * right to consume its own topic.
 *
 * <p>Trigger: it reports one failure, so that its slice is cut, and then handles the message. The
 * leader rejoins the pieces and revokes them. The worker goes on sending statuses, and ignores
 * those revocations.
 *
 * <p>Cause: {@code Recalls} keeps a rejoined flow until it is vacant, and {@code
 * SliceSender.watchWorker} extends its hold at every status. {@code Recalls.areDone} is one answer
 * for all of a log's groups, and {@code Adoptions.endedLeases} ends no departure until every log
 * has given it. So {@code ClusterMetadata.mayStart} stays false, even for a topic that has no lane
 * in that log.
 */
class UnreturnedSliceTest {
  private static final String SECRET = "secret";

  private final Shop shop = Shop.byHand(3, 1);

  /** The control. */
  @Test
  void aSoughtGroupStartsBesideAWorkerThatReturnsItsSlices() {
    assertASoughtGroupStarts(true);
  }

  @Test
  void aSoughtGroupStartsBesideAWorkerThatDoesNot() {
    assertASoughtGroupStarts(false);
  }

  private void assertASoughtGroupStarts(boolean returns) {
    Crew ledger = shop.ledger(1, MILLISECOND);
    shop.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    shop.cluster.producer("clicks").send("key", "sub-key");
    shop.admin.call(
        new Operation.EnsureGroup("clicks", "g", GroupSettings.DEFAULT), Result.Done.class);
    LaneInfo clicks = shop.admin.openLanes("clicks").getFirst();
    assertThat(clicks.log()).isNotEqualTo(shop.startingLanes.getFirst().log());
    shop.everyone().burst(100);
    shop.run(2);
    RawClient.enforce(
        shop.cluster, "allow admin administer *", "allow mallory consume clicks group g");
    new Mallory(clicks, returns).report(1);
    shop.run(5);
    assertThat(shop.marks("group.rejoined")).isPositive();

    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.END), Result.Done.class);
    Traffic orders = shop.everyone().burst(100);
    shop.run(300);

    assertThat(orders.sends().stream().filter(ledger::hasHandled).count())
        .as("messages that the ledger has handled, five minutes after its seek was answered")
        .isEqualTo(100);
  }

  private final class Mallory {
    private final RawClient client;
    private final int topic;
    private final boolean returns;
    private long firstGrant;

    Mallory(LaneInfo lane, boolean returns) {
      this.topic = lane.topic();
      this.returns = returns;
      client = new RawClient(shop.cluster, "mallory", shop.cluster.leaderOf(lane.log())).greet();
      client.send(new Request.Prove(SECRET));
      client.onReply = this::onReply;
    }

    void report(long stamp) {
      long id = Identities.idOf(SECRET);
      client.send(
          new Request.Status(
              topic, "g", id, "w", stamp, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1 << 20));
      shop.world.after(200 * MILLISECOND, () -> report(stamp + 1));
    }

    private void onReply(Reply reply) {
      if (reply instanceof Reply.Assign assign && firstGrant == 0) {
        firstGrant = assign.grant();
        var failure = new Failure(0, new MessageId(1, 1), new SubKey("key", "sub-key"), 3, 0, "no");
        client.send(new Request.Failed(firstGrant, failure));
      } else if (reply instanceof Reply.Assign assign) {
        client.send(new Request.Progress(assign.grant(), 1, 1, 1));
      } else if (reply instanceof Reply.Revoke(long grant) && (returns || grant == firstGrant)) {
        client.send(new Request.Return(grant, 0));
      }
    }
  }
}
