package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marks that seals copy into a log count against its memory, like those that it admits. */
class ImportedMarksTest {
  /** Each log may spend 1 MB of it on deduplication. */
  private static final long NODE_BYTES = 4_500_000;

  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final int VICTIMS_LOG = 1;

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();
  private final Host client = cluster.client("neighbour").boot();
  private final List<LaneInfo> filled = new ArrayList<>();

  ImportedMarksTest() {
    for (SimNode node : cluster.nodes()) {
      node.machine().setMemoryBytes(NODE_BYTES);
      node.machine().kill();
      node.start();
    }
    cluster.awaitWhole();
    createIn(VICTIMS_LOG, "payments");
    IntStream.range(0, 12).forEach(i -> filled.add(fillWithNames(createIn(2 + i % 2, "t" + i))));
  }

  /** One move is the control. */
  @ParameterizedTest(name = "{0} moves")
  @ValueSource(ints = {1, 12})
  void movesLeaveRoomForAnotherTopicsProducers(int moves) {
    for (LaneInfo lane : filled.subList(0, moves)) {
      var unused = admin.call(new Operation.MoveLane(lane.id(), VICTIMS_LOG));
    }

    assertThatANewProducerIsAdmitted();
    assertThat(admin.openLanes("t0").getFirst().log()).isEqualTo(VICTIMS_LOG);
  }

  @Test
  void soDoMovesThatBeginAtOnce() {
    List<Result> results = new ArrayList<>();
    filled.forEach(it -> admin.start(new Operation.MoveLane(it.id(), VICTIMS_LOG), results::add));
    cluster.await("each is answered", () -> results.size() == filled.size());

    assertThatANewProducerIsAdmitted();
  }

  private void assertThatANewProducerIsAdmitted() {
    cluster.world().runFor(2 * SECOND);
    var sent = cluster.producer("payments").send("merchant", "order");
    cluster.world().runFor(5 * SECOND);
    assertThat(sent.isSaved()).as("a new producer's first send is saved").isTrue();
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
  private LaneInfo fillWithNames(LaneInfo lane) {
    Connection connection =
        client.network().connect(cluster.leaderOf(lane.log()).machine().address(), new Deaf());
    connection.send(
        Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, 0, "")));
    for (int name = 1; name <= 1_400; name++) {
      connection.send(Request.CODEC.encode(firstAppendOf(name, lane)));
      cluster.world().runFor(name % 20 == 0 ? 5 * MILLISECOND : 0);
    }
    connection.close();
    return lane;
  }

  private static Request firstAppendOf(long producer, LaneInfo lane) {
    var numbering = new Numbering(0, Numbering.NONE, lane.range(), Numbering.MAX_MEMORY_MILLIS);
    byte[] record = Records.encode(new MessageId(producer, 0), Message.of("k", "s", new byte[0]));
    return new Request.Append(
        lane.topic(), lane.id(), 0, 0, 0, 0, 0, false, 0, 0, Optional.of(numbering), record);
  }

  private static final class Deaf implements Connection.Listener {
    @Override
    public void onFrame(Connection from, byte[] frame) {}

    @Override
    public void onClosed(Connection closed) {}
  }
}
