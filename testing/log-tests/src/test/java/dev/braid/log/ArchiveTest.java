package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.log.Cluster.LOG;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Archive;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Swap;
import dev.braid.log.store.Tail;
import dev.braid.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Checkpoints and deletes wait for the tail's syncs, and swaps do not. So while one sync is slow, a
 * segment can be replaced several times. Whichever checkpoint is on disk must have its files.
 */
class ArchiveTest {
  private final Cluster cluster = new Cluster(1, 1, CRAMPED);
  private final Node node = cluster.node(1);

  /** The tail's queue is on a disk of its own, so that it alone can stall. */
  private final Machine slow = cluster.world.machine("slow");

  private Tail tail;
  private Archive archive;
  private Segment original;

  @BeforeEach
  void stallTheTail() {
    cluster.write(25);
    cluster.world.runFor(SECOND);
    node.machine.kill();
    Recovery recovery = recover();
    node.machine.boot();
    ReplicaContext context =
        new ReplicaContext(
            LOG, node.id, slow.boot(), CRAMPED, new Marks(), _ -> "", (_, _, _) -> {});
    tail = new Tail(context, slow.disk().open("log"), recovery, () -> DiskSpace.UNKNOWN);
    archive = new Archive(node.disk.open("log"), tail, recovery.checkpoint().orElseThrow(), node);
    original = archive.latest().segments().getFirst();
    slow.disk().stall(60 * SECOND);
    tail.setTerm(tail.term() + 1);
  }

  @Test
  void theEndOfASwapDeletesNoFileOfACheckpointThatIsWaiting() {
    swap(original, rewritten(1));
    archive.flush();
    swap(rewritten(1), rewritten(2));
    cluster.world.runFor(61 * SECOND);
    assertThat(recover().broken()).isEmpty();

    archive.flush();
    cluster.world.runFor(SECOND);
    assertThat(recover().broken()).isEmpty();
    assertThat(node.segments()).doesNotContainKeys(original.logFile(), rewritten(1).logFile());
  }

  /** A repair may bring back the files that a rewrite has just replaced. */
  @Test
  void aCheckpointDeletesNoFileOfALaterOneThatIsWaiting() {
    swap(original, rewritten(1));
    archive.flush();
    swap(rewritten(1), original);
    archive.flush();
    swap(original, rewritten(2));
    cluster.world.runFor(61 * SECOND);

    assertThat(recover().broken()).isEmpty();
  }

  private Segment rewritten(int version) {
    return new Segment(original.number(), 1, true, version, 0, version, version);
  }

  private void swap(Segment old, Segment fresh) {
    Swap swap = new Swap(archive, List.of(old), List.of(fresh));
    fresh.parts().forEach(it -> archive.folder().write(it.name(), 0, new byte[(int) it.bytes()]));
    archive.folder().sync(() -> swap.commit(_ -> {}));
    cluster.await("the swap", () -> archive.holds(fresh));
  }

  private Recovery recover() {
    return node.read(files -> new Recovery(LOG, 1, files));
  }
}
