package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A series of calls waits for a silent node once. */
class SilentNodesTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final Machine reader = cluster.client("reader");
  private final Host host = reader.boot();
  private LaneInfo lane;
  private SimNode leader;
  private SimNode other;

  @BeforeEach
  void createTopic() {
    cluster.admin().createTopic("payments", 1, TopicSettings.DEFAULT);
    cluster.world().runFor(2 * SECOND);
    lane = cluster.admin().openLanes("payments").getFirst();
    leader = cluster.leaderOf(lane.log());
    other = cluster.nodes().get(leader.id() % 3);
  }

  @Test
  void aSilentSeedIsNotDialledForEachPage() {
    cluster.world().network().partition(List.of(reader), List.of(other.machine()));
    assertThat(failedReadsOf30(cluster.nodes())).isOne();
  }

  @Test
  void aLeaderBehindACutLinkIsReachedThroughTheSeed() {
    cluster.world().network().partition(List.of(reader), List.of(leader.machine()));
    assertThat(failedReadsOf30(List.of(other))).isOne();
  }

  /** Each has time for one attempt at a silent node, as a gateway's searches do. */
  private long failedReadsOf30(List<SimNode> seeds) {
    Contact contact = new Contact(seeds.stream().map(it -> it.machine().address()).toList(), "");
    Operation read = new Operation.ReadLane(lane.id(), Range.ALL, 0);
    List<Result> results = new ArrayList<>();
    while (results.size() < 30) {
      int before = results.size();
      host.loop().execute(() -> Call.start(host, contact, read, 2 * SECOND, results::add));
      cluster.await("it is answered", () -> results.size() > before);
    }
    return results.stream().filter(Result.Failed.class::isInstance).count();
  }
}
