package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork.Frame;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs 14 to 18. */
class StuckTest extends Stage {
  enum Victim {
    SENDER,
    RECEIVER,
    CONTROLLER,
    EVERY_NODE,
    /** Only the frame is lost, so that the step before it is repeated. */
    CONNECTION
  }

  @Test
  void aGroupResumesExactlyAtTheSeal() {
    List<SimWorker> first = hire(1, 0);
    fill(10);
    awaitHandled(10);
    dismiss(first);
    admin.split(root.id(), 4);
    fill(5);
    losePowerEverywhere();

    hire(1, 0);
    finish();
    assertThat(ledger.redeliveries()).isZero();
  }

  @ParameterizedTest(name = "with a worker throughout: {0}")
  @ValueSource(booleans = {false, true})
  void emptyLanesSplitAndMerge(boolean attended) {
    hire(attended ? 1 : 0, 0);
    LaneInfo lane = root;
    for (int round = 0; round < 3; round++) {
      lane = admin.merge(admin.split(lane.id(), 4));
    }
    fill(1);
    hire(1, 0);
    finish();
  }

  /** That is more generations than one refusal can skip. */
  @Test
  void aProducerSleepsThroughAHundredSeals() {
    hire(1, 0);
    cluster.aim().betweenAppends();
    Trap inFlight = atAppendTo(root).skipping(4).then(frame -> frame.from().pause());
    send(KEY, 10);
    cluster.await("it sleeps", inFlight::hasSprung);
    for (LaneInfo lane = root; cluster.lineage().seals().size() < 100; ) {
      lane = admin.merge(admin.split(lane.id(), 2));
    }

    producer.machine().resume();
    send(KEY, 10);
    finish();
    assertThat(producer.core().redirects()).isGreaterThan(1);
    assertThat(producer.core().mapFetches()).isZero();
  }

  @Test
  void aRefusalNamesALaneThatHasSinceBeenRetired() {
    hire(1, 0);
    SimProducer patient =
        cluster.startProducer(TOPIC, ProducerOptions.DEFAULT.withDeadline(Duration.ofHours(1)));
    cluster.await("its map", patient::isReady);
    LaneInfo child = moveAway(root);
    Trap refusal = atSealedRefusal(root).then(frame -> frame.to().pause());
    patient.send(KEY, ORDER);
    cluster.await("the refusal", refusal::hasSprung);
    admin.split(child.id(), 2);
    retire(child);

    Trap stale = atAppendTo(child);
    patient.machine().resume();
    finish();
    assertThat(stale.hasSprung()).isTrue();
    assertThat(mark("intake.redirected_from_retired")).isPositive();
  }

  static Stream<Object[]> stepsAndVictims() {
    return Stream.of("Reserve", "Reserved", "Open", "Opened", "Await", "Finished")
        .flatMap(step -> Stream.of(Victim.values()).map(victim -> new Object[] {step, victim}));
  }

  @ParameterizedTest(name = "{1} at {0}")
  @MethodSource("stepsAndVictims")
  void aSplitOutlivesACrashAtEachStep(String step, Victim victim) {
    hire(2, 0);
    fill(5);
    Machine controller = cluster.leaderOf(Ids.CONTROLLER_LOG).machine();
    Trap crash =
        cluster
            .aim()
            .atPeerFrame(frame -> carries(frame, step))
            .then(frame -> strike(victim, frame, controller));
    admin.start(new Operation.SplitLane(root.id(), 6), _ -> {});
    cluster.await(step, crash::hasSprung);
    IntStream.range(0, 40).forEach(i -> send(KEY + i, 2));
    world.runFor(2 * SECOND);
    cluster.nodes().stream().filter(node -> !node.machine().isUp()).forEach(SimNode::start);
    cluster.awaitWhole();

    assertThat(admin.childrenOf(root.id())).hasSize(6);
    fill(1);
    finish();
  }

  private void strike(Victim victim, Frame frame, Machine controller) {
    switch (victim) {
      case SENDER -> frame.from().losePower();
      case RECEIVER -> frame.to().losePower();
      case CONTROLLER -> controller.losePower();
      case EVERY_NODE -> nodes().forEach(Machine::losePower);
      case CONNECTION -> world.network().reset(frame.from(), frame.to());
    }
  }

  private static boolean carries(Frame frame, String step) {
    try {
      return PeerMessage.CODEC.decode(frame.bytes()).getClass().getSimpleName().equals(step);
    } catch (MalformedException greeting) {
      return false;
    }
  }
}
