package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.core.producer.Send;
import dev.braid.log.LogSettings;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A producer sends a message whose value holds bytes that look like entries of the log, and the
 * power fails while that is being written. No disk is damaged, and nothing that was synced is lost.
 *
 * <p>Recovery searches what follows a torn entry's start for a frame that says that this node had
 * synced it. If it took the producer's for one, it would call the disk damaged, and the log would
 * stay stopped for every topic in it.
 *
 * <p>The control sends the same bytes with a wrong checksum in each frame.
 */
class FramesInMessagesTest {
  private static final int POWER_CUTS = 60;

  @ParameterizedTest(name = "{0} nodes; the frames have right checksums: {1}")
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void aPowerCutAloneStopsNoLog(int nodes, boolean stamped) {
    List<Integer> stopped =
        IntStream.rangeClosed(1, POWER_CUTS)
            .filter(seed -> !recovers(seed, nodes, stamped))
            .boxed()
            .toList();

    assertThat(stopped).as("the seeds in which the log stayed stopped").isEmpty();
  }

  private static boolean recovers(int seed, int nodes, boolean stamped) {
    World world = World.scripted(seed);
    SimCluster cluster = SimCluster.start(world, nodes, LogSettings.DEFAULT, Tuning.DEFAULT);
    TopicSettings fixed = TopicSettings.DEFAULT.withSplitting(false);
    cluster.admin().createTopic("orders", 1, fixed);
    cluster.admin().createTopic("uploads", 1, fixed);
    SimProducer orders = cluster.producer("orders");
    SimProducer uploads = cluster.producer("uploads");
    Sent before = orders.send("merchant", "order");
    cluster.await("it is saved", before::isSaved);
    world.runFor(SECOND);

    cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(50 * MILLISECOND));
    send(uploads, frames(stamped));
    world.runFor(15 * MILLISECOND);
    uploads.crash();
    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(node -> node.machine().disk().steadySyncTime(MILLISECOND));
    cluster.nodes().forEach(SimNode::start);
    world.runFor(20 * SECOND);
    cluster.nodes().forEach(cluster.admin()::vouch);
    world.runFor(20 * SECOND);

    return cluster.isWhole();
  }

  /** It knows nothing of the cluster: it guesses at logs 1 to 3, and at how long they are. */
  private static byte[] frames(boolean stamped) {
    ByteWriter value = new ByteWriter();
    for (int copy = 0; copy < 300; copy++) {
      for (int log = 1; log <= 3; log++) {
        for (long index = 100; index <= 1_000_000; index *= 10) {
          ByteWriter out = new ByteWriter().int32(0).int32(Entry.HEADER_BYTES).int32(log);
          out.int64(index).int32(1).int32(1).int64(0).int8(0).int8(0);
          for (int node = 1; node <= 3; node++) {
            out.int32(node).int32(1);
          }
          byte[] frame = stamped ? Checksum.stamp(out.finish()) : out.finish();
          value.raw(frame, 0, frame.length);
        }
      }
    }
    return value.finish();
  }

  private static void send(SimProducer producer, byte[] value) {
    byte[] record = Records.encode(new MessageId(7, 0), Message.of("file", "", value));
    producer
        .core()
        .send(
            new Send(record, Long.MAX_VALUE) {
              @Override
              protected void saved() {}

              @Override
              protected void failed(String reason) {}
            });
  }
}
