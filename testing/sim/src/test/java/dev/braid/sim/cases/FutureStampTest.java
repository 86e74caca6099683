package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Request;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One append, from a client that stamps in microseconds where it should in milliseconds. */
class FutureStampTest {
  @ParameterizedTest(name = "its stamp is {0} times the time")
  @ValueSource(longs = {1, 1_000})
  void sealedLanesAreRetired(long factor) {
    Shop shop =
        new Shop(
            3, 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(10)));
    LaneInfo lane = shop.startingLanes.getFirst();
    byte[] record = Records.encode(new MessageId(7, 0), Message.of("k", "o", new byte[1]));
    Request append =
        new Request.Append(
            lane.topic(), lane.id(), 0, 0, 0, factor * shop.world.wallMillis(), 0, false, record);
    var leader = shop.cluster.leaderOf(lane.log()).machine().address();
    Host host = shop.cluster.client("other").boot();
    host.loop()
        .execute(
            () -> {
              Connection connection = host.network().connect(leader, new Deaf());
              connection.send(
                  Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, "")));
              connection.send(Request.CODEC.encode(append));
            });
    shop.run(1);
    for (int sale = 0; sale < 20; sale++) {
      lane = shop.admin.merge(shop.admin.split(lane.id(), 8));
    }
    shop.run(1_800);

    assertThat(shop.admin.view().lanes().size()).as("lanes in the directory").isEqualTo(1);
  }

  private static final class Deaf implements Connection.Listener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {}

    @Override
    public void onClosed(Connection connection) {}
  }
}
