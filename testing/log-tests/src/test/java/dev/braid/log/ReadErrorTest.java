package dev.braid.log;

import static dev.braid.log.Cluster.ROOMY;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.model.NodeReport.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads may fail for a while on disks that have lost nothing, as when they share a controller. */
class ReadErrorTest {
  private static final String SEGMENT = "0000000001.log";

  private final Cluster cluster = new Cluster(ROOMY);
  private final List<Node> two = List.of(cluster.node(1), cluster.node(2));

  @ParameterizedTest(name = "for {0} s")
  @ValueSource(ints = {0, 1, 600})
  void aLogGoesOnOnceTwoRunningReplicasCanReadAgain(int seconds) {
    cluster.write(20);
    two.forEach(node -> failReads(node, SEGMENT, true));
    two.forEach(ReadErrorTest::meetTheError);
    cluster.world.runFor(seconds * SECOND);
    two.forEach(node -> failReads(node, SEGMENT, false));

    cluster.write(1);
    cluster.awaitAgreement();
  }

  @ParameterizedTest
  @ValueSource(strings = {SEGMENT, Checkpoint.FILE, "term", "epochs"})
  void aLogGoesOnOnceAllItsRestartedReplicasCanReadAgain(String file) {
    cluster.write(20);
    cluster.nodes.forEach(node -> node.machine.kill());
    cluster.nodes.forEach(node -> failReads(node, file, true));
    cluster.nodes.forEach(Node::start);
    cluster.world.runFor(60 * SECOND);
    assertThat(cluster.node(1).replica.report().detail()).contains("cannot read");
    cluster.nodes.forEach(node -> failReads(node, file, false));

    cluster.write(1);
    cluster.awaitAgreement();
  }

  @Test
  void aBadSectorIsGivenUpOnceTwoOthersAreIntact() {
    cluster.write(20);
    two.forEach(node -> failReads(node, SEGMENT, true));
    two.forEach(ReadErrorTest::meetTheError);
    cluster.world.runFor(10 * SECOND);
    failReads(cluster.node(2), SEGMENT, false);
    cluster.await("the cut", () -> cluster.node(1).count("log.damage_at_recovery") == 1);
    failReads(cluster.node(1), SEGMENT, false);

    cluster.write(1);
    cluster.awaitAgreement();
  }

  /** The files alone would pass for a torn tail. */
  @Test
  void aReplicaThatThenLacksItsLastEntryCannotBeVouchedFor() {
    Node damaged = cluster.node(2);
    cluster.isolate(cluster.node(3));
    cluster.write(20);
    cluster.node(1).machine.kill();
    cluster.heal();
    int size = damaged.read(files -> (int) files.size(SEGMENT));
    damaged.disk.spoil("log", SEGMENT, size - Node.FRAME_BYTES, size, false);
    meetTheError(damaged);
    cluster.world.runFor(SECOND);
    damaged.run(damaged.replica::vouch);
    cluster.world.runFor(5 * SECOND);

    assertThat(damaged.role()).isEqualTo(Role.WAITING);
  }

  private static void meetTheError(Node node) {
    node.run(() -> node.replica.reportDamage(1, SEGMENT));
  }

  private static void failReads(Node node, String file, boolean fail) {
    node.disk.spoil("log", file, 0, fail ? Integer.MAX_VALUE : 0, true);
  }
}
