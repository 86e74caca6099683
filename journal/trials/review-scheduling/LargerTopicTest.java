package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.access.Rules;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A topic that fills the disk must be refused before a larger topic that has stopped growing. */
class LargerTopicTest {
  private static final int FREE_BYTES = 10_000_000;
  private static final int MESSAGE_BYTES = 10_000;

  private final SimCluster cluster = SimCluster.start(3);

  /** The control. */
  @Test
  void aLargeTopicIsWritableBesideAQuietOne() {
    createTopics(1);
    assertThat(write("payments", 600)).allMatch(Sent::isSaved);

    write("clicks", 100);
    assertPaymentsAreSaved();
  }

  @Test
  void aLargeTopicIsWritableBesideOneThatWritesAllItCan() {
    createTopics(1);
    assertThat(write("payments", 600)).allMatch(Sent::isSaved);

    assertThat(write("clicks", 1_000)).anyMatch(sent -> !sent.isSaved());
    assertPaymentsAreSaved();
  }

  /** Only a topic with an owner has a share of the disk, so they are created under access rules. */
  private void createTopics(int paymentLanes) {
    cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    cluster.admin().machine().certify("owner");
    Rules rules = Rules.parse(List.of("allow owner administer *"));
    cluster.nodes().forEach(node -> node.broker().enforce(rules, 100));
    cluster.world().runFor(5 * SECOND);
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
    cluster.admin().createTopic("clicks", 1, settings);
    cluster.admin().createTopic("payments", paymentLanes, settings);
    assertThat(cluster.admin().view().topics()).allMatch(topic -> topic.owner().equals("owner"));
    cluster.nodes().forEach(node -> node.broker().enforce(null, 100));
    long free = Tuning.DEFAULT.diskReserveBytes() + FREE_BYTES;
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(free));
  }

  private List<Integer> logsOf(String topic) {
    return cluster.admin().openLanes(topic).stream().map(LaneInfo::log).toList();
  }

  private List<Sent> write(String topic, int messages) {
    SimProducer producer = cluster.producer(topic);
    List<Sent> sends = new ArrayList<>();
    for (int i = 0; i < messages; i++) {
      sends.add(producer.send("merchant", "order" + i, MESSAGE_BYTES));
      cluster.world().runFor(20 * MILLISECOND);
    }
    return sends;
  }

  private void assertPaymentsAreSaved() {
    SimProducer producer = cluster.producer("payments");
    List<Sent> sends = IntStream.range(0, 50).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.world().runFor(5 * SECOND);
    assertThat(sends.stream().filter(Sent::isSaved).count()).as("payments saved").isEqualTo(50);
  }
}
