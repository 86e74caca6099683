package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs 1 to 4. */
class OrderTest extends Stage {
  @Test
  void newWritesDoNotPassThoseInFlightToAMergesSecondParent() {
    hire(1, 0);
    List<LaneInfo> halves = admin.split(root.id(), 2);
    LaneInfo left = moveAway(halves.getFirst());
    LaneInfo right = halves.getLast();
    right = right.log() == left.log() ? right : admin.move(right.id(), left.log());
    fill(1);
    admin.merge(List.of(left, right));
    Trap late = atSealedRefusal(right).hold(SECOND);
    long redirects = producer.core().redirects();

    send(keyIn(left), 5);
    send(keyIn(right), 5);
    cluster.await("one refusal", () -> producer.core().redirects() == redirects + 1);
    assertThat(late.hasSprung()).isTrue();
    send(keyIn(right), 5);
    finish();
  }

  @Test
  void childrenAreSealedUnderTheirResendsThreeLevelsDeep() {
    cluster.aim().betweenAppends();
    hire(2, 0);
    admin.split(root.id(), 2);
    for (int level = 0; level < 3; level++) {
      LaneInfo child = owner();
      // The first resend is saved, and the rest are still on their way as the child is sealed.
      Trap resends = atAppendTo(child).skipping(1).hold(SECOND);
      send(KEY, 10);
      cluster.await("the resends", resends::hasSprung);
      admin.split(child.id(), 2);
      assertThat(admin.read(child.id())).hasSize(1);
    }
    send(KEY, 10);
    finish();
    assertThat(producer.core().redirects()).isEqualTo(4);
  }

  @Test
  void anEmptyMiddleLaneHoldsItsChildrenBackAlsoAfterARewind() {
    fill(200);
    LaneInfo empty = moveAway(root);
    List<LaneInfo> sealedMiddle = admin.split(empty.id(), 2);
    fill(20);
    sealedMiddle.forEach(this::moveAway);
    fill(20);
    List<SimWorker> workers = hire(4, 10 * MILLISECOND);
    finish();

    dismiss(workers);
    admin.call(
        new Operation.SeekGroup(TOPIC, ledger.name(), GroupSettings.BEGINNING), Result.Done.class);
    world.runFor(SECOND);
    ledger.forget();
    hire(4, 10 * MILLISECOND);
    finish();
    assertThat(ledger.handled()).hasSize(280);
  }

  @Test
  void aGroupResumesFromBeforeAMergeAndASplit() {
    List<LaneInfo> halves = admin.split(root.id(), 2);
    fill(50);
    List<SimWorker> first = hire(1, 10 * MILLISECOND);
    awaitHandled(30);
    dismiss(first);
    assertThat(ledger.hasCaughtUp()).isFalse();

    LaneInfo merged = admin.merge(halves);
    halves.forEach(half -> send(keyIn(half), 10));
    awaitAnswers();
    admin.split(merged.id(), 3);
    halves.forEach(half -> send(keyIn(half), 10));
    hire(3, 10 * MILLISECOND);
    finish();
    assertThat(ledger.redeliveries()).isZero();
  }
}
