package dev.braid.log;

import static dev.braid.log.Cluster.CRAMPED;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The leader forgets entries every 100 ms, so a refill must be followed up at once. */
class BusyRefillTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNewReplicaCatchesUpWithABusyLog(long seed) {
    Cluster cluster = new Cluster(seed, 3, CRAMPED);
    Node leader = cluster.node(1);
    Node fresh = cluster.add();
    cluster.write(100);
    cluster.offer(Integer.MAX_VALUE);
    cluster.want(List.of(leader, cluster.node(2), fresh));
    fresh.start();
    cluster.world.runFor(3 * SECOND);

    assertThat(leader.replica.voters()).contains(fresh.id);
  }
}
