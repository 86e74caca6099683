package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.node.Broker;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Sends of a split key to its sealed lane are refused later, a few at a time. A refusal is dear, so
 * it must be made in its principal's turn, where it is charged.
 */
class PacedRefusalsTest {
  private static final int SENDS = 5_000;
  private static final String KEY = "merchant";

  @Test
  void everyRefusalIsMadeInItsSendersTurn() {
    Shop shop = Shop.byHand(1, 1);
    LaneInfo sealed;
    do {
      sealed = shop.admin.laneOf(Shop.TOPIC, KEY, "order");
      shop.admin.split(sealed.id(), 32);
    } while (!shop.admin.laneOf(Shop.TOPIC, KEY, "order").range().isWithinOneKey());
    SimNode node = shop.cluster.nodes().getFirst();
    Charged charged = new Charged(node.broker());
    node.machine().listen(charged);

    RawClient mallory = new RawClient(shop.cluster, "mallory", node).greet();
    List<Reply> replies = new ArrayList<>();
    mallory.onReply = replies::add;
    byte[] record = Records.encode(new MessageId(7, 0), Message.of(KEY, "order", new byte[0]));
    for (int round = 0; round < SENDS; round++) {
      mallory.send(
          Request.Appends.of(sealed.topic(), sealed.id(), 0, 0, 0, 0, round, false, record));
    }
    shop.run(3);

    assertThat(replies).filteredOn(Reply.Refused.class::isInstance).hasSize(SENDS);
    assertThat(charged.unchargedReplies).isZero();
  }

  /** Stands between the broker and one connection. */
  private static final class Charged implements Connection.Listener, Connection {
    private final Broker broker;
    private Connection real;
    private boolean inTurn;
    int unchargedReplies;

    Charged(Broker broker) {
      this.broker = broker;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      real = connection;
      runInTurn(() -> broker.onFrame(this, frame));
    }

    @Override
    public void runInTurn(Runnable work) {
      boolean was = inTurn;
      inTurn = true;
      work.run();
      inTurn = was;
    }

    @Override
    public void send(byte[] frame) {
      unchargedReplies += inTurn ? 0 : 1;
      real.send(frame);
    }

    @Override
    public boolean isWritable() {
      return real.isWritable();
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {
      real.close();
    }

    @Override
    public void onClosed(Connection connection) {
      broker.onClosed(this);
    }
  }
}
