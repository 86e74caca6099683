package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node gets its log back, though its code is cold, or its old connections are backing off. */
@Execution(ExecutionMode.CONCURRENT)
class HandBackTest {
  private static final int PRODUCERS = 40;

  enum Cut {
    BOTH_WAYS,
    DEAF,
    MUTE
  }

  private final Shop shop = Shop.byHand(4, 4);
  private final SimNetwork network = shop.world.network();
  private final int log = shop.startingLanes.getFirst().log();
  private final SimNode victim = shop.cluster.leaderOf(log);

  @ParameterizedTest
  @CsvSource({"BOTH_WAYS, 4", "BOTH_WAYS, 8", "BOTH_WAYS, 14", "DEAF, 8", "MUTE, 8"})
  void nobodyWaitsForAnOldConnection(Cut cut, int seconds) {
    network.backOff();
    Crew ledger = shop.ledger(4, 20_000);
    List<SimProducer> producers = producersOfEveryPatience();
    Traffic traffic = shop.everyone().from(producers).at(1_000);
    shop.run(2);
    cut(cut, ledger, producers);
    shop.run(seconds);
    assertThat(victim.leads(log)).isFalse();

    network.heal();
    traffic.stop();
    Traffic later = shop.everyone().from(producers).at(1_000);
    shop.run(13);
    later.stop();
    shop.cluster.finish();

    assertThat(victim.leads(log)).isTrue();
    assertThat(later.sends()).allMatch(Sent::isSaved);
    assertThat(later.acknowledgements().longest()).isLessThan(QUIET_MILLIS);
    assertThat(later.deliveriesTo(ledger).longest()).isLessThan(QUIET_MILLIS);
  }

  /** While it is cut off, the producers send it only a question: who leads another log. */
  @ParameterizedTest
  @CsvSource({"BOTH_WAYS, 8", "BOTH_WAYS, 15", "DEAF, 15", "MUTE, 15"})
  void nobodyWaitsForAConnectionThatHoldsOnlyAQuestion(Cut cut, int seconds) {
    network.backOff();
    Crew ledger = shop.ledger(4, 20_000);
    LaneInfo followed = aLaneThatTheVictimFollows();
    Machine leader = shop.cluster.leaderOf(followed.log()).machine();
    Traffic traffic = shop.merchants(Shop.keysIn(followed.range(), 20)).at(200);
    shop.run(2);
    cut(cut, ledger, shop.producers);
    leader.pause();
    shop.run(0.45);
    leader.resume();
    shop.run(seconds);
    assertThat(victim.leads(log)).isFalse();

    network.heal();
    shop.cluster.await("the victim has its log back", () -> victim.leads(log));
    traffic.stop();
    Traffic later = shop.everyone().at(200);
    shop.run(10);
    shop.close();

    assertThat(later.acknowledgements().longest()).isLessThan(QUIET_MILLIS);
  }

  private LaneInfo aLaneThatTheVictimFollows() {
    ClusterView view = shop.admin.view();
    return shop.startingLanes.stream()
        .filter(lane -> !victim.leads(lane.log()))
        .filter(
            lane ->
                view.log(lane.log()).orElseThrow().voters().stream()
                    .anyMatch(it -> it.node() == victim.id()))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aNodeGetsNoLogBackUntilItHasWarmedUp() {
    shop.everyone().at(200);
    victim.machine().kill();
    shop.run(2);
    victim.start();
    victim.broker().setWarmingUp(true);
    shop.run(15);
    assertThat(victim.leads(log)).isFalse();

    victim.broker().setWarmingUp(false);
    shop.run(1);
    shop.close();
    assertThat(victim.leads(log)).isTrue();
  }

  /** A node that has never led is slow to begin, and its voters must not start again meanwhile. */
  @Test
  void aWinnerThatIsSlowToCountItsVotesIsElectedOnce() {
    shop.everyone().at(200);
    victim.machine().kill();
    shop.run(2);
    victim.start();
    int term = shop.admin.view().log(log).orElseThrow().term();
    shop.cluster.aim().atPeerFrame(this::isVoteForVictim).always().hold(120 * MILLISECOND);
    shop.run(10);
    shop.close();

    assertThat(victim.leads(log)).isTrue();
    assertThat(shop.admin.view().log(log).orElseThrow().term()).isEqualTo(term + 1);
  }

  private boolean isVoteForVictim(SimNetwork.Frame frame) {
    try {
      return frame.to() == victim.machine()
          && PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog ofLog
          && ofLog.message() instanceof LogMessage.Vote ballot
          && !ballot.preVote();
    } catch (MalformedException greeting) {
      return false;
    }
  }

  /** Some give up on their sends just before the election, and have none waiting when it comes. */
  private List<SimProducer> producersOfEveryPatience() {
    List<SimProducer> producers =
        Stream.iterate(Duration.ofMillis(300), deadline -> deadline.plusMillis(25))
            .limit(PRODUCERS)
            .map(ProducerOptions.DEFAULT::withDeadline)
            .map(options -> shop.cluster.startProducer(TOPIC, options))
            .toList();
    shop.run(1);
    return producers;
  }

  private void cut(Cut cut, Crew ledger, List<SimProducer> producers) {
    List<Machine> others = new ArrayList<>();
    shop.cluster.nodes().stream()
        .filter(it -> it != victim)
        .forEach(it -> others.add(it.machine()));
    ledger.workers.forEach(it -> others.add(it.machine()));
    producers.forEach(it -> others.add(it.machine()));
    for (Machine other : others) {
      if (cut != Cut.MUTE) {
        network.cut(other, victim.machine());
      }
      if (cut != Cut.DEAF) {
        network.cut(victim.machine(), other);
      }
    }
  }
}
