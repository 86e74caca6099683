package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that is nearly full holds deleted messages, and needs room in order to remove them. */
class TightDiskTest {
  private static final long KIB = 1 << 10;
  private static final long RESERVE = Tuning.DEFAULT.diskReserveBytes();
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(128 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);

  private SimCluster cluster;
  private World world;
  private SimNode last;
  private SimDisk disk;

  /** Its disk has room for all that its peers hold, but not for that and its garbage too. */
  @ParameterizedTest
  @ValueSource(longs = {-500, 500, 20_000})
  void aReturningNodeFreesItsGarbageToMakeRoomForARefill(long availableKib) {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks", "views");
    write(600, 2_000, "clicks");
    last.machine().kill();
    delete("clicks");
    write(300, 2_000, "views");
    delete("views");
    createTopics("orders");
    write(200, 2_000, "orders");
    world.runFor(20 * SECOND);

    disk.leaveFree(RESERVE + availableKib * KIB);
    last.start();

    assertThatItCatchesUp(1_100);
  }

  /** The peers have merged its segments with later ones, so it cannot replace them one by one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void aFullNodeCatchesUpThoughItsPeersHaveMergedPastItsEnd(int laterMessages) {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks", "orders");
    SimProducer audit = cluster.producer("audit");
    SimProducer clicks = cluster.producer("clicks");
    for (int i = 0; i < 600; i++) {
      if (i == 200) {
        last.machine().kill();
      }
      if (i % 6 == 0) {
        audit.send("a" + i, "");
      }
      clicks.send("c" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    awaitSaved();
    delete("clicks");
    write(laterMessages, 0, "orders");
    world.runFor(20 * SECOND);

    disk.leaveFree(RESERVE - 100 * KIB);
    last.start();

    assertThatItCatchesUp(100 + laterMessages);
  }

  /** The same, but the trims come after the peers' last checkpoint, and no segment closes again. */
  @Test
  void aFullNodeCatchesUpWithALogThatIsIdleSinceItsTrims() {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks");
    write(200, 0, "clicks");
    last.machine().kill();
    write(400, 0, "clicks");
    createTopics("orders");
    write(100, 0, "orders");
    world.runFor(310 * SECOND); // The open segments close.
    delete("clicks");
    world.runFor(20 * SECOND);

    disk.leaveFree(RESERVE - 100 * KIB);
    last.start();

    assertThatItCatchesUp(700);
  }

  /** Another program has used most of the reserve. A write to a full disk blocks later deletes. */
  @Test
  void aFullFollowerFetchesNoMoreThanItsDiskCanHold() {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks");
    write(300, 20_000, "clicks");
    disk.leaveFree(40 * KIB);
    world.runFor(2 * SECOND);
    write(20, 20_000, "clicks");
    delete("clicks");
    world.runFor(20 * SECOND);
    delete("audit");
    world.runFor(20 * SECOND);

    assertThat(disk.usedBytes()).isLessThan(1_000 * KIB);
  }

  /** Six replicas share each disk, and its reserve is four segments, as it is by default. */
  @Test
  void replicasThatShareAFullDiskDoNotAllRewriteAtOnce() {
    long segment = 1_024 * KIB;
    start(
        new LogSettings((int) segment, 32_768, 64 << 10, 4 << 20, 4 << 20, false),
        new Tuning(2, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 4 * segment));
    createTopics("audit", "clicks");
    write(900, 0, "clicks");
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(4 * segment - 10 * KIB));
    world.runFor(SECOND);
    delete("audit");
    world.runFor(20 * SECOND);
    cluster.admin().start(new Operation.DeleteTopic("clicks"), _ -> {});
    world.runFor(20 * SECOND);

    assertThat(cluster.nodes()).allMatch(node -> node.machine().disk().usedBytes() < segment);
  }

  /** What a segment retains is over a quarter of the free space, and under half. */
  @Test
  void aFullFollowerWithLittleOfItsReserveLeftFreesItsShare() {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks");
    write(300, 20_000, "clicks");
    long used = disk.usedBytes();
    disk.leaveFree(220 * KIB);
    world.runFor(2 * SECOND);
    delete("clicks");
    world.runFor(60 * SECOND);

    assertThat(disk.usedBytes()).isLessThan(used * 6 / 10);
  }

  /** Six replicas each need a file of 1 MiB, and the disk has room for three. */
  @Test
  void norDoTheyAllRepairAtOnce() {
    long segment = 1_024 * KIB;
    start(
        new LogSettings((int) segment, 32_768, 64 << 10, 4 << 20, 4 << 20, false),
        new Tuning(2, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, 4 * segment));
    createTopics("audit", "clicks");
    write(900, 0, "clicks");
    last.machine().kill();
    disk.folders().stream()
        .filter(it -> it.matches("log-[1-9]-.*"))
        .forEach(it -> disk.spoil(it, Segment.logFile(1), 0, 4, false));
    disk.leaveFree(3 * segment + segment / 2);
    last.start();

    assertThat(world.runUntil(() -> disk.freeBytes() < segment / 4, 30 * SECOND)).isFalse();
    assertThat(cluster.marks()).containsEntry("log.file_repaired", 6L);
  }

  /** What a rewrite replaces is deleted only after a checkpoint, which waits for the log's sync. */
  @Test
  void rewritesDoNotFillTheReserveWhileOneSyncIsSlow() {
    long reserve = 1_024 * KIB;
    start(SMALL, new Tuning(1, 4_000_000, 80_000, 40 << 20, 30_000, 120_000, 30_000, reserve));
    createTopics("audit", "clicks");
    write(300, 20_000, "clicks");
    world.runFor(2 * SECOND);
    disk.steadySyncTime(20 * SECOND);
    write(20, 0, "clicks");
    world.runFor(2 * SECOND);
    disk.steadySyncTime(MILLISECOND);
    disk.leaveFree(reserve - 20 * KIB);
    cluster.admin().start(new Operation.DeleteTopic("clicks"), _ -> {});

    assertThat(world.runUntil(() -> disk.freeBytes() < reserve / 4, 60 * SECOND)).isFalse();
    assertThat(disk.freeBytes()).isGreaterThan(2 * reserve);
  }

  /** An earlier version could drop a segment by mistake. Its room has since been taken. */
  @Test
  void aHoleIsFilledOnAFullDisk() {
    start(SMALL, Tuning.DEFAULT);
    createTopics("audit", "clicks");
    write(100, 0, "clicks");
    world.runFor(SECOND);
    disk.folders().stream().filter(it -> it.matches("log-[1-9]-.*")).forEach(this::dropOldest);
    world.runFor(10 * MILLISECOND);
    last.machine().kill();
    last.start();
    cluster.nodes().forEach(node -> node.machine().disk().leaveFree(RESERVE - 500 * KIB));
    world.runFor(60 * SECOND);

    assertThat(cluster.marks()).containsKey("log.hole_found");
    assertThat(last.broker().report().replicas()).allMatch(it -> it.detail().isEmpty());
  }

  private void dropOldest(String log) {
    Folder folder = disk.open(log);
    Checkpoint whole =
        ((Files) folder).readAll(Checkpoint.FILE).flatMap(Checkpoint::decode).orElseThrow();
    List<Segment> rest = whole.segments().subList(1, whole.segments().size());
    SmallFile.replace(folder, Checkpoint.FILE, whole.withSegments(rest).encode(Format.CURRENT));
  }

  private void start(LogSettings log, Tuning tuning) {
    cluster = SimCluster.start(3, log, tuning);
    world = cluster.world();
    last = cluster.nodes().getLast();
    disk = last.machine().disk();
  }

  private void assertThatItCatchesUp(int auditMessages) {
    world.runFor(30 * SECOND);
    cluster.awaitWhole();
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      assertThat(
              cluster.admin().openLanes("audit").stream()
                  .flatMap(lane -> cluster.admin().read(lane.id()).stream()))
          .hasSize(auditMessages);
      node.start();
      cluster.awaitWhole();
    }
  }

  private void createTopics(String... topics) {
    for (String topic : topics) {
      cluster.admin().createTopic(topic, 6, FIXED);
    }
  }

  /** Messages of 20 KB to a topic, and as many to the audit topic, which shares its segments. */
  private void write(int count, int auditBytes, String topic) {
    SimProducer audit = cluster.producer("audit");
    SimProducer other = cluster.producer(topic);
    for (int i = 0; i < count; i++) {
      audit.send("a" + i, "", auditBytes);
      other.send("c" + i, "", 20_000);
      world.runFor(10 * MILLISECOND);
    }
    awaitSaved();
  }

  private void awaitSaved() {
    cluster.await("all are answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.history().sends()).allMatch(Sent::isSaved);
  }

  private void delete(String topic) {
    cluster.admin().call(new Operation.DeleteTopic(topic), Result.Done.class);
  }
}
