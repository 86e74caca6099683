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
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Logs share their nodes' disks, so a topic must leave room for the topics of other logs too. */
class SharedDiskTest {
  private static final int FREE_BYTES = 10_000_000;
  private static final int MESSAGE_BYTES = 10_000;

  private final SimCluster cluster = SimCluster.start(3);

  @Test
  void aTopicLeavesRoomForAnotherInItsLog() {
    createTopics(9);
    assertThat(logsOf("payments")).containsAll(logsOf("clicks"));

    assertThat(write("clicks", 1_500)).anyMatch(sent -> !sent.isSaved());
    assertPaymentsAreSaved();
  }

  @Test
  void aTopicWithALogToItselfLeavesRoomForOtherLogs() {
    createTopics(1);
    assertThat(logsOf("payments")).doesNotContainAnyElementsOf(logsOf("clicks"));

    assertThat(write("clicks", 1_500)).anyMatch(sent -> !sent.isSaved());
    assertPaymentsAreSaved();
  }

  /** Seed 84951. Another program takes the leader's free space, but not its reserve. */
  @Test
  void oneTightDiskDoesNotShrinkATopicsShare() {
    createTopics(1);
    write("payments", 100);
    SimNode leader = cluster.leaderOf(logsOf("payments").getFirst());
    leader.machine().disk().leaveFree(Tuning.DEFAULT.diskReserveBytes() + 10 * MESSAGE_BYTES);
    cluster.world().runFor(2 * SECOND);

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
