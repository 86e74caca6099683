package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A producer that asks who leads one log hears of every leader that has lately changed. */
class LeaderNewsTest {
  private final World world = World.scripted(1);
  private final Shop shop =
      new Shop(world, SimCluster.launch(world, 9, 3, Tuning.DEFAULT), 9, TopicSettings.DEFAULT);

  @Test
  void oneAnswerNamesTheNewLeadersOfALostZoneOnce() {
    shop.run(2);
    List<Integer> logs = shop.startingLanes.stream().map(LaneInfo::log).distinct().toList();
    List<Integer> lost =
        logs.stream().filter(log -> shop.cluster.leaderOf(log).id() % 3 == 0).toList();
    int calm = logs.stream().filter(log -> !lost.contains(log)).findFirst().orElseThrow();
    SimNode asked = shop.cluster.leaderOf(calm);
    shop.cluster.nodes().stream().filter(it -> it.id() % 3 == 0).forEach(it -> it.machine().kill());
    shop.run(3);
    RawClient client = new RawClient(shop.cluster, "checkout", asked).greet();

    List<Routes.ToLog> first = locate(client, calm);
    assertThat(lost).hasSize(3);
    assertThat(first.getFirst().log()).isEqualTo(calm);
    for (int log : lost) {
      int leader = shop.cluster.leaderOf(log).id();
      assertThat(first).anyMatch(it -> it.log() == log && it.leader() == leader);
    }
    assertThat(locate(client, calm)).hasSize(1);

    shop.run(15);
    assertThat(locate(new RawClient(shop.cluster, "later", asked).greet(), calm)).hasSize(1);
  }

  private List<Routes.ToLog> locate(RawClient client, int log) {
    List<Routes.ToLog> told = new ArrayList<>();
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Located located) {
            told.addAll(located.routes().logs());
          }
        };
    client.send(new Request.Locate(log));
    shop.run(0.1);
    return told;
  }
}
