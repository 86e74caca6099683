package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is worse than its peers loses its logs, and gets none back while it is worse. */
@Execution(ExecutionMode.CONCURRENT)
class SickNodeTest {
  private Shop shop;
  private SimNode victim;
  private int log;

  @ParameterizedTest(name = "it loses {0} of its packets")
  @ValueSource(doubles = {0.1, 0.3})
  void oneThatIsLossyFromTheStartOfAFullLoadGivesWay(double loss) {
    open(6);
    shop.world.network().impair(victim.machine(), 0, loss);
    Traffic everyone = shop.everyone().ofBytes(8_000).at(900);

    assertGivesWayWithin(5);
    everyone.ofBytes(16);
    assertStaysAwayFor(15);
  }

  @Test
  @Tag("slow")
  void oneThatLosesManyPacketsGivesWayInTimeOnEverySeed() {
    for (int seed = 1; seed <= 60; seed++) {
      open(new Shop(seed, 4, 32, TopicSettings.DEFAULT, LogSettings.DEFAULT, Tuning.DEFAULT));
      shop.world.network().impair(victim.machine(), 0, 0.3);
      shop.everyone().at(200);
      assertGivesWayWithin(4);
    }
  }

  @Test
  void oneThatIsSlowAmongManyGivesWayWithNoSealUntilItIsMended() {
    open(12);
    Traffic everyone = shop.everyone().at(1_800);
    shop.run(3);
    shop.world.network().impair(victim.machine(), 20 * MILLISECOND, 0);

    assertGivesWayWithin(3);
    everyone.at(100);
    assertStaysAwayFor(80);
    shop.world.network().mend(victim.machine());
    shop.run(10);
    shop.close();

    assertThat(victim.leads(log)).isTrue();
    assertThat(shop.marks("seal.relief")).isZero();
  }

  @ParameterizedTest(name = "{0} ms after a tick")
  @ValueSource(ints = {5, 35})
  void oneThatIsStoppedForFortyMillisecondsOfEveryHundredGivesWay(int phaseMillis) {
    open(6);
    Traffic everyone = shop.everyone().at(1_200);
    shop.run(2 + phaseMillis / 1e3);

    keepStopping(List.of(victim), 4);
    long since = shop.world.now();
    keepStopping(List.of(victim), 4);

    assertThat(victim.leads(log)).isFalse();
    shop.close();
    assertThat(everyone.acknowledgements().since(since).worstSecondP99()).isLessThan(20);
  }

  @Test
  void nodesThatAreAllStoppedAsOftenKeepTheirLogs() {
    open(6);
    shop.everyone().at(1_200);
    shop.run(2);

    keepStopping(shop.cluster.nodes(), 8);
    shop.run(3);

    shop.close();
    assertThat(shop.marks("log.gave_way")).isZero();
  }

  private void keepStopping(List<SimNode> nodes, int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      nodes.forEach(node -> node.machine().pause());
      shop.run(0.04);
      nodes.forEach(node -> node.machine().resume());
      shop.run(0.06);
    }
  }

  /** The weakest machines fill first in a surge. Their followers have no room for second logs. */
  @Test
  void aQueueThatHasJustBuiltOnOneOfManyNodesChangesNoLeader() {
    open(12);
    shop.everyone().at(600);
    shop.run(3);
    shop.world.network().impair(victim.machine(), 130 * MILLISECOND, 0);
    shop.run(0.9);
    shop.world.network().mend(victim.machine());
    shop.run(3);

    shop.close();
    assertThat(shop.marks("log.gave_way")).isZero();
  }

  @Test
  void oneThatIsSlowGivesWayThoughItHasJustTakenInALane() {
    open(12);
    shop.everyone().at(1_800);
    shop.run(3);
    LaneInfo other =
        shop.startingLanes.stream().filter(it -> it.log() != log).findFirst().orElseThrow();
    shop.admin.start(
        new Operation.MoveLane(shop.startingLanes.getFirst().id(), other.log()), _ -> {});
    shop.admin.start(new Operation.MoveLane(other.id(), log), _ -> {});
    shop.run(0.2);
    // The controller may hear of one before the other, and add a move to even out the logs.
    assertThat(shop.seals()).hasSizeBetween(2, 3).allMatch(it -> it.kind() == Seal.Kind.MOVE);
    assertThat(shop.seals())
        .filteredOn(it -> !it.reason().equals("to even out the logs"))
        .map(Seal::parents)
        .containsExactlyInAnyOrder(
            List.of(shop.startingLanes.getFirst().id()), List.of(other.id()));
    shop.world.network().impair(victim.machine(), 20 * MILLISECOND, 0);

    assertGivesWayWithin(3);
  }

  /** Each producer sends so seldom that redirects go on for seconds. */
  @Test
  void theNextLeaderDoesNotTakeRedirectsForDelay() {
    open(4);
    List<SimProducer> many =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, ProducerOptions.DEFAULT))
            .limit(800)
            .toList();
    shop.everyone().from(many).at(400);
    shop.run(3);

    shop.admin.start(new Operation.DrainNode(victim.id(), true), _ -> {});
    assertGivesWayWithin(10);
    shop.run(5);

    assertThat(shop.marks("seal.relief")).isZero();
  }

  /** It looks well whenever it has nothing to lead. */
  @Test
  void oneThatRelapsesWaitsLongerEachTime() {
    open(4);
    shop.everyone().at(100);
    for (int relapse = 0; relapse < 3; relapse++) {
      assertThat(happens(() -> victim.leads(log), 30)).isTrue();
      shop.world.network().impair(victim.machine(), 100 * MILLISECOND, 0);
      assertGivesWayWithin(3);
      shop.world.network().mend(victim.machine());
    }

    assertStaysAwayFor(45);
  }

  @Test
  void nobodyGivesWayWhereAllAreSlowAndSomeALittleSlower() {
    open(6);
    shop.everyone().at(300);
    for (SimNode node : shop.cluster.nodes()) {
      shop.world.network().impair(node.machine(), (node == victim ? 55 : 28) * MILLISECOND, 0);
    }

    shop.run(15);
    shop.close();

    assertThat(shop.marks("log.gave_way")).isZero();
  }

  @Test
  void oneThatIsFarSlowerGivesWayThoughAllAreSlow() {
    open(6);
    shop.everyone().at(300);
    shop.cluster
        .nodes()
        .forEach(node -> shop.world.network().impair(node.machine(), 40 * MILLISECOND, 0));
    shop.run(8);

    shop.world.network().impair(victim.machine(), 200 * MILLISECOND, 0);

    assertGivesWayWithin(4);
    assertStaysAwayFor(10);
  }

  /** Each attempt holds the log's writes. */
  @Test
  void aHandBackThatKeepsFailingIsTriedEverLessOften() {
    open(4);
    victim.machine().pause();
    assertGivesWayWithin(3);
    shop.cluster.aim().atPeerFrame(frame -> isATakeOver(frame.bytes())).drop().always();

    victim.machine().resume();
    shop.run(90);

    assertThat(shop.marks("log.hand_over_abandoned")).as("of two logs").isBetween(2L, 24L);
  }

  private static boolean isATakeOver(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog it
          && it.message() instanceof LogMessage.TakeOver;
    } catch (MalformedException _) {
      return false; // A hello, or a welcome.
    }
  }

  private void open(int nodes) {
    open(new Shop(nodes, 8 * nodes));
  }

  private void open(Shop opened) {
    shop = opened;
    log = shop.startingLanes.getFirst().log();
    victim = shop.cluster.leaderOf(log);
  }

  private void assertGivesWayWithin(int seconds) {
    assertThat(happens(this::isLedByAnother, seconds)).as("gave way").isTrue();
    shop.run(1);
  }

  private boolean isLedByAnother() {
    return shop.cluster.nodes().stream().anyMatch(node -> node != victim && node.leads(log));
  }

  private void assertStaysAwayFor(int seconds) {
    assertThat(happens(() -> victim.leads(log), seconds)).as("got its log back").isFalse();
  }

  private boolean happens(BooleanSupplier condition, int seconds) {
    for (int tenth = 0; tenth < 10 * seconds && !condition.getAsBoolean(); tenth++) {
      shop.run(0.1);
    }
    return condition.getAsBoolean();
  }
}
