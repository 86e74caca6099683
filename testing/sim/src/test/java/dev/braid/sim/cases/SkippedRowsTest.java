package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.protocol.wire.NumberOutcome.UNPROVED;
import static dev.braid.sim.cases.NamedCopy.message;
import static dev.braid.sim.cases.NamedCopy.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.SendException;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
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
import dev.braid.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a skipped number is told in a topic that lacks its oldest messages. */
class SkippedRowsTest {
  private static final String TOPIC = "payments";
  private static final String STANDBY = TopicRole.STANDBY.nameOf(TOPIC, 1);
  private static final TopicSettings BRIEF =
      new TopicSettings(10_000, TopicSettings.UNLIMITED, false, TopicSettings.UNLIMITED, 64 << 20);
  private static final SendException.Outcome CONFLICT = SendException.Outcome.NOT_WRITTEN;

  private SimCluster cluster;
  private SimAdmin admin;

  /** Format 4 kept no trace of a forgotten name, so there the row may have expired. */
  @ParameterizedTest(name = "in format {0}")
  @ValueSource(ints = {4, 5})
  void aSkippedRowIsAConflictThoughOtherMessagesHaveExpired(int format) {
    start(format);
    create(TOPIC);
    expireAMessage();
    send(1, 10);
    send(11, 21);

    assertThat(send(10, 11)).containsExactly(format == 4 ? UNPROVED : CONFLICT);
  }

  /** Row 0 is below the first that the log knows of, but nothing is left to search. */
  @Test
  void aRowIsNeverCalledSkippedOnceItsParentsAreRetired() {
    start(4);
    LaneInfo root = create(TOPIC);
    send(1, 10);
    admin.move(root.id(), root.log() % 3 + 1);
    cluster.world().runFor(600 * SECOND);
    assertThat(admin.view().lanes()).hasSize(1);
    NamedCopy copy = new NamedCopy(cluster, "", TOPIC, "outbox");

    assertThat(copy.send(0, 1, it -> message("order", "" + it)))
        .containsExactly(SendException.Outcome.UNKNOWN);
    assertThat(copy.complaint).contains("cannot prove").doesNotContain("skipped");
  }

  @Test
  void itIsOneAfterItsNeighboursHaveExpiredTooButAnExpiredRowIsNot() {
    start(5);
    LaneInfo root = create(TOPIC);
    send(1, 5);
    admin.move(root.id(), root.log() % 3 + 1);
    cluster.world().runFor(2 * SECOND);
    send(5, 10);
    send(11, 21);
    cluster.world().runFor(600 * SECOND);

    assertThat(send(10, 11)).containsExactly(CONFLICT);
    assertThat(send(3, 4)).containsExactly(UNPROVED);
  }

  /** Row 10 may have been stored at the source, and have expired there with all its name's rows. */
  @ParameterizedTest(name = "a standby: {0}")
  @ValueSource(booleans = {false, true})
  void aCopyOfATopicDoesNotKnowEveryName(boolean isStandby) {
    start(5);
    LaneInfo lane = create(isStandby ? STANDBY : TOPIC + TopicInfo.RESTORING);
    admin.call(
        isStandby
            ? new Operation.SetRole(STANDBY, lane.topic(), TopicRole.PRIMARY, 1)
            : new Operation.FinishRestore(TOPIC, lane.topic()));
    admin.move(lane.id(), lane.log() % 3 + 1);
    expireAMessage();
    send(9, 10);
    send(11, 21);

    assertThat(send(10, 11)).containsExactly(UNPROVED);
  }

  @Test
  void aSkippedRowIsNotConfirmedAfterAPlannedSwitch() {
    start(5);
    LaneInfo east = create(TOPIC);
    send(9, 10);
    send(11, 12);
    var export = new Operation.ExportNumbers(east.id(), east.topic(), 0);
    byte[] numbers = admin.call(export, Result.Numbers.class).rows();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    LaneInfo west = create(STANDBY);
    long id = Identities.ofNamedProducer("", TOPIC, "outbox");
    List<ByteSlice> rows =
        List.of(9L, 11L).stream()
            .map(it -> ByteSlice.of(Records.encodeNumbered(id, it, message("order", "" + it))))
            .toList();
    List<StandbyWrite> writes =
        List.of(
            new StandbyWrite.Copy(west.id(), east.id(), Range.ALL, 0, 2, List.of(0L, 1L), rows),
            new StandbyWrite.Numbers(west.id(), numbers));
    for (StandbyWrite write : writes) {
      admin.call(
          new Operation.WriteStandby(west.id(), STANDBY, List.of(write)), Result.Written.class);
    }
    admin.call(
        new Operation.SetRole(STANDBY, west.topic(), TopicRole.PRIMARY, 0), Result.Done.class);

    assertThat(send(10, 11)).containsExactly(UNPROVED);
    assertThat(send(8, 9)).containsExactly(UNPROVED);
  }

  /** Rows 3 to 9 expired with one of the source's lanes, while another kept rows 0 to 2. */
  @ParameterizedTest(name = "in format {0}")
  @ValueSource(ints = {4, 5})
  void aCopyOfAnotherOrderDoesNotStopAReplayAfterASwitch(int format) {
    start(format);
    create(TOPIC);
    replaying().sendRows(0, 10);
    LaneInfo west = switchWith(range(0, 3));

    assertThat(replaying().sendRows(2, 5)).containsExactly(DUPLICATE, UNPROVED, UNPROVED);
    assertThat(replaying().sendRows(9, 12)).containsExactly(DUPLICATE, STORED, STORED);
    admin.move(west.id(), west.log() % 3 + 1);
    cluster.world().runFor(2 * SECOND);
    assertThat(replaying().sendRows(3, 9)).containsOnly(UNPROVED);
  }

  /** The seals leave the leader with no memory of the skip. */
  @Test
  void aRowThatIsSkippedAfterASwitchIsNotConfirmed() {
    start(5);
    create(TOPIC);
    replaying().sendRows(0, 10);
    LaneInfo west = switchWith(range(0, 3));
    replaying().sendRows(10, 12);
    replaying().sendRows(13, 15);
    LaneInfo moved = admin.move(west.id(), west.log() % 3 + 1);
    cluster.world().runFor(2 * SECOND);
    admin.move(moved.id(), west.log());

    assertThat(replaying().sendRows(12, 13)).containsExactly(UNPROVED);
  }

  /** A copy of a copy, which never got row 5, is promoted by force. A switch may follow. */
  @ParameterizedTest(name = "after a switch: {0}")
  @ValueSource(booleans = {false, true})
  void aRowUnderAnInferredMarkIsNotConfirmed(boolean switches) {
    start(5);
    List<Long> copied = List.of(4L, 6L);
    LaneInfo lane = create(STANDBY);
    write(lane, copyOf(lane, copied));
    admin.call(
        new Operation.SetRole(STANDBY, lane.topic(), TopicRole.PRIMARY, 1), Result.Done.class);
    if (switches) {
      cluster.world().runFor(2 * SECOND); // A standby would export nothing that it inferred.
      switchWith(copied);
    }

    assertThat(replaying().sendRows(5, 6)).containsExactly(UNPROVED);
  }

  /** To a new topic of the same name, which gets only these rows. Each has its own order. */
  private LaneInfo switchWith(List<Long> rows) {
    LaneInfo east = admin.openLanes(TOPIC).getFirst();
    var export = new Operation.ExportNumbers(east.id(), east.topic(), 0);
    byte[] numbers = admin.call(export, Result.Numbers.class).rows();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    admin.createTopic(STANDBY, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(2 * SECOND);
    LaneInfo west = admin.openLanes(STANDBY).getFirst();
    write(west, copyOf(west, rows));
    write(west, new StandbyWrite.Numbers(west.id(), numbers));
    admin.call(
        new Operation.SetRole(STANDBY, west.topic(), TopicRole.PRIMARY, 0), Result.Done.class);
    return west;
  }

  private static StandbyWrite copyOf(LaneInfo lane, List<Long> rows) {
    long id = Identities.ofNamedProducer("", TOPIC, "outbox");
    List<ByteSlice> records =
        rows.stream()
            .map(it -> ByteSlice.of(Records.encodeNumbered(id, it, message("o" + it, "" + it))))
            .toList();
    return new StandbyWrite.Copy(
        lane.id(), 70_001, Range.ALL, 0, rows.size(), range(0, rows.size()), records);
  }

  private void write(LaneInfo lane, StandbyWrite write) {
    admin.call(
        new Operation.WriteStandby(lane.id(), STANDBY, List.of(write)), Result.Written.class);
  }

  private NamedCopy replaying() {
    NamedCopy copy = new NamedCopy(cluster, "", TOPIC, "outbox");
    copy.isReplaying = true;
    return copy;
  }

  /** Each row has another order, so many lanes have none that is lower than row 10. */
  @Test
  void aSkippedRowIsNotConfirmedInALaneThatHasNoLowerOne() {
    start(5);
    admin.createTopic(TOPIC, 60, BRIEF);
    cluster.world().runFor(2 * SECOND);
    new NamedCopy(cluster, "", TOPIC, "earlier").sendRows(0, 1_000);
    cluster.world().runFor(120 * SECOND);
    for (int name = 0; name < 10; name++) {
      NamedCopy copy = new NamedCopy(cluster, "", TOPIC, "outbox" + name);
      copy.isReplaying = true;
      assertThat(copy.sendRows(0, 10 + name)).containsOnly(STORED);
      assertThat(copy.sendRows(11 + name, 40)).containsOnly(STORED);
      NamedCopy late = new NamedCopy(cluster, "", TOPIC, "outbox" + name);
      late.isReplaying = true;

      assertThat(late.sendRows(10 + name, 11 + name)).isSubsetOf(UNPROVED, CONFLICT);
    }
    assertThat(cluster.marks())
        .as("refusals, which no client confirms")
        .containsKey("named.unproved");
  }

  private void expireAMessage() {
    assertThat(new NamedCopy(cluster, "", TOPIC, "earlier").sendRows(0, 1)).containsOnly(STORED);
    cluster.world().runFor(120 * SECOND);
    assertThat(admin.read(admin.openLanes(TOPIC).getFirst().id())).isEmpty();
  }

  /** From a new copy, with {@code replaying}. All are of one order. */
  private List<Object> send(long from, long to) {
    return replaying().send(from, to, it -> message("order", "" + it));
  }

  private LaneInfo create(String topic) {
    admin.createTopic(topic, 1, BRIEF);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(topic).getFirst();
  }

  private void start(int format) {
    cluster = SimCluster.found(World.scripted(), 3, 1, LogSettings.DEFAULT, Tuning.DEFAULT, format);
    cluster.awaitWhole();
    admin = cluster.admin();
  }
}
