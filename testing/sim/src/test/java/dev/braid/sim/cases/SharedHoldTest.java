package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One topic's appends to lanes that do not exist leave room for those that wait for a seal. */
class SharedHoldTest {
  @ParameterizedTest(name = "beside {0} MB for lanes that never open")
  @ValueSource(ints = {0, 40})
  void anAppendThatArrivesJustBeforeItsLaneIsSaved(int megabytes) {
    Shop shop = Shop.byHand(1, 1);
    shop.admin.createTopic("clicks", 1, TopicSettings.DEFAULT);
    int clicks = shop.admin.view().topic("clicks").orElseThrow().id();
    long now = shop.admin.view().topics().getFirst().createdMillis();
    LaneInfo parent = shop.startingLanes.getFirst();
    SimNode leader = shop.cluster.leaderOf(parent.log());
    RawClient mallory = new RawClient(shop.cluster, "mallory", leader).greet();
    RawClient checkout = new RawClient(shop.cluster, "checkout", leader).greet();
    shop.run(0.1);
    List<Reply> replies = new ArrayList<>();
    checkout.onReply = replies::add;

    for (int i = 0; i < megabytes; i++) {
      mallory.send(append(now, clicks, Ids.of(1_000 + i, parent.log()), 1_000_000));
    }
    shop.run(0.02);
    // A log numbers its children 2, 4 and so on. One of these two is the message's.
    checkout.send(append(now, parent.topic(), Ids.of(2, parent.log()), 8));
    checkout.send(append(now, parent.topic(), Ids.of(4, parent.log()), 8));
    shop.run(0.02);
    shop.admin.split(parent.id(), 2);
    shop.run(0.1);

    assertThat(replies).hasAtLeastOneElementOfType(Reply.Acks.class);
  }

  private static Request append(long now, int topic, long lane, int bytes) {
    byte[] record = Records.encode(new MessageId(7, 0), Message.of("m", "o", new byte[bytes]));
    int digest = Records.digest(0, record, 0, record.length);
    return Request.Appends.of(topic, lane, 0, 0, digest, now, 0, false, record);
  }
}
