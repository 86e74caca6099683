package dev.braid.sim.cases;

import static dev.braid.client.SendException.Outcome.UNKNOWN;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.HeapBudget;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Watermarks count against a log's memory and their principal's limit, also when seals copy them.
 */
class NameQuotaTest {
  /** Each log may spend 1 MB on deduplication, and a principal may have about 900 names there. */
  private static final HeapBudget HEAP = new HeapBudget(9_000_000);

  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final String GREEDY = "greedy";
  private static final int VICTIMS_LOG = 1;
  private static final int NAMES = 1_400;

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();
  private final Host client = cluster.client("neighbour").boot();

  NameQuotaTest() {
    for (SimNode node : cluster.nodes()) {
      node.setHeap(HEAP);
      node.machine().kill();
      node.start();
    }
    cluster.awaitWhole();
    cluster.world().runFor(20 * SECOND); // Until the nodes have their logs back.
  }

  @Test
  void atItsLimitOnlyAPrincipalsOwnNewNamesAreRefused() {
    LaneInfo lane = fillWithNames(createIn(VICTIMS_LOG, "t"), "t");
    assertThat(admin.read(lane.id())).hasSizeBetween(800, 1_000);

    NamedCopy oneMore = copy(GREEDY, "t", "new");
    assertThat(oneMore.sendRows(0, 1)).containsExactly(UNKNOWN);
    assertThat(oneMore.complaint).contains("too many named producers");
    assertThat(copy(GREEDY, "t", "1").sendRows(1, 50)).containsOnly(STORED);
    assertThatOthersAreAdmittedTo("t");

    admin.call(new Operation.DeleteTopic("t"));
    createIn(VICTIMS_LOG, "t");
    assertThat(copy(GREEDY, "t", "new").sendRows(0, 1)).containsExactly(STORED);
  }

  @Test
  void aMoveCarriesEveryPage() {
    LaneInfo lane = fillWithNames(createIn(2, "t"), "t");
    int names = admin.read(lane.id()).size();
    LaneInfo moved = admin.move(lane.id(), VICTIMS_LOG);
    cluster.world().runFor(SECOND);

    assertThat(admin.read(fillWithNames(moved, "t").id())).isEmpty();
    assertThat(cluster.marks()).containsEntry("named.duplicate", (long) names);
    assertThat(cluster.marks().get("named.page_exported")).isGreaterThan(1);
  }

  @Test
  void movesOfTooManyNamesStopOnlyTheirPrincipalAndOnlyUntilThereIsRoom() {
    List<LaneInfo> filled = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      LaneInfo lane = createIn(2 + i % 2, "t" + i);
      copy("modest", "t" + i, "outbox").sendRows(0, 10);
      filled.add(lane);
    }
    fillWithNames(createIn(VICTIMS_LOG, "here"), "here");
    for (int i = 0; i < 2; i++) {
      admin.move(fillWithNames(filled.get(i), "t" + i).id(), VICTIMS_LOG);
      cluster.world().runFor(2 * SECOND);
    }

    assertThat(copy(GREEDY, "t1", "1").sendRows(0, 2)).containsOnly(UNKNOWN);
    assertThat(copy("modest", "t1", "outbox").sendRows(9, 11)).containsExactly(DUPLICATE, STORED);
    assertThatOthersAreAdmittedTo("t1");
    admin.move(admin.openLanes("t1").getFirst().id(), 2);
    cluster.world().runFor(2 * SECOND);
    assertThat(copy(GREEDY, "t1", "1").sendRows(0, 2)).as("a child of it").containsOnly(UNKNOWN);

    admin.call(new Operation.DeleteTopic("here"));
    admin.call(new Operation.DeleteTopic("t0"));
    cluster.world().runFor(30 * SECOND);
    assertThat(copy(GREEDY, "t1", "1").sendRows(0, 2)).containsExactly(DUPLICATE, STORED);
  }

  private void assertThatOthersAreAdmittedTo(String topic) {
    assertThat(copy("another", topic, "new").sendRows(0, 1)).containsExactly(STORED);
    cluster.await("an unnamed send", cluster.producer(topic).send("merchant", "order")::isSaved);
  }

  private NamedCopy copy(String principal, String topic, String name) {
    return new NamedCopy(cluster, principal, topic, name);
  }

  private LaneInfo createIn(int log, String topic) {
    admin.createTopic(topic, 1, BY_HAND);
    cluster.world().runFor(2 * SECOND);
    LaneInfo lane = admin.openLanes(topic).getFirst();
    LaneInfo placed = lane.log() == log ? lane : admin.move(lane.id(), log);
    cluster.world().runFor(2 * SECOND);
    return placed;
  }

  /** Offers more names than the log admits, and ignores the answers. */
  private LaneInfo fillWithNames(LaneInfo lane, String topic) {
    Connection connection =
        client.network().connect(cluster.leaderOf(lane.log()).machine().address(), new Deaf());
    connection.send(
        Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, 0, "")));
    for (int name = 1; name <= NAMES; name++) {
      connection.send(
          Request.CODEC.encode(
              firstAppendOf(Identities.ofNamedProducer(GREEDY, topic, "" + name), lane)));
      cluster.world().runFor(name % 20 == 0 ? 5 * MILLISECOND : 0);
    }
    connection.close();
    return lane;
  }

  private static Request firstAppendOf(long producer, LaneInfo lane) {
    var numbering =
        new Numbering(
            Identities.ownerOf(GREEDY),
            0,
            Numbering.NONE,
            lane.range(),
            Numbering.MAX_MEMORY_MILLIS);
    byte[] record = Records.encodeNumbered(producer, 0, NamedCopy.message("o0", "0"));
    return new AppendsWriter(lane.topic())
        .add(lane.id(), 0, 0, 0, 0, 0, false, 0, numbering, record, 0, record.length)
        .finishRequest();
  }

  private static final class Deaf implements Connection.Listener {
    @Override
    public void onFrame(Connection from, byte[] frame) {}

    @Override
    public void onClosed(Connection closed) {}
  }
}
