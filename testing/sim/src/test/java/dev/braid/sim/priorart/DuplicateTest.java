package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs 5 to 8. */
class DuplicateTest extends Stage {
  @Test
  void aSealedLaneTellsAReturningProducerWhatItSaved() {
    hire(1, 0);
    loseTheAnswerTo(() -> send(KEY, 1));
    admin.split(root.id(), 2);
    assertThat(producer.pending()).isOne();

    world.network().heal();
    finish();
    assertThat(admin.read(root.id())).hasSize(1);
    assertThat(admin.read(owner().id())).isEmpty();
  }

  @ParameterizedTest(name = "from a checkpoint: {0}")
  @ValueSource(booleans = {false, true})
  void aChildRemembersItsOwnWritesAfterARestart(boolean fromCheckpoint) {
    fill(3);
    admin.split(root.id(), 2);
    loseTheAnswerTo(() -> send(KEY, 1));
    if (fromCheckpoint) {
      // A short retention closes the segment, and deletes nothing that the group has yet to read.
      alter(BY_HAND.withRetention(Duration.ofSeconds(1)));
      world.runFor(5 * SECOND);
      alter(BY_HAND);
    }
    losePowerEverywhere();

    world.network().heal();
    hire(1, 0);
    finish();
    assertThat(mark("intake.duplicate")).isPositive();
    assertThat(admin.read(owner().id())).hasSize(1);
  }

  @ParameterizedTest(name = "{0} µs after it is sent")
  @ValueSource(ints = {0, 50, 100, 200, 400, 800, 1_600, 3_200})
  void aConnectionIsCutAsTheRefusalArrives(int micros) {
    hire(1, 0);
    fill(1);
    admin.split(root.id(), 2);
    Runnable cut = () -> nodes().forEach(node -> world.network().reset(node, producer.machine()));
    Trap refusal = atSealedRefusal(root).then(_ -> world.after(micros * 1_000L, cut));

    send(KEY, 20);
    finish();
    assertThat(refusal.hasSprung()).isTrue();
    assertThat(admin.read(owner().id())).hasSize(20);
  }

  @Test
  void aWorkerThatSleptThroughAParentsRetirementDoesNotReadItAgain() {
    fill(50);
    SimWorker sleeper = hire(1, 100 * MILLISECOND).getFirst();
    awaitHandled(5);
    sleeper.machine().pause();
    admin.split(root.id(), 2);
    hire(1, 0);
    awaitHandled(50);
    retire(root);
    int redeliveries = ledger.redeliveries();

    sleeper.machine().resume();
    losePowerEverywhere();
    fill(5);
    finish();
    assertThat(ledger.redeliveries()).isEqualTo(redeliveries);
    assertThat(admin.view().lanes()).doesNotContain(root);
  }
}
