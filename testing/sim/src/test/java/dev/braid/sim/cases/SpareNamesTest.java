package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.protocol.wire.NumberOutcome.UNPROVED;
import static dev.braid.sim.cases.NamedCopy.range;
import static java.util.Collections.max;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.HeapBudget;
import dev.braid.client.SendException;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay stores nothing twice after a forced promotion or a restore. */
class SpareNamesTest {
  private static final String TOPIC = "payments";
  private static final String STANDBY = TopicRole.STANDBY.nameOf(TOPIC, 1);
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final Range LEFT = Range.ALL.part(0, 2);
  private static final Range RIGHT = Range.ALL.part(1, 2);

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  /** One of the source's two lanes was copied up to row 100, and the other only up to 60. */
  @ParameterizedTest(name = "after seals and a restart: {0}")
  @ValueSource(booleans = {false, true})
  void aReplayFillsInWhatAPromotedStandbyLacks(boolean disturbed) {
    LaneInfo lane = create(STANDBY, BY_HAND);
    mirror(lane, 70_001, LEFT, rowsIn(LEFT, 100));
    mirror(lane, 70_002, RIGHT, rowsIn(RIGHT, 60));
    if (disturbed) {
      admin.split(admin.move(lane.id(), lane.log() % 3 + 1).id(), 3);
      cluster.world().runFor(200 * SECOND);
      restart();
    }
    admin.call(
        new Operation.SetRole(STANDBY, lane.topic(), TopicRole.PRIMARY, 1), Result.Done.class);

    assertThatAReplayFillsIn();
  }

  @Test
  void aReplayFillsInWhatARestoreLacks() {
    restore(TOPIC, List.of(rowsIn(LEFT, 100).reversed(), rowsIn(RIGHT, 60)));
    cluster.world().runFor(200 * SECOND);

    assertThatAReplayFillsIn();
  }

  /** The new site has none of the name's rows, as if they had expired before its mirror began. */
  @Test
  void aSwitchCarriesSpareNames() {
    restore(TOPIC, List.of(rowsIn(Range.ALL, 100)));
    LaneInfo east = admin.openLanes(TOPIC).getFirst();
    var export = new Operation.ExportNumbers(east.id(), east.topic(), 0);
    byte[] numbers = admin.call(export, Result.Numbers.class).rows();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    LaneInfo west = create(STANDBY, BY_HAND);
    var write = new StandbyWrite.Numbers(west.id(), numbers);
    admin.call(
        new Operation.WriteStandby(west.id(), STANDBY, List.of(write)), Result.Written.class);
    admin.call(
        new Operation.SetRole(STANDBY, west.topic(), TopicRole.PRIMARY, 0), Result.Done.class);
    NamedCopy replaying = copy("outbox");
    replaying.isReplaying = true;

    assertThat(replaying.sendRows(98, 101)).containsExactly(UNPROVED, DUPLICATE, STORED);
  }

  /**
   * The source's one lane holds copies from two, which stopped at different numbers. A log that the
   * standby's lane has left keeps what it inferred, and gets the lane back after the switch.
   */
  @ParameterizedTest(name = "the lane moves away and back: {0}")
  @ValueSource(booleans = {false, true})
  void aSwitchOverrulesWhatWasInferredFromACopyOfACopy(boolean moves) {
    List<List<byte[]>> rows = List.of(rowsIn(LEFT, 100), rowsIn(RIGHT, 60));
    restore(TOPIC, rows);
    LaneInfo source = admin.openLanes(TOPIC).getFirst();
    var export = new Operation.ExportNumbers(source.id(), source.topic(), 0);
    byte[] numbers = admin.call(export, Result.Numbers.class).rows();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    LaneInfo first = create(STANDBY, BY_HAND);
    mirror(first, source.id(), Range.ALL, rows.stream().flatMap(List::stream).toList());
    LaneInfo lane = moves ? admin.move(first.id(), first.log() % 3 + 1) : first;
    cluster.world().runFor(2 * SECOND);
    var write = new StandbyWrite.Numbers(lane.id(), numbers);
    admin.call(
        new Operation.WriteStandby(lane.id(), STANDBY, List.of(write)), Result.Written.class);
    admin.call(
        new Operation.SetRole(STANDBY, lane.topic(), TopicRole.PRIMARY, 0), Result.Done.class);
    if (moves) {
      admin.move(lane.id(), first.log());
    }

    assertThatAReplayFillsIn();
  }

  @Test
  void aReplayReportsWhatACopyOfACopyLacksAndGoesOn() {
    LaneInfo lane = create(STANDBY, BY_HAND);
    var rows = Stream.concat(rowsIn(LEFT, 100).stream(), rowsIn(RIGHT, 60).stream()).toList();
    mirror(lane, 70_001, Range.ALL, rows);
    admin.call(
        new Operation.SetRole(STANDBY, lane.topic(), TopicRole.PRIMARY, 1), Result.Done.class);
    NamedCopy replaying = copy("outbox");
    replaying.isReplaying = true;
    List<Long> copied = stored();

    assertThat(replaying.sendRows(50, 110))
        .isEqualTo(
            range(50, 110).stream()
                .map(it -> copied.contains(it) ? DUPLICATE : it <= max(copied) ? UNPROVED : STORED)
                .toList())
        .contains(UNPROVED);
    assertThat(stored()).doesNotHaveDuplicates().containsAll(range(100, 110));
  }

  private void assertThatAReplayFillsIn() {
    assertThat(copy("outbox").sendRows(50, 110))
        .isEqualTo(
            range(50, 110).stream()
                .map(it -> it < (isIn(LEFT, row(it)) ? 100 : 60) ? DUPLICATE : STORED)
                .toList());
    assertThat(stored()).containsExactlyInAnyOrderElementsOf(range(0, 110));
    assertThat(copy("new").sendRows(0, 10)).containsOnly(STORED);
  }

  @Test
  void aRowThatNoCopyShowsIsUnproved() {
    restore(TOPIC, List.of(Stream.of(10L, 12L).map(it -> rowOf("outbox", it, "order")).toList()));
    NamedCopy replaying = copy("outbox");
    replaying.isReplaying = true;

    assertThat(copy("outbox").send(9, 10, it -> NamedCopy.message("order", "" + it)))
        .containsExactly(SendException.Outcome.UNKNOWN);
    assertThat(replaying.send(9, 11, it -> NamedCopy.message("order", "" + it)))
        .containsExactly(UNPROVED, DUPLICATE);
    assertThat(replaying.send(11, 12, it -> NamedCopy.message("order", "" + it)))
        .containsExactly(UNPROVED);
  }

  /** A log has room for about 600 spare names. */
  @Test
  void aTopicWithTooManyLosesItsOwnOldestAndShutsNobodyOut() {
    cluster.nodes().forEach(it -> it.setHeap(new HeapBudget(9_000_000)));
    restart();
    cluster.world().runFor(20 * SECOND);
    restore(TOPIC, List.of(List.of(row(0))));
    restore(
        "crowd",
        range(0, 20).stream().map(it -> crowd("crowd", 100 * it, 100 * it + 100)).toList());

    assertThat(copy("outbox").sendRows(0, 2)).containsExactly(DUPLICATE, STORED);
    assertThat(copy("new").sendRows(0, 1)).containsExactly(STORED);
    assertThat(new NamedCopy(cluster, "", "crowd", "1999").sendRows(0, 1))
        .containsExactly(DUPLICATE);
    assertThat(cluster.marks()).containsKey("named.spare_trimmed");
  }

  /**
   * Name 0 is the first to be dropped. It had rows in both of the lanes that the topic ends with.
   */
  @ParameterizedTest(name = "after seals and a restart: {0}")
  @ValueSource(booleans = {false, true})
  void aNameThatWasDroppedForRoomStoresNothingTwice(boolean disturbed) {
    cluster.nodes().forEach(it -> it.setHeap(new HeapBudget(9_000_000)));
    restart();
    cluster.world().runFor(20 * SECOND);
    List<List<byte[]>> imports = new ArrayList<>();
    imports.add(range(0, 20).stream().map(it -> rowOf("outbox", it, "o" + it)).toList());
    range(0, 20).forEach(it -> imports.add(crowd(TOPIC, 100 * it, 100 * it + 100)));
    restore(TOPIC, imports);
    if (disturbed) {
      admin.split(admin.move(admin.openLanes(TOPIC).getFirst().id(), 2).id(), 3);
      cluster.world().runFor(200 * SECOND);
      restart();
    }

    assertThat(copy("outbox").sendRows(10, 25))
        .isEqualTo(range(10, 25).stream().map(it -> it < 20 ? DUPLICATE : STORED).toList());
    assertThat(copy("0").sendRows(0, 2)).containsExactly(DUPLICATE, STORED);
    assertThat(copy("new").sendRows(0, 2)).containsOnly(STORED);
    assertThat(cluster.marks()).containsKey("named.returned");
  }

  /**
   * The topic has none of the name's rows, and its log has had to drop what it was told of them.
   */
  @Test
  void aDroppedNameWhoseRowsHaveExpiredIsReported() {
    cluster.nodes().forEach(it -> it.setHeap(new HeapBudget(9_000_000)));
    restart();
    cluster.world().runFor(20 * SECOND);
    LaneInfo lane = create(TOPIC + TopicInfo.RESTORING, BY_HAND);
    for (List<byte[]> rows : List.of(List.of(row(9)), crowd(TOPIC, 0, 2_000))) {
      var passed = rows.stream().map(it -> PassedNumber.of(it, Range.ALL)).toList();
      var names = PassedNames.of(passed);
      admin.call(new Operation.ImportNumbers(lane.id(), names), Result.Written.class);
      cluster.world().runFor(2 * SECOND);
    }
    admin.call(new Operation.FinishRestore(TOPIC, lane.topic()));
    cluster.world().runFor(2 * SECOND);
    copy("new").sendRows(0, 1);
    assertThat(cluster.leaderOf(lane.log()).broker().report().notices()).isEmpty();

    assertThat(copy("outbox").sendRows(5, 6)).containsExactly(STORED);
    restart();
    assertThat(cluster.leaderOf(lane.log()).broker().report().notices())
        .anyMatch(it -> it.isProblem() && it.text().contains("second copies"));
  }

  /** A restore brings back row 7 alone, and tells of the others up to 9. */
  @Test
  void rowsThatARestoreLeftOutAreNotStoredAgain() {
    LaneInfo lane = create(TOPIC + TopicInfo.RESTORING, BY_HAND);
    var passed = PassedNames.of(List.of(PassedNumber.of(row(9), Range.ALL)));
    admin.call(new Operation.ImportNumbers(lane.id(), passed), Result.Written.class);
    admin.call(new Operation.ImportRecords(lane.id(), 0, List.of(row(7))), Result.Messages.class);
    admin.call(new Operation.FinishRestore(TOPIC, lane.topic()));
    cluster.world().runFor(2 * SECOND);
    NamedCopy replaying = copy("outbox");
    replaying.isReplaying = true;

    assertThat(replaying.sendRows(6, 11))
        .containsExactly(UNPROVED, DUPLICATE, UNPROVED, DUPLICATE, STORED);
    assertThat(stored()).containsExactly(7L, 10L);
    assertThat(admin.call(new Operation.ImportNumbers(lane.id(), passed)))
        .isInstanceOf(Result.Failed.class);
  }

  /** The first rows of so many names. */
  private static List<byte[]> crowd(String topic, long from, long to) {
    return range(from, to).stream()
        .map(it -> Identities.ofNamedProducer("", topic, "" + it))
        .map(id -> Records.encodeNumbered(id, 0, NamedCopy.message("o0", "0")))
        .toList();
  }

  private void mirror(LaneInfo lane, long source, Range range, List<byte[]> rows) {
    var records = rows.stream().map(ByteSlice::of).toList();
    var copy =
        new StandbyWrite.Copy(
            lane.id(), source, range, 0, rows.size(), range(0, rows.size()), records);
    admin.call(new Operation.WriteStandby(lane.id(), STANDBY, List.of(copy)), Result.Written.class);
  }

  /** Into log 1. */
  private void restore(String topic, List<List<byte[]>> imports) {
    LaneInfo created = create(topic + TopicInfo.RESTORING, BY_HAND);
    LaneInfo lane = created.log() == 1 ? created : admin.move(created.id(), 1);
    cluster.world().runFor(2 * SECOND);
    long end = 0;
    for (List<byte[]> records : imports) {
      admin.call(new Operation.ImportRecords(lane.id(), end, records), Result.Messages.class);
      end += records.size();
    }
    admin.call(new Operation.FinishRestore(topic, lane.topic()));
  }

  private LaneInfo create(String topic, TopicSettings settings) {
    admin.createTopic(topic, 1, settings);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(topic).getFirst();
  }

  private void restart() {
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
  }

  private static List<byte[]> rowsIn(Range range, long below) {
    return range(0, below).stream().map(SpareNamesTest::row).filter(it -> isIn(range, it)).toList();
  }

  private static boolean isIn(Range range, byte[] row) {
    return range.contains(Records.position(row, 0, row.length));
  }

  private static byte[] row(long number) {
    return rowOf("outbox", number, "o" + number);
  }

  private static byte[] rowOf(String name, long number, String subKey) {
    long id = Identities.ofNamedProducer("", TOPIC, name);
    return Records.encodeNumbered(id, number, NamedCopy.message(subKey, "" + number));
  }

  private NamedCopy copy(String name) {
    return new NamedCopy(cluster, "", TOPIC, name);
  }

  private List<Long> stored() {
    return admin.view().lanes().stream()
        .flatMap(lane -> admin.read(lane.id()).stream())
        .map(it -> it.id().counter())
        .toList();
  }
}
