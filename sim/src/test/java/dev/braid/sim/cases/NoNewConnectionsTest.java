package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader takes no new connections. Its old ones work, so it keeps its log. */
class NoNewConnectionsTest {
  @ParameterizedTest(name = "{0} nodes, {1} connections")
  @CsvSource({"3, 32", "9, 32", "9, 2"})
  void aNewProducerGoesThroughAFollower(int nodes, int connections) {
    Shop shop = Shop.byHand(nodes, 1);
    shop.run(70);
    Machine leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();
    shop.world.network().blockDials("no new connections", (_, to) -> to == leader);

    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options)).limit(10).toList();
    List<Sent> sends = producers.stream().map(it -> it.send("merchant", "order")).toList();
    shop.run(5);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  @Test
  @KnownBug("no-new-connections-for-workers")
  void aNewWorkerIsServed() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Sent sent = shop.producers.getFirst().send("merchant", "order");
    shop.run(5);
    Machine leader = shop.cluster.leaderOf(shop.startingLanes.getFirst().log()).machine();
    shop.world.network().blockDials("no new connections", (_, to) -> to == leader);

    ledger.hire(1, 20_000);
    shop.run(15);

    assertThat(ledger.hasHandled(sent)).isTrue();
  }

  @Test
  void soDoesAPrincipalThatHasNeverBeenRelayed() {
    Shop shop = Shop.byHand(3, 1);
    RawClient.enforce(shop.cluster, "allow tenant produce " + Shop.TOPIC);
    shop.run(70);
    int log = shop.startingLanes.getFirst().log();
    SimNode leader = shop.cluster.leaderOf(log);
    shop.world.network().blockDials("no new connections", (_, to) -> to == leader.machine());
    SimNode follower = shop.cluster.nodes().stream().filter(it -> it != leader).findFirst().get();

    List<Reply> replies = new ArrayList<>();
    RawClient tenant = new RawClient(shop.cluster, "tenant", follower).greet();
    tenant.onReply = replies::add;
    for (int i = 0; i < 2; i++) {
      tenant.send(new Request.Relay(leader.id(), Request.CODEC.encode(new Request.Locate(log))));
      shop.run(0.5);
    }

    assertThat(replies).hasAtLeastOneElementOfType(Reply.Located.class);
  }
}
