package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs 19 to 22. */
class OrphanTest extends Stage {
  @Test
  void everyLaneOfAMassSplitGainsAReader() {
    admin.createTopic("wide", 340, BY_HAND);
    SimGroup group = cluster.group("wide", "ledger");
    IntStream.range(0, 5).forEach(_ -> cluster.worker(group));
    SimProducer stale = cluster.producer("wide");
    world.runFor(SECOND);
    for (LaneInfo lane : admin.openLanes("wide").subList(0, 95)) {
      admin.start(new Operation.SplitLane(lane.id(), 2), _ -> {});
    }
    cluster.await("every split", () -> admin.openLanes("wide").size() == 435);

    admin.openLanes("wide").forEach(lane -> stale.send(keyIn(lane), ORDER));
    finish();
    assertThat(group.handled()).hasSize(435);
  }

  @Test
  void lanesSplitAsWorkersComeAndGo() {
    SimWorker worker = hire(1, MILLISECOND).getFirst();
    for (int round = 0; round < 6; round++) {
      fill(10);
      long lane = admin.openLanes(TOPIC).get(round).id();
      SimWorker going = worker;
      Runnable goes = round % 2 == 0 ? going::leave : going::crash;
      cluster.aim().atLogLine("sealing", _ -> world.after(0, goes));
      worker = hire(1, MILLISECOND).getFirst();
      admin.split(lane, 3);
    }
    fill(10);
    finish();
  }

  /** A node rejects an append that the client's map has sent to the wrong lane. */
  @Test
  void unevenCutsLeaveNoGapInAnyMap() {
    hire(1, 0);
    List<SimProducer> producers = new ArrayList<>(List.of(producer));
    for (int ways : List.of(7, 3, 13, 5)) {
      admin.split(owner().id(), ways);
      producers.add(cluster.producer(TOPIC));
      admin.merge(admin.openLanes(TOPIC).subList(1, 4));
      producers.add(cluster.producer(TOPIC));
    }

    List<LaneInfo> open = admin.openLanes(TOPIC);
    assertThat(Range.ALL.isTiledBy(open.stream().map(LaneInfo::range).toList())).isTrue();
    for (String key : open.stream().map(Stage::keyIn).toList()) {
      producers.forEach(each -> each.send(key, ORDER));
    }
    finish();
  }

  @ParameterizedTest(name = "{0} ms after the request")
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 10})
  void aTopicThatIsNamedHasAllItsLanes(int millis) {
    Runnable outage = () -> nodes().forEach(Machine::losePower);
    Trap request =
        cluster
            .aim()
            .atRequest(Request.Call.class, it -> it.operation() instanceof Operation.CreateTopic)
            .then(_ -> world.after(millis * MILLISECOND, outage));
    admin.start(new Operation.CreateTopic("refunds", 6, BY_HAND), _ -> {});
    cluster.await("the request", request::hasSprung);
    world.runFor(SECOND);
    cluster.nodes().forEach(SimNode::start);
    cluster.await("the topic is named", () -> admin.view().topic("refunds").isPresent());

    cluster.worker(cluster.group("refunds", "ledger"));
    SimProducer refunds = cluster.producer("refunds");
    admin.openLanes("refunds").forEach(lane -> refunds.send(keyIn(lane), ORDER));
    finish();
    assertThat(cluster.history().sends()).hasSize(6);
  }

  @Test
  void aSendDoesNotRecreateADeletedLane() {
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    world.runFor(SECOND);
    Sent sent = producer.send(KEY, ORDER);
    awaitAnswers();

    assertThat(sent.answer()).isEqualTo(Sent.Answer.NOT_WRITTEN);
    assertThat(admin.view().lanes()).isEmpty();
    assertThat(cluster.nodes()).allMatch(node -> node.broker().report().lanes().isEmpty());
  }
}
