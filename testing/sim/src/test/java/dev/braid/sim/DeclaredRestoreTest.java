package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster keeps its new ID whatever befalls a disk, and serves no earlier client. */
class DeclaredRestoreTest {
  private SimCluster cluster;
  private List<SimDisk.Backup> backups;
  private List<Sent> backedUp;

  private void backUp(int nodes) {
    cluster = SimCluster.start(nodes);
    cluster.admin().createTopic("orders", 4, TopicSettings.DEFAULT);
    backedUp = send(cluster.producer("orders"));
    killAll();
    backups = cluster.nodes().stream().map(it -> it.machine().disk().backUp()).toList();
    startAll();
  }

  @ParameterizedTest(name = "{0} nodes")
  @ValueSource(ints = {1, 3})
  void clientsThatRanOnAreShutOut(int nodes) {
    backUp(nodes);
    SimProducer stale = cluster.producer("orders");
    SimGroup group = cluster.group("orders", "ledger");
    cluster.worker(group);
    cluster.await("it has read the backup", group::hasCaughtUp);

    restore();
    cluster
        .admin()
        .call(
            new Operation.EnsureGroup("orders", "ledger", GroupSettings.DEFAULT),
            Result.Done.class);
    List<Sent> refused = send(stale);
    List<Sent> later = send(cluster.producer("orders"));
    cluster.world().runFor(10 * SECOND);

    assertThat(refused).noneMatch(Sent::isSaved);
    assertThat(group.hasCaughtUp()).isFalse();
    assertThat(cluster.readAll())
        .containsAll(backedUp)
        .containsAll(later)
        .doesNotContainAnyElementsOf(refused);
  }

  @ParameterizedTest(name = "{0} nodes lose the file {1}")
  @CsvSource({"1, directory", "3, directory", "3, cluster"})
  void theIdOutlivesEitherFile(int nodes, String lost) {
    backUp(nodes);
    long id = restore();

    killAll();
    cluster.nodes().forEach(it -> damage(it, lost));
    startAll();

    assertThatAllAreIn(id);
  }

  @ParameterizedTest
  @EnumSource(names = {"FLIPPED_BIT", "DELETED", "UNREADABLE"})
  void andDamageBeforeTheFirstStart(SimDisk.Damage damage) {
    backUp(1);
    killAll();
    long id = Restore.declare(cluster, cluster.nodes());
    cluster.nodes().getFirst().machine().disk().damage(damage, (_, file) -> file.equals("cluster"));
    startAll();
    assertThatAllAreIn(id);
  }

  @Test
  void andDamageToEachOfItsFilesInTurn() {
    backUp(1);
    long id = restore();
    for (String file : List.of("directory", "cluster", "cluster-copy")) {
      damage(cluster.nodes().getFirst(), file);
      cluster.world().runFor(10 * SECOND);
    }
    killAll();
    startAll();
    assertThatAllAreIn(id);
  }

  @Test
  void aNodeThatCannotReadTheIdDoesNotRunUnderTheOldOne() {
    backUp(1);
    killAll();
    Restore.declare(cluster, cluster.nodes());
    List.of("cluster", "cluster-copy").forEach(it -> damage(cluster.nodes().getFirst(), it));
    assertThatThrownBy(this::startAll).hasStackTraceContaining("node/cluster is damaged");
  }

  @Test
  void andEveryDiskThatWasGivenIt() {
    backUp(3);
    long id = restore();

    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      node.machine().disk().wipe();
      node.start();
      cluster.awaitWhole();
      cluster.world().runFor(2 * SECOND);
    }
    cluster.addNode();
    cluster.awaitWhole();
    killAll();
    damage(cluster.nodes().getFirst(), "directory");
    startAll();

    assertThatAllAreIn(id);
  }

  /** It founded the old cluster, has never read its ID from a folder, and has only new seeds. */
  @Test
  void aNodeThatRanOnStaysOutUntilItIsEmptied() {
    cluster = SimCluster.start(4);
    SimNode missed = cluster.nodes().getLast();
    List<SimNode> restored = cluster.nodes().subList(0, 3);
    long old = missed.broker().view().clusterId();
    cluster.world().runFor(2 * SECOND);
    restored.forEach(it -> it.machine().kill());
    long id = Restore.declare(cluster, restored);
    restored.forEach(SimNode::start);
    cluster.world().runFor(10 * SECOND);
    assertThat(missed.broker().view().clusterId()).isEqualTo(old);

    missed.machine().kill();
    missed.machine().disk().wipe();
    missed.start();
    cluster.awaitWhole();

    assertThat(missed.broker().view().clusterId()).isEqualTo(id);
  }

  private static void damage(SimNode node, String name) {
    assertThat(
            node.machine()
                .disk()
                .damage(SimDisk.Damage.FLIPPED_BIT, (_, file) -> file.equals(name)))
        .isTrue();
  }

  private void assertThatAllAreIn(long id) {
    assertThat(cluster.nodes()).map(it -> it.broker().view().clusterId()).containsOnly(id);
    cluster.admin().createTopic("refunds", 1, TopicSettings.DEFAULT);
    assertThat(send(cluster.producer("refunds"))).allMatch(Sent::isSaved);
    assertThat(cluster.readAll()).containsAll(backedUp);
  }

  private long restore() {
    killAll();
    cluster.nodes().forEach(it -> it.machine().disk().restore(backups.get(it.id() - 1)));
    long id = Restore.declare(cluster, cluster.nodes());
    startAll();
    return id;
  }

  private List<Sent> send(SimProducer producer) {
    List<Sent> sends = IntStream.range(0, 20).mapToObj(i -> producer.send("m" + i, "")).toList();
    cluster.world().runFor(2 * SECOND);
    return sends;
  }

  private void killAll() {
    cluster.nodes().forEach(it -> it.machine().kill());
  }

  private void startAll() {
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
  }
}
