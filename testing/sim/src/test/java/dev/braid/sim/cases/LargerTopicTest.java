package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A topic that fills the disk must be refused before a larger topic that has stopped growing. */
class LargerTopicTest {
  private static final int FREE_BYTES = 10_000_000;
  private static final int MESSAGE_BYTES = 10_000;

  private final SimCluster cluster = SimCluster.start(3);
  private Function<String, SimProducer> producers = cluster::producer;

  /** The control. */
  @Test
  void aLargeTopicIsWritableBesideAQuietOne() {
    createTopics();
    assertThat(write("payments", 600)).allMatch(Sent::isSaved);

    write("clicks", 100);
    assertPaymentsAreSaved();
  }

  @Test
  void aLargeTopicIsWritableBesideOneThatWritesAllItCan() {
    createTopics();
    assertThat(write("payments", 600)).allMatch(Sent::isSaved);

    assertThat(write("clicks", 1_000)).anyMatch(sent -> !sent.isSaved());
    assertPaymentsAreSaved();
  }

  /** Restarts make each log read its state again, and elect other leaders. */
  @Test
  void aNewLeaderGrantsTheTopicThatFillsTheDisksNoMore() {
    createTopics();
    write("payments", 600);
    write("clicks", 1_000);
    long used = cluster.nodes().getFirst().machine().disk().usedBytes();

    for (int round = 0; round < 3; round++) {
      cluster.nodes().forEach(node -> node.machine().kill());
      cluster.nodes().forEach(SimNode::start);
      cluster.awaitWhole();
      assertThat(write("clicks", 100)).noneMatch(Sent::isSaved);
    }
    assertThat(cluster.nodes().getFirst().machine().disk().usedBytes())
        .isLessThan(used + 3 * MESSAGE_BYTES);
    assertPaymentsAreSaved();
  }

  /** Each of its topics would take most of what the last has left. It has no quota. */
  @Test
  void aLargeTopicIsWritableBesideAnOwnerOfSeveral() {
    createTopics();
    write("payments", 600);
    RawClient.enforce(
        cluster,
        "allow team administer clicks*",
        "allow team produce clicks*",
        "allow shop produce payments");
    cluster.admin().machine().certify("team");
    producers = topic -> cluster.producerOf(topic.equals("payments") ? "shop" : "team", topic);
    fillFiveTopics();
    assertPaymentsAreSaved();
  }

  @KnownBug(value = "topics-with-no-owner", failure = "payments saved")
  @Test
  void aLargeTopicIsWritableBesideSeveralWithNoOwner() {
    createTopics();
    write("payments", 600);
    fillFiveTopics();
    assertPaymentsAreSaved();
  }

  private void fillFiveTopics() {
    for (int topic = 0; topic < 5; topic++) {
      cluster.admin().createTopic("clicks" + topic, 1, TopicSettings.DEFAULT.withSplitting(false));
      write("clicks" + topic, 400);
    }
  }

  private void createTopics() {
    cluster.world().runFor(5 * SECOND);
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
    cluster.admin().createTopic("clicks", 1, settings);
    cluster.admin().createTopic("payments", 1, settings);
    long free = Tuning.DEFAULT.diskReserveBytes() + FREE_BYTES;
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(free));
  }

  private List<Sent> write(String topic, int messages) {
    SimProducer producer = producers.apply(topic);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < messages; i++) {
      sends.add(producer.send("merchant", "order" + i, MESSAGE_BYTES));
      cluster.world().runFor(20 * MILLISECOND);
    }
    return sends;
  }

  private void assertPaymentsAreSaved() {
    SimProducer producer = producers.apply("payments");
    List<Sent> sends = IntStream.range(0, 50).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.world().runFor(5 * SECOND);
    assertThat(sends.stream().filter(Sent::isSaved).count()).as("payments saved").isEqualTo(50);
  }
}
