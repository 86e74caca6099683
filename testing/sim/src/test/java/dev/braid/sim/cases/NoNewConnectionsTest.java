package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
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
import org.junit.jupiter.params.provider.ValueSource;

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

  /** In a larger cluster, the node that a worker asks for a tunnel may have no old connection. */
  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {3, 12})
  void theNodeLeadsNothingUntilItTakesConnectionsAgain(int nodes) {
    Shop shop = Shop.byHand(nodes, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    Traffic traffic = shop.everyone().at(20);
    shop.run(10);
    int log = shop.startingLanes.getFirst().log();
    SimNode deaf = shop.cluster.leaderOf(log);
    Runnable mend =
        shop.world.network().blockDials("no new connections", (_, to) -> to == deaf.machine());

    ledger.hire(1, 20_000);
    shop.run(15);
    assertThat(ledger.hasHandled(traffic.sends().getFirst())).isTrue();
    for (int second = 0; second < 90; second++) {
      assertThat(shop.cluster.leaderOf(log)).isNotSameAs(deaf);
      shop.run(1);
    }

    mend.run();
    shop.cluster.await("it leads again", () -> shop.cluster.leaderOf(log) == deaf);
    shop.close();
  }

  /** It may ask the same node for a tunnel every time, which depends on the order of its seeds. */
  @ParameterizedTest(name = "after {0} other commands")
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aCommandIsAnswered(int earlier) {
    Shop shop = Shop.byHand(3, 1);
    for (int i = 0; i < earlier; i++) {
      shop.admin.view();
    }
    shop.run(10);
    Machine leader = shop.cluster.leaderOf(Ids.CONTROLLER_LOG).machine();
    shop.world.network().blockDials("no new connections", (_, to) -> to == leader);

    shop.admin.call(
        new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT), Result.Done.class);
  }

  @Test
  void onePeerThatCannotDialItMovesNoLog() {
    Shop shop = Shop.byHand(3, 1);
    Crew ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    shop.run(10);
    int log = shop.startingLanes.getFirst().log();
    SimNode leader = shop.cluster.leaderOf(log);
    Machine sound =
        shop.cluster.nodes().stream().filter(it -> it != leader).findFirst().get().machine();
    shop.world
        .network()
        .blockDials("few new connections", (from, to) -> to == leader.machine() && from != sound);

    ledger.hire(4, 20_000);
    for (int second = 0; second < 30; second++) {
      shop.run(1);
      assertThat(shop.cluster.leaderOf(log)).isSameAs(leader);
    }
  }

  /** More than a window waits behind the dial, and is over a second old when the detour begins. */
  @Test
  void whatARelayHadQueuedTakesTheDetour() {
    Shop shop = Shop.byHand(3, 1);
    shop.run(70);
    int log = shop.startingLanes.getFirst().log();
    SimNode leader = shop.cluster.leaderOf(log);
    shop.world.network().blockDials("no new connections", (_, to) -> to == leader.machine());
    SimNode follower = shop.cluster.nodes().stream().filter(it -> it != leader).findFirst().get();
    RawClient client = new RawClient(shop.cluster, "client", follower).greet();
    Request question =
        new Request.Relay(leader.id(), Request.CODEC.encode(new Request.Locate(log)));
    for (int i = 0; i < 200; i++) {
      client.send(question);
    }
    shop.run(1.2);
    client.send(question);
    shop.run(0.5);

    List<Reply> replies = new ArrayList<>();
    client.onReply = replies::add;
    client.send(question);
    shop.run(0.5);

    assertThat(replies).hasAtLeastOneElementOfType(Reply.Located.class);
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
