package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.log.store.Checkpoint;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quiet log would take years to fill a segment, and only a restart reads the open one. */
class OldSegmentTest {
  private static final long TWO_HOURS = 7_200 * SECOND;

  @ParameterizedTest
  @ValueSource(strings = {"0000000001.log", Checkpoint.FILE})
  void damageDoesNotGatherUnseenUntilTheNextRestart(String file) {
    Cluster cluster = new Cluster(ROOMY);
    cluster.write(20);
    for (Node node : List.of(cluster.node(1), cluster.node(2))) {
      node.disk.spoil("log", file, 0, 4, false);
      cluster.world.runFor(TWO_HOURS);
    }
    cluster.nodes.forEach(node -> node.machine.kill());
    cluster.nodes.forEach(Node::start);

    cluster.write(1);
    cluster.awaitAgreement();
  }
}
