package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message that keeps failing holds up only its sub-key, until its lane is sealed. */
class OptionalMovesTest {

  private Shop shop;
  private Crew ledger;

  @ParameterizedTest(name = "the leaders have forgotten the failures: {0}")
  @ValueSource(booleans = {false, true})
  void aNodeThatIsAddedInADeployStopsNoLane(boolean restart) {
    start(new Shop(3, 9));
    failInEach(shop.startingLanes);
    dismissWorkers();
    if (restart) {
      restartInTurn();
    }
    shop.cluster.addNode();
    shop.run(restart ? 660 : 30);

    assertThatSoundOrdersAreDelivered();
  }

  @Test
  void norDoesItIfNoWorkerHasTriedTheMessagesYet() {
    start(new Shop(3, 9));
    dismissWorkers();
    failInEach(shop.startingLanes);
    shop.cluster.addNode();
    shop.run(30);

    assertThatSoundOrdersAreDelivered();
  }

  @Test
  void aGroupThatHasLongHadNoWorkersKeepsNoLaneFromANewNode() {
    start(new Shop(3, 9));
    dismissWorkers();
    shop.everyone().burst(200);
    shop.cluster.addNode();
    shop.run(660);

    assertThat(shop.seals(Seal.Kind.MOVE)).isNotEmpty();
  }

  @Test
  void lanesDoNotMergeInADeployIfOneHasAFailingMessage() {
    start(new Shop(3, 1, TopicSettings.DEFAULT, LogSettings.DEFAULT, Shop.mergingAfter(10)));
    shop.admin.split(shop.startingLanes.getFirst().id(), 2);
    failInEach(shop.openLanes());
    dismissWorkers();
    shop.run(30);

    assertThatSoundOrdersAreDelivered();
  }

  @Test
  void aLogThatIsSlowUnderALightLoadKeepsItsLanesWithFailingMessages() {
    start(new Shop(6, 12));
    failInEach(shop.startingLanes);
    shop.everyone().at(600);
    shop.run(3);
    for (var voter : shop.admin.view().log(1).orElseThrow().voters()) {
      shop.cluster.nodes().get(voter.node() - 1).machine().disk().syncTime(30 * MILLISECOND);
    }
    shop.run(10);

    assertThatSoundOrdersAreDelivered();
  }

  private void start(Shop opened) {
    shop = opened;
    ledger = shop.ledger(2, MILLISECOND / 10);
    ledger.throwOn(delivery -> delivery.message().subKey().equals("bad"));
  }

  private void failInEach(List<LaneInfo> lanes) {
    for (LaneInfo lane : lanes) {
      shop.producers.getFirst().send(Shop.keysIn(lane.range(), 1).getFirst(), "bad");
    }
    Traffic others = shop.everyone().at(100);
    shop.run(5);
    others.stop();
  }

  private void dismissWorkers() {
    ledger.workers.forEach(SimWorker::leave);
    shop.run(1);
  }

  private void restartInTurn() {
    for (SimNode node : shop.cluster.nodes()) {
      node.machine().kill();
      node.start();
      shop.cluster.awaitWhole();
    }
  }

  private void assertThatSoundOrdersAreDelivered() {
    ledger.hire(2, MILLISECOND / 10);
    Traffic others = shop.everyone().burst(400);
    shop.run(10);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count()).isZero();
  }
}
