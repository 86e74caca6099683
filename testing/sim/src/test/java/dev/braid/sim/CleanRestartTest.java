package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node is stopped and started while another is down. A backup of it has its ticket too. */
class CleanRestartTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final SimNode restarted = cluster.nodes().get(0);
  private final SimNode holder = cluster.nodes().get(1);
  private final SimNode third = cluster.nodes().get(2);
  private SimProducer producer;

  @BeforeEach
  void createTopic() {
    cluster.admin().createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false));
    producer = cluster.producer(TOPIC);
    world.runFor(10 * SECOND);
  }

  @ParameterizedTest(name = "node {0} is down, and node {1} restarts")
  @CsvSource({"1, 2", "1, 3", "2, 1", "2, 3", "3, 1", "3, 2"})
  void writesResumeWithoutTheNodeThatIsDown(int down, int restarts) {
    SimNode node = cluster.nodes().get(restarts - 1);
    cluster.nodes().get(down - 1).machine().losePower();
    world.runFor(5 * SECOND);

    for (int round = 0; round < 2; round++) {
      stop(node);
      node.start();
      assertThat(sendAndWait()).allMatch(Sent::isSaved);
    }
    cluster.admin().createTopic("the-controller-runs", 1, TopicSettings.DEFAULT);
  }

  @Test
  void aBackupsTicketHasBeenSpent() {
    SimDisk.Backup backup = stopWhileTheThirdIsCutOff();
    restarted.start();
    sendAndWait();
    world.network().heal();
    cluster.awaitWhole();

    saveWithoutTheHolder();
    assertThatRestoringLosesNothing(backup);
  }

  /** The holder never hears of the second life, so that must wait for the ticket to expire. */
  @Test
  void aVouchDoesNotLeaveTheTicketValid() {
    SimDisk.Backup backup = stopWhileTheThirdIsCutOff();
    world.network().heal();
    cutOff(holder);
    restarted.start();
    world.runFor(500 * MILLISECOND);
    cluster.admin().vouch(restarted);
    cluster.await(
        "it leads or follows",
        () -> cluster.nodes().stream().anyMatch(it -> it != holder && it.leads(1)));

    saveWithoutTheHolder();
    assertThatRestoringLosesNothing(backup);
  }

  private SimDisk.Backup stopWhileTheThirdIsCutOff() {
    cutOff(third);
    world.runFor(5 * SECOND);
    stop(restarted);
    return restarted.machine().disk().backUp();
  }

  private void saveWithoutTheHolder() {
    cutOff(holder);
    assertThat(sendAndWait()).allMatch(Sent::isSaved);
  }

  private void assertThatRestoringLosesNothing(SimDisk.Backup backup) {
    restarted.machine().losePower();
    restarted.machine().disk().restore(backup);
    world.network().heal();
    world.network().isolate(third.machine());
    restarted.start();
    world.runFor(10 * SECOND);
    assertThat(List.of(restarted, holder)).noneMatch(it -> it.leads(1));

    world.network().heal();
    cluster.awaitWhole();
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(cluster.history().sends());
  }

  private void cutOff(SimNode node) {
    var others = cluster.nodes().stream().filter(it -> it != node).map(SimNode::machine).toList();
    world.network().partition(List.of(node.machine()), others);
  }

  private void stop(SimNode node) {
    node.stop();
    cluster.await("it has stopped", () -> !node.machine().isUp());
  }

  private List<Sent> sendAndWait() {
    List<Sent> sends = IntStream.range(0, 30).mapToObj(i -> producer.send("m" + i, "")).toList();
    world.runFor(5 * SECOND);
    return sends;
  }
}
