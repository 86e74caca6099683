package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Questions about a log with no leader must not use up all of a producer's budget for them. */
class FailoverBesideAStoppedLogTest {
  private static final int DEAD = 2;

  private final SimCluster cluster = SimCluster.start(5);

  @Test
  void aProducerFindsTheNewLeaderOfEachLogThatHasOne() {
    cluster.admin().createTopic("orders", 5, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(10 * SECOND);
    ClusterView view = cluster.admin().view();
    SimProducer producer = cluster.producer("orders");
    Map<Boolean, List<LaneInfo>> byMajority =
        view.lanes().stream().collect(Collectors.partitioningBy(it -> keepsAMajority(view, it)));
    cluster.nodes().subList(0, DEAD).forEach(it -> it.machine().losePower());
    assertThat(send(producer, byMajority.get(false))).isNotEmpty();
    cluster.world().runFor(5 * SECOND);

    List<Sent> sends = send(producer, byMajority.get(true));
    cluster.world().runFor(5 * SECOND);

    assertThat(sends).isNotEmpty().allMatch(Sent::isSaved);
  }

  private static boolean keepsAMajority(ClusterView view, LaneInfo lane) {
    var voters = view.log(lane.log()).orElseThrow().voters();
    return voters.stream().filter(it -> it.node() > DEAD).count() > 1;
  }

  private static List<Sent> send(SimProducer producer, List<LaneInfo> lanes) {
    return lanes.stream().map(it -> producer.send(keyIn(it), "")).toList();
  }

  private static String keyIn(LaneInfo lane) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "m" + i)
        .filter(key -> lane.range().contains(Position.of(key, "")))
        .findFirst()
        .orElseThrow();
  }
}
