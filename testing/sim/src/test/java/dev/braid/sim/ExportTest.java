package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.export.Export;
import dev.braid.broker.export.Findings;
import dev.braid.broker.export.StoppedFolder;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.SimDisk.Damage;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An export gives each saved message, in order, or names its lane and offset as lacking. */
class ExportTest {
  private static final String TOPIC = "orders";
  private static final TopicSettings FIXED = TopicSettings.DEFAULT.withSplitting(false);
  private static final LogSettings SMALL =
      new LogSettings(16 << 10, 32_768, 64 << 10, 4 << 20, 4 << 20, false);
  private static final Pattern OFFSETS =
      Pattern.compile("lane (\\d+), offsets (?:from )?(\\d+) (?:to (\\d+)|on):");

  private final List<Sent> sends = new ArrayList<>();
  private final List<Delivery> exported = new ArrayList<>();
  private SimCluster cluster;
  private boolean salvages;
  private boolean vouches = true;
  private World world;
  private SimProducer producer;

  static LongStream seeds() {
    return LongStream.concat(
        LongStream.rangeClosed(1, Long.getLong("braid.exports", 12)), LongStream.of(52));
  }

  /** Nodes stop at different moments of a load with seals and compaction, and files then go bad. */
  @ParameterizedTest
  @MethodSource("seeds")
  void anyFoldersGiveEachSavedMessageOrNameIt(long seed) {
    start(World.scripted(seed), 3 + (int) (seed % 3), 3, FIXED);
    Dice dice = world.dice().fork();
    writeBesideADeletedTopic();
    List<SimNode> nodes = cluster.nodes();
    nodes.forEach(it -> world.after(dice.between(SECOND, 2 * SECOND), it.machine()::losePower));
    while (nodes.stream().anyMatch(SimNode::isRunning)) {
      startASeal(dice);
      send(100);
    }
    List<Sent> saved = sends.stream().filter(Sent::isSaved).toList();
    List<SimDisk.Backup> stopped = backUp();
    nodes.forEach(SimNode::start);
    cluster.awaitWhole();
    world.runFor(3 * SECOND);
    cluster.finish(); // So that the place of each message is known.
    restore(stopped);

    Findings ofAll = export(nodes);
    assertThat(lacks(ofAll)).isEmpty();
    assertThatEachIsGivenOrNamed(saved, ofAll);
    for (int round = 0; round < 40; round++) {
      Stream<SimNode> some = nodes.stream().filter(_ -> dice.chance(0.6));
      try {
        assertThatEachIsGivenOrNamed(
            saved, export(Stream.concat(Stream.of(dice.pick(nodes)), some).toList()));
      } catch (IllegalArgumentException refused) {
        assertThat(refused).hasMessageContaining("know of no topic");
      }
      diskOf(dice.pick(nodes)).damage(dice.pick(List.of(Damage.values())), (_, _) -> true);
    }
  }

  @Test
  void oneDiskGivesAllThatItHoldsAndTwoProveThatWhole() {
    writeAndStop(1_000);

    Findings ofOne = export(nodes(0));
    assertThatAllAreGiven();
    assertThat(ofOne.missing()).isEmpty();
    assertThat(ofOne.unproven()).singleElement().asString().contains("offsets from 1000 on");
    assertThat(export(nodes(0, 0)).unproven()).as("of one disk twice").hasSize(1);
    assertThat(lacks(export(nodes(0, 1)))).isEmpty();
  }

  @Test
  void anOldCopyBesideANodeThatStoppedEarlyProvesNothing() {
    start(World.scripted(), 3, 1, FIXED);
    send(100);
    world.runFor(SECOND);
    SimDisk.Backup old = backUp().getFirst();
    nodes(2).getFirst().machine().losePower();
    send(100);
    stop();
    diskOf(nodes(0).getFirst()).restore(old);
    vouches = false;

    assertThat(export(nodes(0, 2)).unproven()).singleElement().asString().contains("from 100 on");
    assertThat(lacks(export(cluster.nodes()))).isEmpty();
    assertThatAllAreGiven();
  }

  @Test
  void aSupersededDiskGivesWhatItsSuccessorAndTheThirdLack() {
    start(World.scripted(), 3, 1, FIXED);
    SimNode swapped = nodes(0).getFirst();
    send(100);
    world.runFor(SECOND);
    SimDisk.Backup old = diskOf(swapped).backUp();
    nodes(2).getFirst().machine().losePower();
    send(500);
    stop();
    SimDisk.Backup newer = diskOf(swapped).backUp();
    diskOf(swapped).restore(old);
    cluster.nodes().forEach(SimNode::start);
    world.runFor(20 * MILLISECOND);
    cluster.nodes().forEach(it -> it.machine().losePower());
    var _ = export(nodes(0, 2));
    assertThat(exported).hasSizeLessThan(600);

    diskOf(swapped).restore(newer);

    assertThat(export(nodes(0, 2)).missing()).isEmpty();
    assertThatAllAreGiven();
  }

  @Test
  void aBadRecordCostsOnlyItselfAndAnotherDiskSuppliesIt() {
    writeAndStop(1_000);
    diskOf(nodes(0).getFirst()).spoil(laneFolder(), "0000000001.log", 8_000, 8_150, true);

    assertThat(export(nodes(0)).missing()).singleElement().asString().contains("damaged");
    assertThat(exported).hasSizeBetween(997, 999);
    assertThat(lacks(export(nodes(0, 1)))).isEmpty();
    assertThatAllAreGiven();
  }

  @Test
  void compressedSegmentsNeedNoCheckpointAndDamageCostsOnlyItsBlock() {
    start(World.scripted(), 3, 1, FIXED);
    cluster.history().setNoise(0);
    send(1_000);
    world.runFor(70 * SECOND);
    stop();
    String folder = laneFolder();
    assertThat(
            diskOf(nodes(0).getFirst())
                .damage(
                    Damage.FLIPPED_BIT,
                    (in, file) -> in.equals(folder) && file.matches("0+2-1-.*-zstd-.*\\.log")))
        .isTrue();

    assertThat(export(nodes(0)).missing()).singleElement().asString().contains("damaged");
    assertThat(exported).hasSizeBetween(850, 999);
    assertThat(lacks(export(nodes(0, 1)))).isEmpty();
    assertThatAllAreGiven();
    delete("checkpoint");
    export(nodes(0));
    assertThat(exported).hasSizeBetween(700, 999);
  }

  /** The fourth segment's index is the only link to the three before it. */
  @Test
  void aLostIndexHidesNoOtherSegment() {
    writeAndStop(1_000);
    delete("0000000004.index");

    assertThat(export(nodes(0)).missing()).hasSize(1);
    assertThat(exported).hasSizeBetween(850, 999);
  }

  @ParameterizedTest(name = "of {0} messages")
  @ValueSource(ints = {50, 1_000})
  void aLostCheckpointCostsAtMostTheOpenSegment(int count) {
    writeAndStop(count);
    delete("checkpoint");

    Findings findings = export(nodes(0));

    assertThat(exported.size()).isGreaterThan(count * 85 / 100);
    assertThat(findings.missing()).hasSize(exported.size() < count ? 1 : 0);
  }

  @Test
  void salvageGivesTheOpenSegmentOfALostCheckpoint() {
    writeAndStop(1_000);
    delete("checkpoint");
    salvages = true;

    assertThat(export(nodes(0)).missing()).hasSize(1);
    assertThatAllAreGiven();
    assertThat(exported.getLast().offset()).isEqualTo(-1);
  }

  @Test
  void salvageLosesOnlyTheBadEntry() {
    writeAndStop(80);
    diskOf(nodes(0).getFirst()).spoil(laneFolder(), "0000000001.log", 2_000, 2_150, false);
    assertThat(export(nodes(0)).missing()).hasSize(1);
    assertThat(exported).hasSizeLessThan(15);
    salvages = true;

    assertThat(export(nodes(0)).missing()).hasSize(1);
    assertThat(exported)
        .map(it -> it.id().counter())
        .hasSizeBetween(70, 79)
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATED", "DELETED"})
  void aLoneReplicaWhoseEndMayHideDamageProvesNothing(Damage damage) {
    start(World.scripted(), 1, 1, FIXED);
    send(40);
    stop();
    assertThat(lacks(export(nodes(0)))).isEmpty();
    String folder = laneFolder();

    diskOf(nodes(0).getFirst())
        .damage(damage, (in, file) -> in.equals(folder) && file.endsWith(".log"));

    assertThat(lacks(export(nodes(0)))).isNotEmpty();
  }

  @Test
  void foldersThatWereCopiedWithoutTheirSegmentsProveNothing() {
    writeAndStop(40);
    String path = laneFolder() + "0000000001.log";
    cluster
        .nodes()
        .forEach(it -> diskOf(it).damage(Damage.DELETED, (in, file) -> path.equals(in + file)));

    assertThat(lacks(export(cluster.nodes()))).isNotEmpty();
  }

  @Test
  void aLostDirectoryCostsNothing() {
    writeAndStop(300);
    diskOf(nodes(0).getFirst()).damage(Damage.FLIPPED_BIT, (folder, _) -> folder.equals("node"));

    assertThat(export(nodes(0)).missing()).isEmpty();
    assertThatAllAreGiven();
  }

  @Test
  void expiredLanesAreNotMissing() {
    start(World.scripted(), 3, 1, FIXED.withRetention(Duration.ofSeconds(5)));
    send(300);
    List<SimDisk.Backup> early = backUp();
    cluster.admin().split(cluster.admin().openLanes(TOPIC).getFirst().id(), 3);
    world.runFor(300 * SECOND);
    assertThat(cluster.admin().view().lanes()).as("once the parent is retired").hasSize(3);
    sends.clear();
    send(100);
    stop();
    diskOf(nodes(0).getFirst()).restore(early.getFirst());

    assertThat(lacks(export(cluster.nodes()))).isEmpty();
    assertThat(exported)
        .map(Delivery::id)
        .containsExactlyInAnyOrderElementsOf(sends.stream().map(Sent::id).toList());
  }

  @Test
  void aRecreatedTopicHasNoneOfTheOldOnesMessages() {
    start(World.scripted(), 3, 1, FIXED);
    send(50);
    world.runFor(SECOND);
    cluster.admin().call(new Operation.DeleteTopic(TOPIC));
    cluster.admin().createTopic(TOPIC, 2, FIXED);
    stop();

    assertThat(lacks(export(cluster.nodes()))).isEmpty();
    assertThat(exported).isEmpty();
  }

  private void start(World given, int nodes, int lanes, TopicSettings settings) {
    world = given;
    cluster = SimCluster.start(world, nodes, SMALL, Tuning.DEFAULT);
    cluster.admin().createTopic(TOPIC, lanes, settings);
    producer = cluster.producer(TOPIC);
  }

  private void writeAndStop(int count) {
    start(World.scripted(), 3, 1, FIXED);
    send(count);
    stop();
  }

  private void stop() {
    world.runFor(2 * SECOND);
    cluster.nodes().forEach(it -> it.machine().losePower());
  }

  private void writeBesideADeletedTopic() {
    cluster.admin().createTopic("flood", 5, FIXED);
    SimProducer flood = cluster.producer("flood");
    for (int i = 0; i < 300; i++) {
      flood.send("f" + i, "", 1_000).forfeit();
      send(1);
    }
    world.runFor(SECOND);
    cluster.admin().call(new Operation.DeleteTopic("flood"));
    cluster.await("a rewrite", () -> cluster.marks().containsKey("log.segment_rewritten"));
  }

  private void startASeal(Dice dice) {
    var view = cluster.nodes().getFirst().broker().view();
    List<LaneInfo> open = view.openLanes(view.topic(TOPIC).orElseThrow().id());
    int at = dice.nextInt(open.size() - 1);
    long lane = open.get(at).id();
    Operation seal =
        dice.chance(0.5)
            ? new Operation.SplitLane(lane, 2)
            : new Operation.MergeLanes(lane, List.of(open.get(at + 1).id()));
    cluster.admin().start(seal, _ -> {});
  }

  private void send(int count) {
    for (int i = 0; i < count; i++) {
      sends.add(producer.send("m" + sends.size() % 20, "o" + sends.size() % 3, 100));
      world.runFor(MILLISECOND);
    }
  }

  private List<SimDisk.Backup> backUp() {
    return cluster.nodes().stream().map(it -> diskOf(it).backUp()).toList();
  }

  private void restore(List<SimDisk.Backup> backups) {
    for (SimNode node : cluster.nodes()) {
      node.machine().losePower();
      diskOf(node).restore(backups.get(node.id() - 1));
    }
  }

  private String laneFolder() {
    String prefix = "log-" + nodes(0).getFirst().broker().view().lanes().getFirst().log() + "-";
    return diskOf(nodes(0).getFirst()).folders().stream()
        .filter(it -> it.startsWith(prefix))
        .findAny()
        .orElseThrow();
  }

  private void delete(String name) {
    String path = laneFolder() + name;
    assertThat(
            diskOf(nodes(0).getFirst())
                .damage(Damage.DELETED, (in, file) -> path.equals(in + file)))
        .isTrue();
  }

  private List<SimNode> nodes(Integer... indexes) {
    return Stream.of(indexes).map(cluster.nodes()::get).toList();
  }

  private static SimDisk diskOf(SimNode node) {
    return node.machine().disk();
  }

  private Findings export(List<SimNode> nodes) {
    exported.clear();
    return Export.run(
        nodes.stream().map(ExportTest::folderOf).toList(),
        TOPIC,
        new Export.Options(salvages, vouches),
        exported::add);
  }

  private static StoppedFolder folderOf(SimNode node) {
    StoppedFolder folder = new StoppedFolder(node.toString(), new TreeMap<>());
    diskOf(node).folders().forEach(it -> folder.folders().put(it, (Files) diskOf(node).open(it)));
    return folder;
  }

  private static List<String> lacks(Findings findings) {
    return Stream.concat(findings.missing().stream(), findings.unproven().stream()).toList();
  }

  private void assertThatAllAreGiven() {
    assertThat(exported.stream().map(Delivery::id))
        .isEqualTo(sends.stream().map(Sent::id).toList());
  }

  private void assertThatEachIsGivenOrNamed(List<Sent> saved, Findings findings) {
    Set<MessageId> given = exported.stream().map(Delivery::id).collect(toSet());
    assertThat(saved)
        .as("with %s", lacks(findings))
        .filteredOn(it -> !given.contains(it.id()))
        .allMatch(it -> isNamed(it.stored().orElseThrow(), lacks(findings)));
    exported.stream()
        .filter(it -> !names(findings.notes(), it.lane(), it.offset()))
        .collect(groupingBy(it -> it.message().key() + it.message().subKey()))
        .values()
        .forEach(
            it -> assertThat(it).map(one -> one.id().counter()).isSorted().doesNotHaveDuplicates());
  }

  private boolean isNamed(Delivery place, List<String> lacks) {
    return names(lacks, place.lane(), place.offset())
        || followsAnUnfinishedLane(place.lane(), lacks)
        || lacks.stream().anyMatch(it -> it.startsWith("the lanes of positions"));
  }

  private boolean followsAnUnfinishedLane(long lane, List<String> lacks) {
    return cluster.nodes().getFirst().broker().view().lanes().stream()
        .filter(it -> it.id() == lane)
        .flatMap(it -> it.parents().stream())
        .anyMatch(it -> names(lacks, it, Long.MAX_VALUE) || followsAnUnfinishedLane(it, lacks));
  }

  private static boolean names(List<String> findings, long lane, long offset) {
    return findings.stream()
        .map(OFFSETS::matcher)
        .filter(Matcher::find)
        .filter(it -> Long.parseLong(it.group(1)) == lane && Long.parseLong(it.group(2)) <= offset)
        .anyMatch(it -> it.group(3) == null || offset <= Long.parseLong(it.group(3)));
  }
}
