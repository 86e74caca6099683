package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A sub-key is delivered in order, and in one call at a time, whatever its bytes are.
 *
 * <p>Trigger: a producer that speaks the wire protocol sends a key or sub-key that is not valid
 * UTF-8, such as a binary order ID. Nodes accept it. Then one call fails, or calls are concurrent.
 *
 * <p>Cause: {@code Unfinished.add} indexes a lone message by {@code Position.of} its decoded
 * strings, and the next by the position of its raw bytes. They differ, so the next does not wait.
 */
class BinarySubKeyTest implements Connection.Listener {
  private static final long PRODUCER = 77;

  private final Shop shop = Shop.byHand(3, 1);
  private final List<Reply> replies = new ArrayList<>();

  /** A worker with the default options, whose handler fails once. */
  @ParameterizedTest(name = "sub-key {0}")
  @ValueSource(strings = {"6f3741", "6f37ff"})
  void aMessageThatFailsOnceIsNotOvertaken(String hex) {
    Crew ledger = shop.ledger(1, MILLISECOND);
    ledger.throwOn(delivery -> delivery.id().counter() == 0 && delivery.attempt() == 1);

    List<Sent> order = send(HexFormat.of().parseHex(hex), 3);
    shop.run(5);

    assertThat(ledger.group.handled()).isEqualTo(order);
  }

  /** The simulator's checker fails the run if two calls share a sub-key. */
  @ParameterizedTest(name = "sub-key {0}")
  @ValueSource(strings = {"6f3741", "6f37ff"})
  void concurrentCallsDoNotShareIt(String hex) {
    Crew ledger =
        shop.crew("ledger", GroupSettings.DEFAULT)
            .hire(1, SimWorker.limits(1, 4), 0, 50 * MILLISECOND);

    List<Sent> order = send(HexFormat.of().parseHex(hex), 3);
    shop.run(5);

    assertThat(ledger.group.handled()).isEqualTo(order);
  }

  private List<Sent> send(byte[] subKey, int count) {
    LaneInfo lane = shop.startingLanes.getFirst();
    List<Sent> sends = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    requests.add(new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
    int digest = 0;
    for (int i = 0; i < count; i++) {
      var id = new MessageId(PRODUCER, i);
      var message = shop.cluster.history().nextMessage("shop", new String(subKey, UTF_8), 16);
      sends.add(shop.cluster.history().send(Shop.TOPIC, id, message));
      ByteWriter out = new ByteWriter().int32(0).int64(PRODUCER).varint(i).string("shop");
      out.bytes(subKey).varint(0).bytes(sends.getLast().message().value());
      byte[] record = Checksum.stamp(out.finish());
      digest = Records.digest(digest, record, 0, record.length);
      long stamp = shop.world.wallMillis();
      requests.add(
          Request.Appends.of(lane.topic(), lane.id(), i, 0, digest, stamp, 0, false, record));
    }
    var leader = shop.cluster.leaderOf(lane.log()).machine().address();
    Host host = shop.cluster.client("foreign").boot();
    host.loop()
        .execute(
            () -> {
              Connection connection = host.network().connect(leader, this);
              requests.forEach(request -> connection.send(Request.CODEC.encode(request)));
            });
    shop.cluster.await(
        "all are saved",
        () -> replies.stream().anyMatch(it -> it instanceof Reply.Acks s && s.reaches(count - 1)));
    return sends;
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    replies.add(Reply.CODEC.decode(frame));
  }

  @Override
  public void onClosed(Connection closed) {}
}
