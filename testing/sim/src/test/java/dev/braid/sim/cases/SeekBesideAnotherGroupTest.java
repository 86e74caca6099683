package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimGroup;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group that is sought must not wait for the workers of another group, on another topic.
 *
 * <p>Trigger: any worker in the cluster is slow to return a slice that its leader has dropped or
 * rejoined, or never returns it. Then any group is sought, or deleted and created again.
 *
 * <p>Cause: a log has one {@code Recalls} for all its groups, and {@code
 * DeliveryManager.hasRecalledAll} is one flag. {@code Adoptions.endedLeases} ends no departure
 * until every log has raised it, so {@code ClusterMetadata.mayStart} stays false.
 */
class SeekBesideAnotherGroupTest {
  private static final String OTHER = "exports";

  private final Shop shop = Shop.byHand(3, 3);
  private final Crew ledger = shop.ledger(2, MILLISECOND);

  /** An export takes ten minutes. Its group is deleted, and the call runs on. */
  @ParameterizedTest(name = "a call of the other group is under way: {0}")
  @ValueSource(booleans = {false, true})
  void besideALongCall(boolean inCall) {
    shop.admin.createTopic(OTHER, 1, TopicSettings.DEFAULT);
    SimGroup exporter = shop.cluster.group(OTHER, "exporter");
    shop.cluster
        .worker(exporter, new HandlerLimits(1, 1, 3_600 * SECOND, 32 << 20))
        .costing(inCall ? 600 * SECOND : MILLISECOND);
    shop.cluster.producer(OTHER).send("report", "1");
    shop.run(2);
    shop.admin.call(new Operation.DeleteGroup(OTHER, "exporter"), Result.Done.class);
    shop.run(5);

    assertThatTheLedgerGoesOnAfterASeek();
  }

  /** It needs only the right to consume its own topic, and a seal of one of that topic's lanes. */
  @ParameterizedTest(name = "it ignores Revoke: {0}")
  @ValueSource(booleans = {false, true})
  void besideAWorkerThatKeepsAFinishedSlice(boolean deaf) {
    shop.admin.createTopic(OTHER, 1, TopicSettings.DEFAULT.withSplitting(false));
    shop.admin.call(
        new Operation.EnsureGroup(OTHER, "exporter", GroupSettings.DEFAULT), Result.Done.class);
    LaneInfo lane = shop.admin.openLanes(OTHER).getFirst();
    var leader = shop.cluster.leaderOf(lane.log()).machine().address();
    Host host = shop.cluster.client("stranger").boot();
    host.loop()
        .execute(
            () -> {
              Connection connection = host.network().connect(leader, new Stranger(deaf));
              send(connection, new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
              report(host, connection, lane.topic());
            });
    shop.run(2);
    shop.admin.split(lane.id(), 2);
    shop.run(5);

    assertThatTheLedgerGoesOnAfterASeek();
  }

  private void assertThatTheLedgerGoesOnAfterASeek() {
    shop.admin.call(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.END), Result.Done.class);
    Traffic traffic = shop.everyone().burst(100);
    shop.run(300);

    assertThat(traffic.sends().stream().filter(it -> !ledger.hasHandled(it)).count())
        .as("undelivered 300 s after the seek, of 100")
        .isZero();
  }

  private static void report(Host host, Connection connection, int topic) {
    long now = host.loop().nanos();
    send(
        connection,
        new Request.Status(
            topic, "exporter", 7, "", now, true, HandlerHealth.UNKNOWN, 0, 0, 0, 0, 0, 1 << 20));
    host.loop().schedule(SECOND / 2, () -> report(host, connection, topic));
  }

  private static void send(Connection connection, Request request) {
    connection.send(Request.CODEC.encode(request));
  }

  private record Stranger(boolean deaf) implements Connection.Listener {
    @Override
    public void onFrame(Connection connection, byte[] frame) {
      if (!deaf && Reply.CODEC.decode(frame) instanceof Reply.Revoke revoke) {
        send(connection, new Request.Return(revoke.grant(), 0));
      }
    }

    @Override
    public void onClosed(Connection connection) {}
  }
}
