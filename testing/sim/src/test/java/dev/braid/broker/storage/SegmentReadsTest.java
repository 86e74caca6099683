package dev.braid.broker.storage;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.log.ReplicaContext;
import dev.braid.log.Segment;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Host;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log of one replica, whose first segment has been closed and dropped. */
class SegmentReadsTest {
  private final World world = new World(1);
  private final Machine machine = world.machine("node");
  private final Host host = machine.boot();
  private final ReplicaId self = new ReplicaId(1, 0);
  private final ReplicaContext context =
      new ReplicaContext(
          1, self, host, LogSettings.DEFAULT, new Marks(), _ -> "node", (_, _, _) -> {});
  private final Replica replica = new Replica(context, machine.disk(), "log", new KeepsNothing());
  private int recoveries;

  @BeforeEach
  void dropTheFirstSegment() {
    replica.direct(LogInfo.founding(1, List.of(self)), 1);
    run(replica::start);
    for (int closed = 0; closed < 2; closed++) {
      run(replica::closeSegment);
      run(() -> replica.propose(ByteWriter.holding(new byte[8])));
    }
    assertThat(replica.archive().latest().segments())
        .extracting(Segment::number)
        .containsExactly(2);
  }

  @Test
  void aReadThatSucceedsHasItsValue() {
    assertThat(read(_ -> "page").found()).contains("page");
  }

  @Test
  void aFileThatHasBeenDroppedIsNoDamage() {
    assertThat(failToRead(1)).isInstanceOf(ReadResult.Retry.class);
    assertThat(recoveries).isEqualTo(1);
  }

  @Test
  void aFileInUseIsDamagedAndTheReplicaIsTold() {
    assertThat(failToRead(3)).isInstanceOf(ReadResult.Damaged.class);
    assertThat(recoveries).isEqualTo(2);
  }

  private ReadResult<String> failToRead(int segment) {
    return read(
        _ -> {
          throw new UnreadableException(segment, Segment.logFile(segment));
        });
  }

  private ReadResult<String> read(Function<Files, String> task) {
    List<ReadResult<String>> results = new ArrayList<>();
    run(() -> SegmentReads.run(replica, task, results::add));
    assertThat(results).hasSize(1);
    return results.getFirst();
  }

  private void run(Runnable task) {
    host.loop().execute(task);
    world.runFor(10 * SECOND);
  }

  private final class KeepsNothing implements StateMachine {
    @Override
    public void restore(byte[] state, int format) {
      recoveries++;
    }

    @Override
    public void apply(Entry entry, byte[] frame) {}

    @Override
    public Archive.Snapshot snapshot(int segment) {
      return new Archive.Snapshot(new byte[0], List.of(), _ -> false);
    }

    @Override
    public void onLeading() {}

    @Override
    public void onDeposed() {}

    @Override
    public void onRest() {}
  }
}
