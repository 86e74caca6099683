package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a forwarding worker needs: its topics, format 6, the right to produce, and quota. */
class ForwardingRightsTest {
  private static final String MAY_READ = "allow fraud consume orders group fraud";

  @Test
  void aMissingTopicStopsItAtOnce() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop);
    shop.admin.call(new Operation.DeleteTopic(Fraud.ALERTS), Result.Done.class);

    assertThat(problemOfANewWorker(shop, fraud).message())
        .isEqualTo("cannot forward to topic alerts: there is no topic alerts");
  }

  @Test
  void soDoesAnOldFormatUntilItIsRaised() {
    World world = World.scripted();
    SimCluster cluster = SimCluster.found(world, 3, 1, LogSettings.DEFAULT, Tuning.DEFAULT, 5);
    cluster.awaitWhole();
    Shop shop = new Shop(world, cluster, 2, TopicSettings.DEFAULT);
    Fraud fraud = new Fraud(shop);
    shop.everyone().at(100);

    Problem problem = problemOfANewWorker(shop, fraud);
    assertThat(problem.code()).isEqualTo(Problem.Code.UNSUPPORTED_VERSION);
    assertThat(problem.message()).contains("cannot forward", "braid cluster upgrade");
    shop.admin.call(new Operation.RaiseFormat(6), Result.Done.class);
    fraud.hire(2).close();
  }

  @Test
  void soDoesAMissingRight() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop);
    enforce(shop, fraud, "allow fraud produce verdicts");

    assertThat(problemOfANewWorker(shop, fraud).message())
        .endsWith("fraud may not produce topic alerts");
  }

  @Test
  void aRightThatIsRevokedStopsItBeforeItsNextOutput() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop);
    Traffic traffic = shop.everyone().burst(10);
    shop.run(1);
    enforce(shop, fraud, "allow fraud produce *");
    fraud.hire(1);
    shop.run(2);
    int stored = fraud.read(Fraud.VERDICTS).size();
    enforce(shop, fraud, "allow fraud produce alerts");
    traffic.burst(100);
    shop.run(5);

    assertThat(fraud.workers.getFirst().problem().map(Problem::code)).contains(Problem.Code.DENIED);
    assertThat(fraud.read(Fraud.VERDICTS)).hasSize(stored).isNotEmpty();
    enforce(shop, fraud, "allow fraud produce *");
    fraud.hire(1).close();
  }

  @Test
  void outputsCountTowardsTheirPrincipalsRate() {
    Shop shop = Shop.byHand(3, 1);
    Fraud fraud = new Fraud(shop);
    fraud.valueBytes = 1_000;
    shop.everyone().burst(2_000);
    shop.run(1);
    enforce(shop, fraud, "allow fraud produce *", "quota fraud bytes-per-second 200_000");
    fraud.hire(1);
    shop.run(10);

    int stored = fraud.read(Fraud.VERDICTS).size() + fraud.read(Fraud.ALERTS).size();
    assertThat(stored).as("of 3,400 KB, after 10 s").isBetween(1_200, 2_600);
    fraud.close();
  }

  @Test
  void aDamagedOutputEndsItsConnection() {
    SimCluster cluster = SimCluster.start(3);
    Output sound = Output.of(0, 1, Message.of("k", "s", new byte[1]));
    List<List<Output>> requests =
        List.of(
            List.of(sound),
            List.of(new Output(0, 1, new byte[20])),
            List.of(new Output(5, 1, sound.record())),
            List.of(new Output(1, 1, sound.record()), sound));
    List<RawClient> clients =
        requests.stream()
            .map(
                it ->
                    new RawClient(cluster, "anyone", cluster.nodes().getFirst())
                        .greet()
                        .frame(
                            Request.CODEC.encode(
                                new Request.Outputs(1, 5, Optional.empty(), it), Output.FORMAT)))
            .toList();
    cluster.world().runFor(SECOND);

    assertThat(clients).map(it -> it.closed).containsExactly(false, true, true, true);
  }

  private static Problem problemOfANewWorker(Shop shop, Fraud fraud) {
    SimWorker worker = fraud.hire(1).workers.getLast();
    shop.run(1);
    assertThat(worker.isReady()).isFalse();
    return worker.problem().orElseThrow();
  }

  private static void enforce(Shop shop, Fraud fraud, String... more) {
    fraud.principal = "fraud";
    String rules = "allow admin administer *\nallow admin consume * group *\n" + MAY_READ + "\n";
    RawClient.enforce(shop.cluster, (rules + String.join("\n", more)).split("\n"));
  }
}
