package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Of nine nodes a zone is lost, and a second of the controller's nodes restarts. */
class ResumeBesideALostZoneTest {
  private static final String TOPIC = "orders";

  private final SimCluster cluster =
      SimCluster.found(World.scripted(), 9, 3, LogSettings.DEFAULT, Tuning.DEFAULT);

  @ParameterizedTest(name = "killed: {0}")
  @ValueSource(booleans = {true, false})
  void everyLogServesWithinTwoSeconds(boolean killed) {
    cluster.awaitWhole();
    cluster.admin().createTopic(TOPIC, 9, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer(TOPIC);
    List<LogInfo> logs = cluster.admin().view().logs();
    SimNode restarted = cluster.leaderOf(Ids.CONTROLLER_LOG);
    String lost = cluster.nodes().get(restarted.id()).zone();
    cluster.nodes().stream()
        .filter(it -> it.zone().equals(lost))
        .forEach(it -> it.machine().losePower());
    cluster.world().runFor((killed ? 20 : 4) * SECOND);

    if (killed) {
      restarted.machine().kill();
    } else {
      restarted.stop();
    }
    cluster.world().runFor(5 * SECOND);
    restarted.start();
    List<Sent> sends = IntStream.range(0, 90).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.world().runFor(2 * SECOND);

    assertThat(logs).allMatch(log -> cluster.nodes().stream().anyMatch(it -> it.leads(log.id())));
    assertThat(sends).allMatch(Sent::isSaved);
    cluster.admin().createTopic("later", 1, TopicSettings.DEFAULT);
  }
}
