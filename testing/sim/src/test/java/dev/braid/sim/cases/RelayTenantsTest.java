package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.broker.access.Rules;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two principals share one relay on the way to one leader. */
class RelayTenantsTest {
  private static final String ALICE_MAY = "allow alice produce payments";
  private static final String MALLORY_MAY = "allow mallory produce clicks";

  private final SimCluster cluster = SimCluster.start(3);
  private final LaneInfo payments = createTopic("payments");
  private final LaneInfo clicks = createTopic("clicks");
  private final SimNode leader = cluster.leaderOf(payments.log());
  private final SimNode relay =
      cluster.nodes().stream().filter(node -> node != leader).findFirst().orElseThrow();
  private Tenant alice;
  private Tenant mallory;

  @BeforeEach
  void connect() {
    cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    enforce(ALICE_MAY, MALLORY_MAY);
    cluster.world().runFor(5 * SECOND);
    alice = new Tenant("alice");
    mallory = new Tenant("mallory");
    // The loop authorizes each one's first append. After that, the relay has a permit.
    assertThat(isDenied(alice.ask(payments, alice.id))).isFalse();
    assertThat(isDenied(mallory.ask(clicks, mallory.id))).isFalse();
  }

  @Test
  void aPermitCoversNoOtherTopic() {
    assertThat(isDenied(mallory.ask(payments, mallory.id))).isTrue();
  }

  @Test
  void aPermitCoversNoOtherProducer() {
    assertThat(isDenied(mallory.ask(clicks, alice.id))).isTrue();
  }

  @Test
  void aPermitEndsWhenTheRulesChange() {
    enforce(ALICE_MAY, "allow mallory produce other");
    cluster.world().runFor(MILLISECOND);

    assertThat(isDenied(mallory.ask(clicks, mallory.id))).isTrue();
    assertThat(isDenied(alice.ask(payments, alice.id))).isFalse();
  }

  @Test
  void aFloodThatTheLeaderCannotReadQueuesOnlyForItsOwnPrincipal() {
    leader.machine().narrow(100_000, 8 << 20);
    List<Long> waits = new ArrayList<>();
    for (int step = 0; step < 3_000; step++) { // 16 MB a second.
      cluster.world().after(step * MILLISECOND, () -> mallory.sendJunk(16));
    }
    for (long end = cluster.world().now() + 3 * SECOND; cluster.world().now() < end; ) {
      long sentAt = cluster.world().now();
      assertThat(alice.ask(payments, alice.id)).isInstanceOf(Reply.Saved.class);
      waits.add((cluster.world().now() - sentAt) / MILLISECOND);
    }

    assertThat(cluster.marks().get("relay.pushed_back")).isPositive();
    assertThat(waits).allMatch(millis -> millis < 50);
  }

  private LaneInfo createTopic(String name) {
    cluster.admin().createTopic(name, 1, TopicSettings.DEFAULT);
    return cluster.admin().openLanes(name).getFirst();
  }

  private void enforce(String... lines) {
    cluster.nodes().forEach(node -> node.broker().enforce(Rules.parse(List.of(lines)), 100));
  }

  private static boolean isDenied(Reply reply) {
    return reply instanceof Reply.Refused refused && refused.refusal() instanceof Refusal.Rejected;
  }

  private final class Tenant implements Connection.Listener {
    final long id;
    private final Connection connection;
    private Reply latest;
    private long sequence;

    Tenant(String name) {
      Machine machine = cluster.client(name);
      Host host = machine.boot();
      machine.certify(name);
      id = Identities.idOf(name);
      connection = host.network().connect(relay.machine().address(), this);
      send(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, 0, ""));
      send(new Request.Prove(name));
      cluster.await("a welcome", () -> latest != null);
    }

    Reply ask(LaneInfo lane, long producer) {
      latest = null;
      relay(lane.topic(), lane.id(), producer, 8);
      cluster.await("a reply", () -> latest != null);
      return latest;
    }

    /** Appends of 1 KB to a lane that does not exist. */
    void sendJunk(int count) {
      for (int i = 0; i < count; i++) {
        relay(clicks.topic(), 9_999, id, 1_000);
      }
    }

    private void relay(int topic, long lane, long producer, int bytes) {
      long number = sequence++;
      Message message = Message.of("key", "order", new byte[bytes]);
      byte[] record = Records.encode(new MessageId(producer, number), message);
      long stamp = cluster.world().wallMillis();
      var append = new Request.Append(topic, lane, number, number, 0, stamp, 0, false, record);
      send(new Request.Relay(leader.id(), Request.CODEC.encode(append)));
    }

    private void send(Request request) {
      connection.send(Request.CODEC.encode(request));
    }

    @Override
    public void onFrame(Connection from, byte[] frame) {
      Reply reply = Reply.CODEC.decode(frame);
      latest = reply instanceof Reply.Took ? latest : reply;
    }

    @Override
    public void onClosed(Connection closed) {}
  }
}
