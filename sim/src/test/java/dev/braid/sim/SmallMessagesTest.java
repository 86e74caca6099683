package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Send;
import dev.braid.log.Segment;
import dev.braid.log.disk.Files;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import org.junit.jupiter.api.Test;

/** A segment's index is on the heap until it has closed, and may be nearly as large as it is. */
class SmallMessagesTest {
  private static final int MESSAGES = 300_000;

  private int saved;

  @Test
  void aSegmentClosesByItsMessagesLongBeforeItsBytes() {
    SimCluster cluster = SimCluster.start(1);
    cluster.admin().createTopic("ticks", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimProducer producer = cluster.producer("ticks");
    for (int i = 0; i < MESSAGES; i++) {
      byte[] record = Records.encode(new MessageId(7, i), Message.of("" + i % 97, "", new byte[0]));
      producer.core().send(new Counted(record));
      if (i % 200 == 0) {
        cluster.world().runFor(5 * MILLISECOND);
      }
    }
    cluster.await("all are saved", () -> saved == MESSAGES);

    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    assertThat(
            disk.folders().stream().map(it -> ((Files) disk.open(it)).size(Segment.indexFile(1))))
        .anyMatch(bytes -> bytes > 0 && bytes < 7_000_000);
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
