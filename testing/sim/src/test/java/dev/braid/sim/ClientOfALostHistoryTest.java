package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  private void split(int children) {
    cluster.admin().split(cluster.admin().laneOf("orders", "merchant", "order").id(), children);
    cluster.world().runFor(SECOND); // Every node's map then has the children.
  }
}
