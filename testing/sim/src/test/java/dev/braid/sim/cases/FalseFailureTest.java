package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import org.junit.jupiter.api.Test;

/** A hostile or broken worker reports the failure of a sub-key that is not in its slice. */
class FalseFailureTest {
  @Test
  void nothingIsParkedAndNoNodeStops() {
    Shop shop = Shop.byHand(3, 2);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    shop.everyone().burst(20);
    shop.run(1);
    LaneInfo lane = shop.startingLaneOf("shop");
    LaneInfo other = shop.startingLanes.get(1 - shop.startingLanes.indexOf(lane));
    Liar liar = new Liar(other.id(), new SubKey("shop", "order"));
    Request status =
        new Request.Status(
            lane.topic(), "ledger", 7, "liar", 1, true, HandlerHealth.SUCCEEDING, 0, 0, 0, 0, 0, 1);
    var leader = shop.cluster.leaderOf(other.log()).machine().address();
    Host host = shop.cluster.client("liar").boot();
    host.loop()
        .execute(
            () -> {
              Connection connection = host.network().connect(leader, liar);
              connection.send(
                  Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, "")));
              connection.send(Request.CODEC.encode(status));
            });
    shop.run(5);

    assertThat(liar.lies).isPositive();
    assertThat(shop.cursorOf(other).parked()).isEmpty();
    ledger.hire(1, MILLISECOND);
    shop.close();
  }

  private static final class Liar implements Connection.Listener {
    private final long lane;
    private final SubKey subKey;
    int lies;

    Liar(long lane, SubKey subKey) {
      this.lane = lane;
      this.subKey = subKey;
    }

    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (Reply.CODEC.decode(frame) instanceof Reply.Assign it && it.lane() == lane) {
        var failure = new Failure(it.offset(), new MessageId(1, 1), subKey, 9, 9, "untrue");
        connection.send(Request.CODEC.encode(new Request.Failed(it.grant(), failure)));
        lies++;
      }
    }

    @Override
    public void onClosed(Connection connection) {}
  }
}
