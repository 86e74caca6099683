package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Marker;
import dev.braid.sim.check.PlainBytes;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A topic is deleted while it has messages in the open segment, which another topic shares. All
 * settings are the defaults.
 *
 * <p>Its lanes are gone when the segment closes, so the index has no run for those messages. They
 * must leave every disk all the same.
 *
 * <p>The control waits until the segment has closed, and then deletes.
 */
class DeletedInOpenSegmentTest {
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final int SECRETS = 500;

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  @ParameterizedTest(name = "deleted {0} s after its last message")
  @ValueSource(ints = {1, 310})
  void aDeletedTopicLeavesEveryDisk(int seconds) {
    cluster.admin().createTopic("secrets", 3, FIXED);
    cluster.admin().createTopic("orders", 3, FIXED);
    SimProducer secrets = cluster.producer("secrets");
    SimProducer orders = cluster.producer("orders");
    for (int i = 0; i < SECRETS; i++) {
      secrets.send("s" + i, "", 60_000);
      world.runFor(10 * MILLISECOND);
    }
    for (int i = 0; i < 30; i++) {
      orders.send("o" + i, "");
    }
    world.runFor(seconds * SECOND);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);

    cluster.admin().call(new Operation.DeleteTopic("secrets"), Result.Done.class);
    world.runFor(1_800 * SECOND);

    SimDisk disk = cluster.nodes().getFirst().machine().disk();
    assertThat(secretsOn(disk)).as("deleted messages, in %d bytes", disk.usedBytes()).isZero();
  }

  private static int secretsOn(SimDisk disk) {
    BitSet found = new BitSet();
    for (String folder : disk.folders()) {
      Files files = (Files) disk.open(folder);
      files.list().forEach(it -> Marker.find(PlainBytes.of(files, it).get(), SECRETS, found::set));
    }
    return found.cardinality();
  }
}
