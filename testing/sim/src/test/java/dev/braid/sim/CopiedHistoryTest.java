package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log's other history is copied in, and producers send some of its messages again. */
class CopiedHistoryTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);
  private final World world = cluster.world();
  private Rollback rollback;
  private List<SimNode> added;

  @BeforeEach
  void replaceNode3() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
    rollback = new Rollback(cluster);
    added = Stream.generate(cluster::addNode).limit(3).toList();
    world.runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    world.runFor(8 * SECOND);
    rollback.send("orders", rollback.ledLogs());
  }

  @Test
  void aSendThatWasInDoubtIsStoredOnce() {
    Sent sent = goBackInDoubt(cluster.producer("orders"));
    cluster.await("it is saved", sent::isSaved);
    world.runFor(8 * SECOND);
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soIsOneWhoseRetryWentToAChild() {
    SimProducer producer = cluster.producer("orders");
    Sent sent = goBackInDoubt(producer);
    world.network().isolate(producer.machine());
    world.runFor(8 * SECOND);
    cluster.admin().split(cluster.admin().laneOf("orders", "merchant", "order").id(), 3);
    world.network().heal();
    cluster.await("it is saved", sent::isSaved);
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soIsOneThatIsRetriedAfterTheCopy() {
    SimProducer producer = cluster.producer("orders");
    producer.resendFor(100 * SECOND);
    Sent sent = goBackInDoubt(producer);
    world.network().isolate(producer.machine());
    copyTheOtherHistory();
    world.network().heal();
    cluster.await("it is answered", () -> producer.pending() == 0);

    assertThat(cluster.readAll()).containsOnlyOnce(sent);
    cluster.await("the next is saved", producer.send("merchant", "next")::isSaved);
  }

  @ParameterizedTest(name = "after the copy: {0}")
  @ValueSource(booleans = {false, true})
  void soIsANamedProducersReplay(boolean afterTheCopy) {
    SimOutbox outbox = cluster.outbox("orders", "payments");
    SimOutbox.Copy first = outbox.startCopy(ProducerOptions.DEFAULT);
    List<Sent> rows =
        IntStream.range(0, 60).mapToObj(i -> outbox.add("k" + i, "", 20_000)).toList();
    cluster.await("all is saved", () -> rows.stream().allMatch(Sent::isSaved));
    world.runFor(SECOND);
    first.machine().losePower();
    goBack();
    if (afterTheCopy) {
      copyTheOtherHistory();
    }
    outbox.startCopy(ProducerOptions.DEFAULT);
    cluster.await("it has replayed", outbox.add("last", "", 32)::isSaved);
    if (!afterTheCopy) {
      copyTheOtherHistory();
    }
    world.runFor(SECOND);

    assertThat(cluster.readAll()).containsOnlyOnceElementsOf(rows);
  }

  private Sent goBackInDoubt(SimProducer producer) {
    Trap answers = cluster.aim().atReply(Reply.Acks.class, _ -> true).always().drop();
    Sent sent = producer.send("merchant", "order");
    world.runFor(SECOND / 2);
    goBack();
    answers.disarm();
    return sent;
  }

  private void goBack() {
    added.forEach(it -> it.machine().losePower());
    rollback.goBack();
  }

  /** Logs that have saved nothing would give way instead. */
  private void copyTheOtherHistory() {
    world.runFor(8 * SECOND);
    rollback.send("orders", rollback.ledLogs());
    added.forEach(SimNode::start);
    world.runFor(15 * SECOND);
    assertThat(cluster.marks()).containsKey("node.history_copied");
  }
}
