package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.LogInfo;
import dev.braid.sim.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator turns replacement off, with the largest number that the setting takes. */
class NeverReplacedTest {
  @Test
  void aStoppedNodeKeepsItsReplicas() {
    Tuning never =
        new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, Long.MAX_VALUE, 256 << 20);
    SimCluster cluster = SimCluster.start(4, LogSettings.DEFAULT, never);
    List<?> before = cluster.admin().view().logs().stream().map(LogInfo::wanted).toList();

    cluster.nodes().getLast().machine().kill();
    cluster.world().runFor(60 * SECOND);

    assertThat(cluster.admin().view().logs()).map(LogInfo::wanted).isEqualTo(before);
  }
}
