package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.Checksum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** MicroRaft keeps its log in a ring of fixed size, and logs the exceptions of its tasks. */
class RingTest {
  private static final int TERM_AT = 20;

  @Test
  void aLogResumesAfterMoreFruitlessTermsThanTheRingHolds() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.lose = letter -> letter.message() instanceof LogMessage.Appended;
    cluster.world.runFor(600 * SECOND);
    assertThat(cluster.node(1).replica.report().lastIndex()).isGreaterThan(500);
    cluster.node(2).machine.kill();
    cluster.node(2).start();

    cluster.heal();

    cluster.write(200);
    cluster.awaitAgreement();
  }

  @Test
  void aLeaderKeepsItsTermWhileItsOnlyFollowerRefills() {
    Cluster cluster = new Cluster(CRAMPED);
    cluster.isolate(cluster.node(3));
    cluster.write(300);
    cluster.node(2).machine.kill();
    cluster.lose = letter -> letter.message() instanceof LogMessage.Chunk;

    cluster.world.runFor(30 * SECOND);

    assertThat(cluster.node(1).replica.term()).isOne();
  }

  /** MicroRaft throws at an entry whose term is lower than the last one's. */
  @Test
  void anExceptionInOneOfItsTasksStopsTheNode() {
    Cluster cluster = new Cluster(ROOMY);
    Node follower = cluster.node(2);
    List<Throwable> panics = new ArrayList<>();
    follower.machine.onPanic(panics::add);
    List<LogMessage.Append> held = new ArrayList<>();
    cluster.lose =
        letter ->
            letter.to() == follower
                && letter.message() instanceof LogMessage.Append append
                && !append.frames().isEmpty()
                && held.add(append);
    cluster.write(1);
    byte[] frame = held.getFirst().frames().getFirst();
    Checksum.stamp(ByteBuffer.wrap(frame).putInt(TERM_AT, 0).array());

    cluster.deliver(new Cluster.Letter(cluster.node(1), follower, held.getFirst()));
    cluster.world.runFor(10 * MILLISECOND);

    assertThat(follower.isUp()).isFalse();
    assertThat(panics.getFirst()).hasMessageContaining("its term is lower");
  }
}
