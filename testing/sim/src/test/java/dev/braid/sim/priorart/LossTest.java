package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs 9 to 13. */
class LossTest extends Stage {
  @Test
  void aWriteThatFailedToReplicateIsNotTakenForADuplicate() {
    hire(1, 0);
    fill(1);
    Machine leader = leaderOf(root);
    world.network().partition(List.of(leader), nodes());
    send(KEY, 1);
    world.runFor(20 * MILLISECOND);
    producer.machine().pause();
    world.runFor(3 * SECOND);
    world.network().heal();
    cluster.await("the write is cut off", () -> mark("log.truncated") > 0);
    cluster.await("the same process leads again", () -> leaderOf(root) == leader);
    assertThat(admin.read(root.id())).hasSize(1);

    producer.machine().resume();
    finish();
    assertThat(admin.read(root.id())).hasSize(2);
  }

  /** A flush waits for exactly these answers. */
  @Test
  void aResendIsAnsweredOnlyOnceTheChildHasSyncedIt() {
    fill(1);
    Trap resend = atAppendTo(moveAway(root)).hold(SECOND);
    send(KEY, 20);
    cluster.await("the resend", resend::hasSprung);
    world.runFor(SECOND / 2);
    assertThat(producer.pending()).isEqualTo(20);

    assertThat(world.runUntil(() -> producer.pending() == 0, 5 * SECOND)).isTrue();
    producer.crash();
    losePowerEverywhere();
    hire(1, 0);
    finish();
  }

  @Test
  void aNewGroupGetsTheSealedParents() {
    hire(1, 0);
    fill(5);
    List<LaneInfo> thirds = admin.split(root.id(), 3);
    fill(5);
    admin.split(admin.merge(thirds).id(), 2);
    fill(5);
    finish();

    SimGroup audit = cluster.group(TOPIC, "audit");
    cluster.worker(audit);
    finish();
    assertThat(audit.handled()).hasSize(30);
  }

  @Test
  void aGroupThatStartsAtTheEndReadsLaterChildrenFromTheirStart() {
    hire(1, 0);
    fill(5);
    world.runFor(SECOND);
    SimGroup late = cluster.group(TOPIC, "late", new GroupSettings(GroupSettings.END, true));
    late.owedSince(world.now());
    admin.split(root.id(), 4);
    fill(5);

    cluster.worker(late);
    finish();
    assertThat(late.handled()).hasSize(20);
  }

  @Test
  void aReadThatBreaksJustBeforeTheSealIsNotTakenForFinished() {
    SimWorker worker = hire(1, 0).getFirst();
    fill(9);
    awaitHandled(9);
    Machine leader = leaderOf(root);
    cluster.aim().atRequest(Request.Tunnel.class, _ -> true).always().drop();
    Trap lastPage =
        cluster
            .aim()
            .atReply(Reply.Deliver.class, it -> it.page().to() == 10)
            .drop()
            .then(_ -> world.network().partition(List.of(leader), List.of(worker.machine())));
    fill(1);
    moveAway(root);
    fill(5);
    world.runFor(5 * SECOND);
    assertThat(lastPage.hasSprung()).isTrue();
    assertThat(ledger.handled()).hasSize(9);

    world.network().heal();
    finish();
  }
}
