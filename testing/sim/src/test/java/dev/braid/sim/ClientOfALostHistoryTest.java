package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A split is lost with two disks, and clients that knew its children run on. */
class ClientOfALostHistoryTest {
  private final SimCluster cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT);

  @BeforeEach
  void createATopic() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
  }

  @Test
  void aProducerThatRanOnLeavesALaneThatWasLost() {
    Rollback rollback = new Rollback(cluster);
    split(2);
    SimProducer producer = cluster.producer("orders");

    rollback.goBack();
    cluster.awaitWhole();

    cluster.await("it is saved", producer.send("merchant", "order")::isSaved);
  }

  @Test
  void soDoesOneThatStartedAsTheSplitWasAnswered() {
    Rollback rollback = new Rollback(cluster);
    cluster.admin().split(cluster.admin().laneOf("orders", "merchant", "order").id(), 2);
    SimProducer producer = cluster.producer("orders");

    rollback.goBack();
    cluster.awaitWhole();

    cluster.await("it is saved", producer.send("merchant", "order")::isSaved);
  }

  @ParameterizedTest(name = "it is named: {0}; the lost IDs are given again: {1}")
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void everyKeyReachesAWorkerThatRanOn(boolean named, boolean reused) {
    SimGroup group = cluster.group("orders", "ledger");
    cluster.worker(group);
    Rollback rollback = new Rollback(cluster);
    split(2);
    SimProducer producer = cluster.producer("orders");
    SimOutbox outbox = cluster.outbox("orders", "payments");
    outbox.startCopy(ProducerOptions.DEFAULT);
    cluster.world().runFor(SECOND);
    rollback.goBack();
    cluster.awaitWhole();
    if (reused) {
      split(7);
    }

    IntFunction<Sent> send =
        i -> named ? outbox.add("k" + i % 100, "", 16) : producer.send("k" + i % 100, "");
    List<Sent> sends = IntStream.range(0, 300).mapToObj(send).toList();
    cluster.world().runFor(5 * SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(sends);
    cluster.await("all is delivered", group::hasCaughtUp);
  }

  /** Its map then has one ID for a lost lane and for a new one, under two starting lanes. */
  @ParameterizedTest(name = "{0} children were lost, and there are now {1}")
  @CsvSource({"2,7", "7,3", "5,4"})
  void aBusyProducerReachesEveryKeyThoughLostIdsMeanOtherKeys(int lost, int children) {
    SimGroup group = cluster.group("orders", "ledger");
    cluster.worker(group);
    Rollback rollback = new Rollback(cluster);
    splitEach(lost);
    SimProducer producer = cluster.producer("orders");
    rollback.goBack();
    cluster.awaitWhole();
    splitEach(children);

    assertThatEveryKeyIsReached(producer);
    cluster.await("all is delivered", group::hasCaughtUp);
  }

  /** A seal then names a child whose ID is listed for another lane, with a seal of its own. */
  @ParameterizedTest(name = "starting lane {0} is split again")
  @ValueSource(ints = {0, 1, 2})
  void soDoesOneThatWasIdleUntilTheHistoriesHadBeenMerged(int lane) {
    Rollback rollback = new Rollback(cluster);
    List<SimNode> added = Stream.generate(cluster::addNode).limit(3).toList();
    cluster.world().runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    cluster.world().runFor(8 * SECOND);
    SimProducer producer = cluster.producer("orders");
    splitEach(5);
    added.forEach(it -> it.machine().losePower());
    rollback.goBack();
    cluster.world().runFor(8 * SECOND);
    cluster.admin().split(cluster.admin().openLanes("orders").get(lane).id(), 3);
    added.forEach(SimNode::start);
    cluster.world().runFor(20 * SECOND);

    assertThatEveryKeyIsReached(producer);
  }

  /** It sends one row at a time, so no refusal of another can correct its map. */
  @ParameterizedTest(name = "{0} children were lost, and there are now {1}")
  @CsvSource({"2,3", "3,4", "7,3"})
  void soDoesANamedProducer(int lost, int children) {
    Rollback rollback = new Rollback(cluster);
    splitEach(lost);
    SimOutbox outbox = cluster.outbox("orders", "payments");
    outbox.startCopy(ProducerOptions.DEFAULT);
    cluster.world().runFor(SECOND);
    rollback.goBack();
    cluster.awaitWhole();
    splitEach(children);

    List<Sent> rows = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      rows.add(outbox.add("k" + i, "", 16));
      assertThat(cluster.world().runUntil(rows.getLast()::isSaved, 5 * SECOND)).isTrue();
    }
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(rows);
  }

  private void assertThatEveryKeyIsReached(SimProducer producer) {
    for (int i = 0; i < 900; i++) { // Those that are in doubt in a lost lane fail.
      producer.send("k" + i % 300, "");
      cluster.world().runFor(MILLISECOND);
    }
    cluster.world().runFor(5 * SECOND);
    assertThat(producer.pending()).isZero();
    for (int i = 0; i < 300; i++) {
      cluster.await("it is saved", producer.send("k" + i, "")::isSaved);
    }
    assertThat(cluster.readAll()).doesNotHaveDuplicates();
  }

  private void splitEach(int children) {
    cluster.admin().openLanes("orders").forEach(it -> cluster.admin().split(it.id(), children));
    cluster.world().runFor(SECOND);
  }

  private void split(int children) {
    cluster.admin().split(cluster.admin().laneOf("orders", "merchant", "order").id(), children);
    cluster.world().runFor(SECOND); // Every node's map then has the children.
  }
}
