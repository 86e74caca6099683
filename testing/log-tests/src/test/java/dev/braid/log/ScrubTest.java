package dev.braid.log;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Files;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that nothing would read until a restart must not gather on a majority. */
class ScrubTest {
  private static final String FIRST = Segment.logFile(1);

  @ParameterizedTest
  @CsvSource({
    "epochs, FLIPPED_BIT",
    "term, TRUNCATED",
    "checkpoint, DELETED",
    "checkpoint, UNREADABLE",
    "0000000001.log, DELETED"
  })
  void aFileThatGoesBadOnEachNodeInTurnCostsNothing(String name, SimDisk.Damage damage) {
    Cluster cluster = new Cluster(Cluster.ROOMY);
    cluster.write(20);
    for (Node node : cluster.nodes) {
      assertThat(node.disk.damage(damage, (_, file) -> file.equals(name))).isTrue();
      cluster.world.runFor(15 * SECOND);
      assertThat(node.count("log.file_damaged") + node.count("log.damage_in_tail")).isPositive();
    }
    cluster.nodes.forEach(node -> node.machine.kill());
    cluster.nodes.forEach(Node::start);
    cluster.write(1);
    cluster.awaitAgreement();
  }

  @Test
  void aRefilledDiskIsNotCalledDamaged() {
    Cluster cluster = new Cluster(Cluster.CRAMPED);
    cluster.write(200);
    Node node =
        cluster.nodes.stream()
            .filter(it -> it != cluster.leader().orElseThrow())
            .findAny()
            .orElseThrow();
    node.machine.kill();
    node.disk.wipe();
    node.start();
    cluster.write(1);
    cluster.awaitAgreement();
    cluster.world.runFor(15 * SECOND);
    assertThat(node.count("log.file_damaged")).isZero();
  }

  @Test
  void anOpenSegmentIsMissedThoughALaterWriteHasMadeItsFileAgain() {
    Cluster cluster = new Cluster(Cluster.ROOMY);
    cluster.write(20);
    cluster.node(2).disk.damage(SimDisk.Damage.DELETED, (_, file) -> file.equals(FIRST));
    cluster.write(20);
    cluster.world.runFor(15 * SECOND);
    assertThat(cluster.node(2).segments()).isEqualTo(cluster.node(1).segments());
  }

  @ParameterizedTest(name = "{0} of them cannot be read")
  @ValueSource(ints = {0, 1})
  void threeCopiesThatAreDamagedInOtherPlacesAreMended(int unreadable) {
    Cluster cluster = new Cluster(new LogSettings(600_000, 32_768, 500, 100 << 20, 4 << 20, false));
    cluster.write(6_100);
    cluster.world.runFor(SECOND);
    Segment.Part part = cluster.node(1).replica.archive().durable().parts().getFirst();
    for (int i = 0; i < 3; i++) {
      int at = i == 2 ? 300_000 : i * 10_000;
      cluster.node(i + 1).disk.spoil("log", FIRST, at, at + 4_096, i < unreadable);
    }
    cluster.world.runFor(60 * SECOND);
    assertThat(cluster.nodes).allMatch(node -> node.read(files -> part.isIn(files, FIRST)));
  }

  @Test
  void aStartDeletesNoFileOfAnUnknownKind() {
    Cluster cluster = new Cluster(Cluster.ROOMY);
    Node node = cluster.node(2);
    node.machine.kill();
    node.tamper(
        folder -> List.of("notes", "term.draft").forEach(it -> folder.write(it, 0, new byte[1])));
    node.start();
    cluster.write(1);
    cluster.awaitAgreement();
    assertThat(node.<List<String>>read(Files::list)).contains("notes").doesNotContain("term.draft");
  }
}
