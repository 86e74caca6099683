package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.core.producer.Send;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A segment's index is on the heap until it has closed, and may be nearly as large as it is. */
class SmallMessagesTest {
  private static final long MOST_INDEX_BYTES = 7_000_000;

  private int saved;

  @Test
  void aSegmentClosesByItsMessagesLongBeforeItsBytes() {
    SimCluster cluster = SimCluster.start(1);
    save(cluster, 300_000);

    assertThat(largestIndexBytes(cluster)).isBetween(1L, MOST_INDEX_BYTES);
  }

  /** Each node is left with twelve replicas, where its share was nine. */
  @Test
  void itClosesSoonerOnNodesThatHaveInheritedReplicas() {
    SimCluster cluster =
        SimCluster.start(
            4,
            LogSettings.DEFAULT,
            new Tuning(3, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 256 << 20));
    cluster.admin().call(new Operation.DrainNode(4, true), Result.Done.class);
    cluster.world().runFor(60 * SECOND);
    save(cluster, 300_000);

    assertThat(largestIndexBytes(cluster)).isBetween(1L, MOST_INDEX_BYTES * 9 / 12);
  }

  /** A merge holds the index of its result on the heap. */
  @Test
  void suchSegmentsAreNotMergedAgain() {
    LogSettings large = new LogSettings(1 << 30, 32_768, 4 << 20, 100 << 20, 4 << 20, false);
    SimCluster cluster = SimCluster.start(1, large, Tuning.DEFAULT);
    save(cluster, 900_000);
    cluster.world().runFor(90 * SECOND);

    assertThat(largestIndexBytes(cluster)).isBetween(1L, MOST_INDEX_BYTES);
  }

  private void save(SimCluster cluster, int messages) {
    cluster.admin().createTopic("ticks", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("ticks");
    for (int i = 0; i < messages; i++) {
      byte[] record = Records.encode(new MessageId(7, i), Message.of("" + i % 97, "", new byte[0]));
      producer.core().send(new Counted(record));
      if (i % 200 == 0) {
        cluster.world().runFor(5 * MILLISECOND);
      }
    }
    cluster.await("all are saved", () -> saved == messages);
  }

  private static long largestIndexBytes(SimCluster cluster) {
    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    return disk.folders().stream()
        .map(it -> (Files) disk.open(it))
        .flatMap(
            files -> files.list().stream().filter(it -> it.endsWith(".index")).map(files::size))
        .reduce(0L, Math::max);
  }

  private final class Counted extends Send {
    Counted(byte[] record) {
      super(record, Long.MAX_VALUE);
    }

    @Override
    protected void saved() {
      saved++;
    }

    @Override
    protected void failed(String reason) {}
  }
}
