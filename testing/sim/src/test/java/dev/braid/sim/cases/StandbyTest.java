package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The brokers' part in a second site. The test acts as the mirror of one source lane. */
class StandbyTest {
  private static final String STANDBY = TopicRole.STANDBY.nameOf("pay", 1);
  private static final long SOURCE = 70_001;

  private Shop shop =
      new Shop(
          3,
          3,
          TopicSettings.DEFAULT,
          LogSettings.DEFAULT,
          Tuning.DEFAULT.withLaneMessagesPerSecond(2_000));

  @Test
  void eachCopiedMessageCountsOnceAsSaved() {
    createStandby(1, TopicSettings.DEFAULT.withSplitting(false));
    copy(0, 50);
    copy(0, 70);

    assertThat(
            LongStream.rangeClosed(0, NodeReport.Count.LAST_BUCKET)
                .map(it -> shop.marks("intake.save." + it))
                .sum())
        .isEqualTo(70);
    assertThat(shop.marks("intake.saved_bytes"))
        .isEqualTo(copyFor(lane(), 0, 70).records().stream().mapToLong(it -> it.length()).sum());
  }

  @Test
  void aNewStandbyIsNotDenied() {
    shop.cluster
        .aim()
        .atPeerFrame(
            frame ->
                PeerMessage.CODEC.kindOf(frame.bytes()) == PeerMessage.OfLog.class
                    && PeerMessage.CODEC.decode(frame.bytes()) instanceof PeerMessage.OfLog it
                    && it.log() != Ids.CONTROLLER_LOG)
        .hold(Duration.ofMillis(50).toNanos())
        .always();
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT);
    assertThat(write(copyFor(lane(), 0, 50))).isEqualTo(new Result.Written());
  }

  @Test
  void aLateCopyAddsNothingAfterSealsAndARestart() {
    createStandby(1, TopicSettings.DEFAULT.withSplitting(false));
    copy(0, 50);
    List<LaneInfo> children = shop.admin.split(lane().id(), 3);
    shop.run(1);
    assertThat(write(copyFor(children.getLast(), 50, 80))).isEqualTo(new Result.Written());
    shop.admin.merge(children);
    shop.run(400); // Named producers are forgotten meanwhile.
    shop.cluster.nodes().forEach(it -> it.machine().kill());
    shop.cluster.nodes().forEach(it -> it.start());
    shop.cluster.awaitWhole();

    assertThat(refusalOf(write(copyFor(lane(), 80, 100)))).isEqualTo(Problem.Code.INVALID);
    copy(50, 100);
    copy(0, 70);
    assertThat(stored()).containsExactlyInAnyOrderElementsOf(numbers(0, 100));
  }

  @Test
  void aCopyOfAnotherHistoryNeverPassesAFrozenCopiers() {
    createStandby(1, TopicSettings.DEFAULT.withSplitting(false));
    var lost = List.of(new HistoryStamp(0, 11), new HistoryStamp(10, 22));
    var kept = List.of(new HistoryStamp(0, 11), new HistoryStamp(10, 33), new HistoryStamp(40, 44));
    assertThat(write(stamped(0, 10, kept))).isEqualTo(new Result.Written());
    assertThat(write(stamped(10, 30, lost))).isEqualTo(new Result.Written());
    shop.admin.merge(shop.admin.split(lane().id(), 3));
    shop.run(1);

    for (long from : List.of(10L, 30L)) {
      assertThat(Result.problemOf(write(stamped(from, 50, kept))).message())
          .isEqualTo(StandbyWrite.Copy.OF_ANOTHER_HISTORY);
    }
    assertThat(write(stamped(5, 35, lost))).isEqualTo(new Result.Written());
    assertThat(stored()).containsExactlyInAnyOrderElementsOf(numbers(0, 35));
  }

  private StandbyWrite.Copy stamped(long from, long to, List<HistoryStamp> history) {
    StandbyWrite.Copy it = copyFor(lane(), from, to);
    return new StandbyWrite.Copy(
        it.lane(), SOURCE, it.range(), from, to, it.offsets(), it.records(), history);
  }

  @Test
  void aStandbySplitsByTheLoadOfItsBatches() {
    createStandby(1, TopicSettings.DEFAULT);
    long next = 0;
    for (; next < 2_000; next += 20) {
      copy(next, next + 20);
      shop.run(0.1);
    }
    assertThat(shop.admin.openLanes(STANDBY)).hasSize(1);
    for (;
        next < 20_000 && write(copyFor(lane(), next, next + 220)) instanceof Result.Written;
        next += 220) {
      shop.run(0.1);
    }
    shop.run(1);
    assertThat(shop.admin.openLanes(STANDBY)).hasSizeGreaterThan(1);
    shop.run(90);
    assertThat(shop.admin.openLanes(STANDBY)).hasSize(1);
  }

  @Test
  void retentionWaitsUntilTheStandbyHasItsSourcesGroups() {
    createStandby(1, TopicSettings.DEFAULT.withRetention(Duration.ofMillis(1)));
    copy(0, 10);
    shop.run(30);
    assertThat(stored()).isEqualTo(numbers(0, 10));
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(30);
    assertThat(stored()).isEmpty();
  }

  @Test
  void nothingAgesWhileNoMirrorFollowsTheSource() {
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(20)));
    copy(0, 10);
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(90);
    assertThat(stored()).isEqualTo(numbers(0, 10));
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(30);
    assertThat(stored()).isEmpty();
  }

  @Test
  void aLimitCountsOnlyFromThePromotionInFormat4() {
    World world = World.scripted();
    var cluster = SimCluster.found(world, 3, 1, LogSettings.DEFAULT, Tuning.DEFAULT, 4);
    shop = new Shop(world, cluster, 3, TopicSettings.DEFAULT);

    aLimitCountsOnlyFromThePromotion();
  }

  @Test
  void aLimitCountsOnlyFromThePromotion() {
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(20)));
    shop.admin.call(new Operation.FollowGroup(STANDBY, "fraud", 7, true, false));
    shop.admin.call(new Operation.LimitGroup(STANDBY, "fraud", 60_000));
    copy(0, 10);
    shop.run(120);
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(30);
    setRole(STANDBY, TopicRole.PRIMARY);
    shop.cluster.nodes().forEach(it -> it.machine().kill());
    shop.cluster.nodes().forEach(it -> it.start());
    shop.run(40);
    assertThat(shop.admin.view().groups()).noneMatch(GroupInfo::isOvertaken);
    shop.run(60);
    assertThat(shop.admin.view().groups()).anyMatch(GroupInfo::isOvertaken);
  }

  @Test
  void aGroupIsOvertakenOnlyOnceTheOneThatItFollowsIs() {
    shop.admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(20)));
    shop.admin.call(new Operation.FollowGroup(STANDBY, "fraud", 7, true, false));
    shop.admin.call(new Operation.LimitGroup(STANDBY, "fraud", 1));
    copy(0, 10);
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(90);
    assertThat(shop.admin.view().groups()).noneMatch(GroupInfo::isOvertaken);
    write(new StandbyWrite.Followed(lane().id(), 10));
    shop.run(30);
    var stale = new Operation.LimitGroup(STANDBY, "fraud", RetentionHold.overtaking(6));
    assertThat(shop.admin.call(stale)).isInstanceOf(Result.Failed.class);
    assertThat(shop.admin.view().groups()).noneMatch(GroupInfo::isOvertaken);
    var overtake = new Operation.LimitGroup(STANDBY, "fraud", RetentionHold.overtaking(7));
    shop.admin.call(overtake, Result.Done.class);
    shop.admin.call(overtake, Result.Done.class);
    assertThat(shop.admin.view().groups().getFirst().hold()).isEqualTo(new RetentionHold(1, true));
  }

  @Test
  void onlyTheMirrorWritesToAStandbyAndOnlyUntilItIsPromoted() {
    createStandby(1, TopicSettings.DEFAULT);
    Sent early = shop.cluster.producer(STANDBY).send("shop", "order");
    shop.run(60);
    assertThat(early.isSaved()).isFalse();
    for (Operation refused :
        List.of(
            new Operation.CreateTopic("pay", 1, TopicSettings.DEFAULT),
            new Operation.EnsureGroup(STANDBY, "ledger", GroupSettings.DEFAULT))) {
      shop.admin.call(refused, Result.Failed.class);
    }
    copy(0, 10);
    StandbyWrite late = copyFor(lane(), 10, 20);
    var export = new Operation.ExportNumbers(lane().id(), lane().topic(), 0);

    assertThat(setRole(STANDBY, TopicRole.PRIMARY)).isEqualTo(new Result.Done());
    Sent first = shop.cluster.producer("pay").send("shop", "order");
    shop.cluster.await("a write to the promoted topic", first::isSaved);
    assertThat(refusalOf(write(late))).isEqualTo(Problem.Code.UNKNOWN_TOPIC);
    assertThat(shop.admin.call(export, Result.Numbers.class).rows()).isEmpty();
  }

  @Test
  void aMalformedCopyIsRefused() {
    createStandby(2, TopicSettings.DEFAULT);
    long lane = lane().id();
    Range range = lane().range();
    List<ByteSlice> one = copyFor(lane(), 0, 50).records().subList(0, 1);
    List<ByteSlice> foreign =
        copyFor(shop.admin.openLanes(STANDBY).getLast(), 0, 50).records().subList(0, 1);
    for (StandbyWrite bad :
        List.of(
            new StandbyWrite.Copy(lane, SOURCE, Range.ALL, 0, 1, List.of(0L), one),
            new StandbyWrite.Copy(lane, SOURCE, range, 0, 1, List.of(0L), foreign),
            new StandbyWrite.Copy(lane, SOURCE, range, 0, 1, List.of(1L), one),
            new StandbyWrite.Copy(lane, SOURCE, range, 0, 1, List.of(), one),
            new StandbyWrite.Copy(lane, 0, range, 0, 1, List.of(0L), one),
            new StandbyWrite.Copy(
                lane, SOURCE, range, 0, 1, List.of(0L), List.of(ByteSlice.of(new byte[3]))),
            new StandbyWrite.Numbers(lane, new byte[9]),
            new StandbyWrite.Handled(lane, 1, List.of()))) {
      assertThat(refusalOf(write(bad))).as("%s", bad).isEqualTo(Problem.Code.INVALID);
    }
    assertThat(write(copyFor(shop.startingLanes.getFirst(), 0, 50)))
        .isInstanceOf(Result.Failed.class);
  }

  @Test
  void aFenceIsAnsweredOnlyOnceNoLogTakesAWrite() {
    shop.everyone().burst(2_000);
    assertThat(setRole(Shop.TOPIC, TopicRole.FENCED)).isEqualTo(new Result.Done());
    Traffic late = shop.everyone().burst(200);
    shop.run(10);
    assertThat(late.sends()).isNotEmpty().noneMatch(Sent::isSaved);
  }

  /** A log hears of a new topic just after the answer, and a real mirror retries until then. */
  private void createStandby(int lanes, TopicSettings settings) {
    shop.admin.createTopic(STANDBY, lanes, settings);
    shop.admin.openLanes(STANDBY).forEach(it -> shop.admin.read(it.id()));
  }

  private Result setRole(String name, TopicRole role) {
    TopicInfo topic = shop.admin.view().topic(name).orElseThrow();
    return shop.admin.call(new Operation.SetRole(name, topic.id(), role, 1));
  }

  private LaneInfo lane() {
    return shop.admin.openLanes(STANDBY).getFirst();
  }

  private void copy(long from, long to) {
    for (LaneInfo lane : shop.admin.openLanes(STANDBY)) {
      assertThat(write(copyFor(lane, from, to))).isEqualTo(new Result.Written());
    }
  }

  private Result write(StandbyWrite write) {
    return shop.admin.call(new Operation.WriteStandby(write.lane(), STANDBY, List.of(write)));
  }

  private static Problem.Code refusalOf(Result result) {
    return Result.problemOf(result).code();
  }

  private static StandbyWrite.Copy copyFor(LaneInfo lane, long from, long to) {
    List<Long> offsets =
        numbers(from, to).stream()
            .filter(it -> lane.range().contains(Records.position(record(it), 0, record(it).length)))
            .toList();
    List<ByteSlice> records = offsets.stream().map(it -> ByteSlice.of(record(it))).toList();
    return new StandbyWrite.Copy(lane.id(), SOURCE, lane.range(), from, to, offsets, records);
  }

  private static byte[] record(long offset) {
    return Records.encode(new MessageId(1, offset), Message.of("shop" + offset, "", new byte[1]));
  }

  private static List<Long> numbers(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  private List<Long> stored() {
    return shop.admin.view().only(it -> it.name().equals(STANDBY)).lanes().stream()
        .flatMap(it -> shop.admin.read(it.id()).stream())
        .map(it -> it.id().counter())
        .toList();
  }
}
