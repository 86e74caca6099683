package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.GroupClaim;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LaneOffset;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.model.PartitionPage;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The brokers' part in reading a partition by offset, and in committing one. */
class PartitionOffsetsTest {
  private static final String COPY = Shop.TOPIC + Partitioning.SUFFIX;
  private static final String GROUP = "reports";
  private static final Result WRITTEN = new Result.Written();
  private static final Result FENCED = new Result.Fenced();
  private static final Optional<PartitionHolder.Member> MEMBER =
      Optional.of(new PartitionHolder.Member("", "one", "", "", true, "range", 1, 9_000, 9_000, 1));

  private final Shop shop = Shop.byHand(3, 1);
  private LaneInfo lane;
  private long written;

  @BeforeEach
  void makeACopy() {
    done(new Operation.CreatePartitions(Shop.TOPIC, 1, Partitioner.KEY));
    lane = shop.admin.openLanes(COPY).getFirst();
    done(
        new Operation.EnsureGroup(
            COPY, GROUP, new GroupSettings(GroupOffset.UNPLACED_START, true)));
    write(10, 1);
  }

  @Test
  void aCommitOutlastsAPowerCutAndALateOneChangesNothing() {
    assertThat(place().offset()).isEqualTo(GroupOffset.NONE);
    Operation late = commitOf(3);
    assertThat(shop.admin.call(late)).isEqualTo(new Result.Written());
    assertThat(shop.admin.call(commitOf(8))).isEqualTo(new Result.Written());
    shop.run(400); // A checkpoint has it too.
    shop.cluster.nodes().forEach(it -> it.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();

    assertThat(shop.admin.call(late)).isInstanceOf(Result.Offsets.class);
    assertThat(List.of(place().offset(), place().note())).isEqualTo(List.of(8L, "at 8"));
  }

  @Test
  void aDeposedCoordinatorNeitherClaimsNorCommitsEvenAfterAPowerCut() {
    GroupClaim first = new GroupClaim(7, 1);
    GroupClaim second = new GroupClaim(8, 2);
    assertThat(claim(first, 0, true, MEMBER)).isEqualTo(WRITTEN);
    assertThat(shop.admin.call(commitOf(3, Optional.of(first)))).isEqualTo(WRITTEN);
    assertThat(claim(second, 0, true, MEMBER)).as("it has not read the first").isEqualTo(FENCED);
    assertThat(claim(second, 1, true, MEMBER)).isEqualTo(WRITTEN);
    shop.run(400); // A checkpoint has it too.
    shop.cluster.nodes().forEach(it -> it.machine().losePower());
    shop.cluster.nodes().forEach(SimNode::start);
    shop.cluster.awaitWhole();

    assertThat(claim(new GroupClaim(7, 9), 0, true, MEMBER)).isEqualTo(FENCED);
    assertThat(shop.admin.call(commitOf(8, Optional.of(first)))).isEqualTo(FENCED);
    assertThat(shop.admin.call(commitOf(8))).as("with no claim").isEqualTo(FENCED);
    assertThat(place().offset()).isEqualTo(3);

    assertThat(claim(new GroupClaim(8, 3), 1, true, Optional.empty())).isEqualTo(WRITTEN);
    assertThat(claim(second, 1, true, MEMBER)).as("its own, late").isEqualTo(FENCED);
    assertThat(shop.admin.call(commitOf(8, Optional.of(second)))).isEqualTo(FENCED);
    assertThat(shop.admin.call(commitOf(8))).isEqualTo(WRITTEN);
  }

  /** Both pass the leader's first look, so only the check as it is applied can stop the commit. */
  @Test
  void aCommitThatFollowsTheNextClaimIntoTheLogIsRefused() {
    claim(new GroupClaim(7, 1), 0, true, MEMBER);
    var next = List.of(new PartitionHolder(new GroupClaim(7, 2), true, MEMBER));
    var claim =
        new Operation.ClaimPartitions(
            lane.id(), lane.topic(), group(), List.of(lane.id()), next, 0);
    Operation commit = commitOf(3, Optional.of(new GroupClaim(7, 1)));
    SimNode leader = cutOffTheLeader();
    Map<Operation, Result> answers = new HashMap<>();
    for (Operation it : List.of(claim, commit)) {
      shop.admin.startOn(leader, it, answer -> answers.put(it, answer));
      shop.run(0.02);
    }
    assertThat(answers).isEmpty();
    shop.world.network().heal();
    shop.run(1);
    assertThat(answers).isEqualTo(Map.of(claim, WRITTEN, commit, FENCED));
  }

  @Test
  void membersThatNeverCommitHoldNoRetention() {
    var brief = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    claim(new GroupClaim(7, 1), 0, false, MEMBER);
    done(new Operation.AlterTopic(COPY, brief));
    shop.run(20);
    assertThat(List.of(read(0).start(), place().offset())).containsExactly(10L, GroupOffset.NONE);

    claim(new GroupClaim(7, 2), 0, true, MEMBER);
    write(5, 1);
    shop.run(20);
    assertThat(read(10).page().deliveries()).hasSize(5);
    assertThat(shop.admin.call(commitOf(15, Optional.of(new GroupClaim(7, 2))))).isEqualTo(WRITTEN);
  }

  @Test
  void ofTwoCommitsWithOneGrantOnlyOneIsMade() {
    List<Result> answers = new ArrayList<>();
    List.of(commitOf(3), commitOf(8)).forEach(it -> shop.admin.start(it, answers::add));
    shop.run(1);
    assertThat(answers).hasSize(2).containsOnlyOnce(new Result.Written());
  }

  @Test
  void retentionWaitsForAStoppedGroupAndNoCommitLeavesWhatIsKept() {
    var brief = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    done(new Operation.AlterTopic(COPY, brief));
    shop.run(20);
    assertThat(read(0).page().deliveries()).hasSize(10);
    shop.admin.call(commitOf(10), Result.Written.class);
    write(5, 1);
    shop.run(20);

    PartitionPage expired = read(9);
    assertThat(List.of(expired.start(), expired.end())).containsExactly(10L, 15L);
    assertThat(expired.page().deliveries()).isEmpty();
    for (long outside : List.of(9L, 16L)) {
      assertThat(Result.problemOf(shop.admin.call(commitOf(outside))).code())
          .isEqualTo(Problem.Code.INVALID);
    }
    assertThat(place().offset()).isEqualTo(10);
  }

  @Test
  void aGroupThatIsSoughtToATimeIsAtItsFirstMessageSince() {
    shop.run(5);
    long between = read(9).page().deliveries().getFirst().timeMillis() + 7_000;
    shop.run(5);
    write(5, 1);
    Operation before = commitOf(3);
    done(new Operation.SeekGroup(COPY, GROUP, between));

    assertThat(Result.problemOf(shop.admin.call(before)).code())
        .isEqualTo(Problem.Code.UNKNOWN_GROUP);
    assertThat(place().offset()).isEqualTo(10);
  }

  /** Or a worker that took the group over would skip what is older than the seek's time. */
  @Test
  void aCommitBehindASeekIsOwedAllFromThere() {
    shop.run(10);
    done(new Operation.SeekGroup(COPY, GROUP, shop.world.wallMillis() - 3_000));
    write(5, 1);
    shop.admin.call(commitOf(2), Result.Written.class);
    shop.run(2);

    assertThat(shop.cursorOf(lane).lagMessages()).isEqualTo(13);
  }

  /** Its start is then of an earlier era than any message, and later by the time of day. */
  @Test
  void aGroupThatWasSoughtWhileTheClocksWereAheadSkipsNothingLater() {
    var brief = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    done(new Operation.AlterTopic(COPY, brief));
    setClocks(Duration.ofDays(60));
    write(5, 1);
    shop.run(5);
    done(new Operation.SeekGroup(COPY, GROUP, shop.world.wallMillis() + 60 * 86_400_000L));
    setClocks(Duration.ZERO);
    write(5, 1);

    assertThat(read(15).start()).isEqualTo(15);
    assertThat(place().offset()).isEqualTo(15);
  }

  private void setClocks(Duration skew) {
    shop.cluster.nodes().forEach(node -> node.machine().skewWallClock(skew.toMillis()));
    shop.run(200);
  }

  @Test
  void aReadWaitsForTheNextMessage() {
    List<Result> answers = new ArrayList<>();
    shop.admin.start(readOf(10, 900), answers::add);
    shop.run(0.3);
    assertThat(answers).isEmpty();
    write(1, 1);
    shop.run(0.05);
    assertThat(((Result.Partitions) answers.getFirst()).pages().getFirst().page().deliveries())
        .hasSize(1);
  }

  /** It would refuse an offset that the next leader has given, or list an end that is old. */
  @Test
  void aLeaderThatIsCutOffSaysNothingOfTheEnd() {
    int group = group();
    SimNode old = cutOffTheLeader();
    List<Result> answers = new ArrayList<>();
    List<Long> lanes = List.of(lane.id());
    for (Operation question :
        List.of(
            readOf(11, 0),
            new Operation.LocateOffsets(
                lane.id(), lane.topic(), lanes, Operation.LocateOffsets.END),
            new Operation.FetchOffsets(lane.id(), lane.topic(), group, lanes))) {
      shop.admin.startOn(old, question, answers::add);
    }
    shop.run(0.2);
    assertThat(answers).isEmpty();
  }

  @Test
  void aFloodLeavesThePageCacheThoughTheCopyHasNoGroup() {
    done(new Operation.DeleteGroup(COPY, GROUP));
    for (int i = 0; i < 20; i++) {
      write(10, 50_000);
    }
    assertThat(shop.marks("log.evicted")).isPositive();
  }

  private SimNode cutOffTheLeader() {
    SimNode old = shop.cluster.leaderOf(lane.log());
    shop.world
        .network()
        .partition(
            List.of(old.machine()),
            shop.cluster.nodes().stream().filter(it -> it != old).map(SimNode::machine).toList());
    return old;
  }

  private void done(Operation command) {
    shop.admin.call(command, Result.Done.class);
  }

  /** As a copier would, of a source lane that the test makes up. */
  private void write(int count, int bytes) {
    List<Long> offsets = LongStream.range(written, written + count).boxed().toList();
    Message message = Message.of("shop", "", new byte[bytes]);
    List<ByteSlice> records =
        offsets.stream()
            .map(it -> ByteSlice.of(Records.encode(new MessageId(1, it), message)))
            .toList();
    var copy =
        new StandbyWrite.Copy(
            lane.id(), 70_001, Range.ALL, written, written + count, offsets, records, List.of());
    shop.admin.call(
        new Operation.WriteStandby(lane.id(), COPY, List.of(copy)), Result.Written.class);
    written += count;
  }

  private Operation readOf(long offset, int waitMillis) {
    List<LaneOffset> from = List.of(new LaneOffset(lane.id(), offset));
    return new Operation.ReadPartitions(lane.id(), lane.topic(), 1, from, 10_000, waitMillis);
  }

  private PartitionPage read(long offset) {
    return shop.admin.call(readOf(offset, 0), Result.Partitions.class).pages().getFirst();
  }

  private int group() {
    var describe = new Operation.DescribeCopy(Shop.TOPIC, GROUP);
    return shop.admin.call(describe, Result.Copy.class).group().orElseThrow().id();
  }

  private GroupOffset place() {
    var fetch = new Operation.FetchOffsets(lane.id(), lane.topic(), group(), List.of(lane.id()));
    return shop.admin.call(fetch, Result.Offsets.class).offsets().getFirst();
  }

  private Result claim(
      GroupClaim claim,
      long highestRead,
      boolean retains,
      Optional<PartitionHolder.Member> member) {
    var holder = new PartitionHolder(claim, retains, member);
    return shop.admin.call(
        new Operation.ClaimPartitions(
            lane.id(), lane.topic(), group(), List.of(lane.id()), List.of(holder), highestRead));
  }

  private Operation commitOf(long offset) {
    return commitOf(offset, Optional.empty());
  }

  private Operation commitOf(long offset, Optional<GroupClaim> claim) {
    var next = new GroupOffset(lane.id(), place().grant(), offset, "at " + offset);
    return new Operation.CommitOffsets(lane.id(), lane.topic(), group(), List.of(next), claim);
  }
}
