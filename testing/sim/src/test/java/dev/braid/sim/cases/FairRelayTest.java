package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One principal's flood through a relay fills no queue that another's sends need. */
class FairRelayTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final LaneInfo lane = shop.startingLanes.getFirst();
  private final SimNode leader = shop.cluster.leaderOf(lane.log());
  private final SimNode relay = shop.cluster.nodes().get(leader.id() % 3);

  @ParameterizedTest(name = "behind {0} appends of another principal")
  @ValueSource(ints = {0, 2_000})
  void aRelayedSendIsSavedAtOnce(int flood) {
    shop.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    TopicInfo clicks = shop.admin.view().topic("clicks").orElseThrow();
    RawClient.enforce(
        shop.cluster,
        "allow admin administer *",
        "allow mallory produce clicks",
        "allow checkout produce orders");
    RawClient mallory = connect("mallory");
    RawClient checkout = connect("checkout");
    shop.world.network().impair(relay.machine(), 10 * MILLISECOND, 0);
    shop.run(0.2);
    List<Reply> replies = new ArrayList<>();
    checkout.onReply = replies::add;

    for (int i = 0; i < flood; i++) {
      mallory.send(relayed("mallory", clicks.id(), 9_999, clicks.createdMillis()));
    }
    shop.run(0.01);
    checkout.send(relayed("checkout", lane.topic(), lane.id(), clicks.createdMillis()));
    shop.run(0.2);

    assertThat(replies).hasAtLeastOneElementOfType(Reply.Acks.class);
  }

  /** Its name is its secret too. */
  private RawClient connect(String principal) {
    return new RawClient(shop.cluster, principal, relay).greet().send(new Request.Prove(principal));
  }

  private Request relayed(String principal, int topic, long to, long stampMillis) {
    MessageId id = new MessageId(Identities.idOf(principal), 0);
    byte[] record = Records.encode(id, Message.of("m", "o", new byte[2_000]));
    int digest = Records.digest(0, record, 0, record.length);
    Request append = Request.Appends.of(topic, to, 0, 0, digest, stampMillis, 0, false, record);
    return new Request.Relay(leader.id(), Request.CODEC.encode(append));
  }
}
