package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller, and some of a partitioned copy's logs, lose what two of their disks had. */
class PartitionsAfterARollbackTest {
  private static final String COPY = "orders.partitions";
  private static final int COUNT = 7;

  private final SimCluster cluster = SimCluster.launch(World.scripted(), COUNT, 1, Tuning.DEFAULT);
  private final SimAdmin admin = cluster.admin();

  @ParameterizedTest(name = "the snapshots have the copy: {0}")
  @ValueSource(booleans = {true, false})
  void thePartitionsStayAndEachThatLostAMessageRefusesTheNext(boolean isOlder) {
    cluster.awaitWhole();
    admin.createTopic("orders", COUNT, TopicSettings.DEFAULT);
    var create = new Operation.CreatePartitions("orders", COUNT, Partitioner.KEY);
    if (isOlder) {
      admin.call(create, Result.Done.class);
    }
    Rollback rollback = new Rollback(cluster);
    if (!isOlder) {
      admin.call(create, Result.Done.class);
    }
    cluster.world().runFor(SECOND);
    List<LaneInfo> partitions = admin.openLanes(COPY);
    for (int i = 0; i < COUNT; i++) {
      assertThat(write(partitions.get(i), i, 0)).isEqualTo(new Result.Written());
    }
    cluster.world().runFor(3 * SECOND);
    List<SimNode> others = List.copyOf(cluster.nodes().subList(3, COUNT));
    others.forEach(it -> it.machine().kill());
    rollback.goBack();
    cluster.world().runFor(8 * SECOND);
    others.forEach(SimNode::start);
    cluster.world().runFor(30 * SECOND);
    cluster.awaitWhole();

    assertThat(admin.view().only(it -> it.name().equals(COPY)).lanes()).isEqualTo(partitions);
    int gaps = 0;
    for (int i = 0; i < COUNT; i++) {
      Result next = write(partitions.get(i), i, 1);
      int stored = admin.read(partitions.get(i).id()).size();
      if (next instanceof Result.Failed failed) {
        assertThat(failed.problem().message()).isEqualTo(StandbyWrite.Copy.AFTER_A_GAP);
        gaps++;
      }
      assertThat(stored).isEqualTo(next instanceof Result.Written ? 2 : 0);
    }
    assertThat(gaps).isBetween(1, COUNT - 1);
  }

  /** One message, from a source lane of the partition's own. */
  private Result write(LaneInfo lane, int partition, long offset) {
    byte[] record =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(
                i ->
                    Records.encode(
                        new MessageId(1 + partition, offset), Message.of("k" + i, "", new byte[1])))
            .filter(it -> Partitioner.KEY.partitionOf(it, 0, it.length, COUNT) == partition)
            .findFirst()
            .orElseThrow();
    var copy =
        new StandbyWrite.Copy(
            lane.id(),
            1 + partition,
            Range.ALL,
            offset,
            offset + 1,
            List.of(offset),
            List.of(ByteSlice.of(record)));
    return admin.call(new Operation.WriteStandby(lane.id(), COPY, List.of(copy)));
  }
}
