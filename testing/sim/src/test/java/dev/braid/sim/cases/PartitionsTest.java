package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The brokers' part in a partitioned copy. */
class PartitionsTest {
  private static final String COPY = Shop.TOPIC + Partitioning.SUFFIX;
  private static final int COUNT = 7;

  private Shop shop;
  private Partitioner by;
  private List<LaneInfo> partitions;

  /** Every call that a copier has made. */
  private final List<Operation> calls = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"SUB_KEY, 1", "SUB_KEY, 2", "KEY, 3"})
  void eachMessageHasOneOffsetForGoodThroughSealsPowerCutsAndStaleCopiers(
      Partitioner by, long seed) {
    var byHand = TopicSettings.DEFAULT.withSplitting(false);
    start(new Shop(seed, 3, 3, byHand, LogSettings.DEFAULT, Tuning.DEFAULT), by);
    List<PageCopier> copiers = new ArrayList<>(List.of(copier(), copier()));
    List<Traffic> traffic = List.of(shop.everyone().at(150), shop.merchant("hot").at(150));
    List<List<Delivery>> before = stored();
    for (int round = 0; round < 4; round++) {
      shop.run(1 + shop.world.dice().nextDouble());
      PageCopier frozen = copiers.get(round);
      frozen.machine.pause();
      copiers.add(copier());
      List<LaneInfo> children = shop.admin.split(shop.lanesOf("hot").getFirst().id(), 3);
      shop.run(4);
      List<SimNode> cut =
          round == 2 ? shop.cluster.nodes() : List.of(shop.world.dice().pick(shop.cluster.nodes()));
      cut.forEach(it -> it.machine().losePower());
      shop.run(1);
      cut.forEach(SimNode::start);
      shop.cluster.awaitWhole();
      shop.admin.merge(children);
      frozen.machine.resume();
      shop.run(0.5);
      frozen.machine.losePower();
      for (int late = 0; late < 20; late++) {
        shop.admin.start(shop.world.dice().pick(calls), _ -> {});
      }
      before = storedAfter(before);
    }
    traffic.forEach(Traffic::stop);
    shop.run(20);

    requireACopyOfTheSource(storedAfter(before));
    copiers.getLast().machine.kill();
    copiers.get(copiers.size() - 2).machine.kill();
    shop.admin.call(new Operation.DeleteTopic(COPY), Result.Done.class); // Or its IDs count twice.
    shop.close();
  }

  @Test
  void aHotKeySplitsItsSourceAndSpreadsOverPartitionsThatStayAsTheyAre() {
    var slow = Tuning.DEFAULT.withLaneMessagesPerSecond(200);
    start(new Shop(3, 2, TopicSettings.DEFAULT, LogSettings.DEFAULT, slow), Partitioner.SUB_KEY);
    copier();
    Traffic sale = shop.merchant("hot").at(2_000);
    shop.run(5);
    assertThat(shop.lanesOf("hot")).hasSizeGreaterThan(1);
    sale.stop();
    shop.cluster.addNode();
    shop.run(120);

    assertThat(shop.admin.openLanes(COPY)).isEqualTo(partitions);
    assertThat(stored()).noneMatch(List::isEmpty);
    requireACopyOfTheSource(stored());
  }

  /** The disks commit 20 MB a second, and the copy is offered more. */
  @Test
  void otherKeysDoNotWaitBehindTheCopysWrites() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    shop.cluster.nodes().forEach(it -> it.machine().disk().steadySyncTime(50 * MILLISECOND));
    int log = shop.startingLanes.getFirst().log();
    SimProducer producer = shop.producers.getFirst();
    producer.send("shop", "order");
    shop.run(1);
    List<Result> written = new ArrayList<>();
    int writes = 16;
    long lane = partitions.stream().filter(it -> it.log() == log).findFirst().orElseThrow().id();
    for (int i = 0; i < writes; i++) {
      var record = ByteSlice.of(Records.encode(new MessageId(1, i), largeMessageIn(log)));
      var copy =
          new StandbyWrite.Copy(
              lane, 70_001 + 20_000L * i, Range.ALL, 0, 1, List.of(0L), List.of(record), List.of());
      shop.admin.start(new Operation.WriteStandby(lane, COPY, List.of(copy)), written::add);
    }
    shop.run(0.02);
    Sent sent = producer.send("shop", "order");
    shop.cluster.await("the answer", sent::isSaved);

    assertThat(written).hasSizeLessThan(writes * 2 / 3);
    shop.run(1);
    assertThat(written).hasSize(writes).containsOnly(new Result.Written());
  }

  private Message largeMessageIn(int log) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> Message.of("shop" + i, "", new byte[250_000]))
        .filter(it -> partitions.get(Partitioner.partitionOf(by.keyOf(it), COUNT)).log() == log)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void everyTraceIsOfTheWorkersAndNoneOfTheCopiers() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    shop.ledger(1, 60 * MILLISECOND);
    copier();
    shop.run(1);
    for (int i = 0; i < 10; i++) {
      shop.producers.getFirst().send("merchant", "order", 16);
      shop.run(0.3);
    }
    assertThat(shop.marks("traces.other.50.count")).isEqualTo(10);
    assertThat(shop.marks("traces.other.50.worker") / 10_000).isBetween(59L, 65L);
  }

  @Test
  void watermarksOutlastRetentionAndARestart() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    shop.admin.call(
        new Operation.AlterTopic(
            COPY, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1))),
        Result.Done.class);
    assertThat(write(0, 0, 50)).isEqualTo(new Result.Written());
    assertThat(stored().getFirst()).isNotEmpty();
    shop.run(400);
    shop.cluster.nodes().forEach(it -> it.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();

    assertThat(write(0, 0, 50)).isEqualTo(new Result.Written());
    assertThat(Result.problemOf(write(0, 51, 60)).message())
        .isEqualTo(StandbyWrite.Copy.AFTER_A_GAP);
    assertThat(stored()).allMatch(List::isEmpty);
  }

  @Test
  void aWriteWithARecordOfAnotherLogStoresNothing() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    long lane = partitions.getFirst().id();
    var all =
        new Operation.WriteStandby(
            lane, COPY, List.of(copyOf(lane, page(0, 50), items(page(0, 50)))));

    assertThat(Result.problemOf(shop.admin.call(all)).message()).contains("another log");
    assertThat(stored()).allMatch(List::isEmpty);
    assertThat(write(0, 0, 50)).isEqualTo(new Result.Written());
    assertThat(stored().getFirst()).isNotEmpty();
  }

  @Test
  void whatWouldMoveASubKeyOrLeaveAGapIsRefused() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    LaneInfo first = partitions.getFirst();
    shop.admin.call(new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT));
    for (Operation refused :
        List.of(
            new Operation.SplitLane(first.id(), 2),
            new Operation.MoveLane(first.id(), partitions.get(1).log()),
            new Operation.MergeLanes(first.id(), List.of(partitions.get(3).id())),
            new Operation.AlterTopic(COPY, TopicSettings.DEFAULT),
            new Operation.SetRole(COPY, first.topic(), TopicRole.FENCED, 1),
            new Operation.SetRole(
                Shop.TOPIC, shop.startingLanes.getFirst().topic(), TopicRole.PARTITIONED, 0),
            new Operation.CreatePartitions(COPY, 2, Partitioner.KEY),
            new Operation.SetDeadLetters(Shop.TOPIC, "ledger", COPY, 2),
            new Operation.SetDeadLetters(Shop.TOPIC, Partitioning.COPIERS, "dead", 2),
            new Operation.SeekGroup(Shop.TOPIC, Partitioning.COPIERS, GroupSettings.END),
            new Operation.DeleteGroup(Shop.TOPIC, Partitioning.COPIERS),
            new Operation.DeleteTopic(Shop.TOPIC),
            new Operation.ImportRecords(first.id(), 0, List.of()),
            new Operation.WriteStandby(
                first.id(), COPY, List.of(new StandbyWrite.Followed(first.id(), 1))))) {
      assertThat(codeOf(refused)).as("%s", refused).isEqualTo(Problem.Code.INVALID);
    }
    assertThat(codeOf(new Operation.CreatePartitions(Shop.TOPIC, 2, Partitioner.KEY)))
        .isEqualTo(Problem.Code.ALREADY_EXISTS);
    Sent sent = shop.cluster.producer(COPY).send("shop", "order");
    shop.run(1);
    assertThat(sent.answer()).isEqualTo(Sent.Answer.NOT_WRITTEN);
  }

  @Test
  void theCopiersGroupEndsWithItsCopyAndNoCopierCanMakeItAgain() {
    start(Shop.byHand(3, 1), Partitioner.KEY);
    shop.admin.call(new Operation.DeleteTopic(COPY, true), Result.Done.class);

    assertThat(
            codeOf(
                new Operation.EnsureGroup(Shop.TOPIC, Partitioning.COPIERS, GroupSettings.DEFAULT)))
        .isEqualTo(Problem.Code.INVALID);
    assertThat(shop.admin.view().groups()).isEmpty();
    for (int count : List.of(0, Partitioning.MOST_PARTITIONS + 1)) {
      assertThat(codeOf(new Operation.CreatePartitions(Shop.TOPIC, count, by)))
          .isEqualTo(Problem.Code.INVALID);
    }
    shop.admin.call(
        new Operation.CreatePartitions(Shop.TOPIC, Partitioning.MOST_PARTITIONS, by),
        Result.Done.class);
    assertThat(
            shop.admin.openLanes(COPY).stream()
                .map(it -> Partitioning.indexOf(it, Partitioning.MOST_PARTITIONS)))
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(Partitioning.MOST_PARTITIONS);
  }

  @Test
  void aClusterOfAnEarlierFormatHasNone() {
    World world = World.scripted();
    var cluster = SimCluster.found(world, 3, 1, LogSettings.DEFAULT, Tuning.DEFAULT, 5);
    shop = new Shop(world, cluster, 1, TopicSettings.DEFAULT);

    assertThat(codeOf(new Operation.CreatePartitions(Shop.TOPIC, 2, Partitioner.KEY)))
        .isEqualTo(Problem.Code.UNSUPPORTED_VERSION);
  }

  private void start(Shop shop, Partitioner by) {
    this.shop = shop;
    this.by = by;
    shop.admin.call(new Operation.CreatePartitions(Shop.TOPIC, COUNT, by), Result.Done.class);
    partitions = shop.admin.openLanes(COPY);
    shop.run(1);
  }

  private Problem.Code codeOf(Operation operation) {
    return shop.admin.call(operation, Result.Failed.class).problem().code();
  }

  private PageCopier copier() {
    return new PageCopier(
        shop,
        Partitioning.COPIERS,
        batch -> {
          List<Operation> made =
              partitions.stream()
                  .map(LaneInfo::log)
                  .distinct()
                  .map(log -> callOf(log, batch))
                  .toList();
          calls.addAll(made);
          return made;
        });
  }

  private Operation callOf(int log, List<SlicePages> batch) {
    long lane = partitions.stream().filter(it -> it.log() == log).findFirst().orElseThrow().id();
    return new Operation.WriteStandby(
        lane,
        COPY,
        batch.stream()
            .map(
                part ->
                    copyOf(
                        lane,
                        part,
                        items(part).stream()
                            .filter(it -> partitions.get(partitionOf(it.decode(1))).log() == log)
                            .toList()))
            .toList());
  }

  private static StandbyWrite copyOf(long lane, SlicePages part, List<Page.Item> items) {
    return new StandbyWrite.Copy(
        lane,
        part.lane(),
        part.range(),
        part.from(),
        part.to(),
        items.stream().map(Page.Item::offset).toList(),
        items.stream().map(it -> ByteSlice.of(it.record())).toList(),
        part.history());
  }

  private static List<Page.Item> items(SlicePages part) {
    List<Page.Item> items = new ArrayList<>();
    part.forEach(items::add);
    return items;
  }

  /** Of a lane that the test makes up, to the log of one partition. */
  private Result write(int partition, long from, long to) {
    return shop.admin.call(callOf(partitions.get(partition).log(), List.of(page(from, to))));
  }

  private static SlicePages page(long from, long to) {
    var items = new ByteWriter();
    for (long at = from; at < to; at++) {
      Message message = Message.of("shop" + at, "", new byte[1]);
      items.varint(at - from).varint(0).bytes(Records.encode(new MessageId(1, at), message));
    }
    return new SlicePages(
        0, 70_001, Range.ALL, from, to, List.of(new Page(70_001, from, to, items.finish())));
  }

  private int partitionOf(Delivery delivery) {
    return Partitioner.partitionOf(by.keyOf(delivery.message()), COUNT);
  }

  private List<List<Delivery>> stored() {
    return partitions.stream().map(it -> shop.admin.read(it.id())).toList();
  }

  /** Whatever was read before must still be at its offset. */
  private List<List<Delivery>> storedAfter(List<List<Delivery>> before) {
    List<List<Delivery>> now = stored();
    for (int i = 0; i < COUNT; i++) {
      assertThat(idsOf(now.get(i).subList(0, before.get(i).size())))
          .isEqualTo(idsOf(before.get(i)));
    }
    return now;
  }

  private void requireACopyOfTheSource(List<List<Delivery>> stored) {
    List<LaneInfo> lanes = shop.admin.view().only(it -> it.name().equals(Shop.TOPIC)).lanes();
    List<Delivery> originals =
        lanes.stream()
            .sorted(LaneInfo.PARENTS_FIRST)
            .flatMap(it -> shop.admin.read(it.id()).stream())
            .toList();
    assertThat(originals).hasSizeGreaterThan(1_000);
    assertThat(bySubKey(stored.stream().flatMap(List::stream).toList()))
        .isEqualTo(bySubKey(originals));
    Map<MessageId, Long> sources =
        originals.stream().collect(Collectors.toMap(Delivery::id, Delivery::lane));
    for (int i = 0; i < COUNT; i++) {
      assertThat(stored.get(i).stream().map(this::partitionOf).distinct()).isSubsetOf(i);
      Map<Long, Long> first = new HashMap<>();
      Map<Long, Long> last = new HashMap<>();
      for (Delivery it : stored.get(i)) {
        first.putIfAbsent(sources.get(it.id()), it.offset());
        last.put(sources.get(it.id()), it.offset());
      }
      for (LaneInfo child : lanes) {
        long begins = first.getOrDefault(child.id(), Long.MAX_VALUE);
        assertThat(child.parents()).allMatch(it -> last.getOrDefault(it, -1L) < begins);
      }
    }
  }

  private static Map<SubKey, List<MessageId>> bySubKey(List<Delivery> deliveries) {
    return deliveries.stream()
        .collect(
            Collectors.groupingBy(
                it -> SubKey.of(it.message()),
                Collectors.mapping(Delivery::id, Collectors.toList())));
  }

  private static List<MessageId> idsOf(List<Delivery> deliveries) {
    return deliveries.stream().map(Delivery::id).toList();
  }
}
