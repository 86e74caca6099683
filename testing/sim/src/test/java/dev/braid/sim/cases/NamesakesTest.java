package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.protocol.wire.NumberOutcome.UNPROVED;
import static dev.braid.sim.cases.NamedCopy.message;
import static dev.braid.sim.cases.NamedCopy.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendException;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer whose principal changes stores nothing twice, and no principal stops another. */
class NamesakesTest {
  private static final String TOPIC = "payments";
  private static final String OLD = "allow old produce payments";
  private static final String NEW = "allow new produce payments";
  private static final SendException.Outcome UNKNOWN = SendException.Outcome.UNKNOWN;

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  @BeforeEach
  void createTopic() {
    admin.createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(2 * SECOND);
  }

  @Test
  void aReplayIsRefusedOnceCredentialsAreOnAndGoesOnUnderAnAlias() {
    copy("", "").sendRows(0, 10);
    enforce(NEW);
    NamedCopy renamed = copy("new", "new");

    assertThat(renamed.sendRows(5, 15)).containsOnly(UNKNOWN);
    assertThat(renamed.complaint).contains("alias NAME FORMER", "alias NAME NAME");
    assertThat(copy("new", "").sendRows(5, 15)).as("with no alias").containsOnly(UNKNOWN);
    enforce(NEW, "alias new - pay*");
    assertThatAReplayGoesOn("");
  }

  /** No rule names the old principal, and the lane's new log and leader have never met it. */
  @Test
  void aPrincipalIsRememberedThroughSealsAndRestartsAndBehindARelay() {
    enforce(OLD);
    copy("old", "old").sendRows(0, 10);
    moveTheLane();
    restart();
    enforce(NEW);

    for (int copy = 0; copy < 6; copy++) {
      var relayed =
          new NamedCopy(cluster, "new", "new", TOPIC, "outbox", Numbering.MAX_MEMORY_MILLIS, 1);
      assertThat(relayed.sendRows(5, 15)).containsOnly(UNKNOWN);
      assertThat(relayed.complaint).contains("alias");
    }
    enforce(NEW, "alias new old payments");
    assertThatAReplayGoesOn("old");
  }

  @ParameterizedTest(name = "the leader must search: {0}")
  @ValueSource(booleans = {false, true})
  void aReplayIsRefusedWhileTheOldPrincipalMayStillProduce(boolean searches) {
    enforce(OLD, NEW);
    copy("old", "old").sendRows(0, 10);
    if (searches) {
      moveTheLane();
    }

    assertThat(copy("new", "new").sendRows(5, 15)).containsOnly(UNKNOWN);
    assertThat(stored()).isEqualTo(range(0, 10));
  }

  @Test
  void aDrainedOutboxNeedsNoAlias() {
    copy("", "").sendRows(0, 10);
    enforce(NEW);

    assertThat(copy("new", "new").sendRows(10, 15)).containsOnly(STORED);
    assertThat(copy("new", "new").sendRows(10, 15)).containsOnly(DUPLICATE);
  }

  @ParameterizedTest(name = "the leader must search: {0}")
  @ValueSource(booleans = {false, true})
  void noPrincipalStopsAnotherByTakingItsName(boolean searches) {
    enforce(OLD, NEW);
    assertThat(sendOthers("old", 0, 100)).containsOnly(STORED);
    if (searches) {
      moveTheLane();
    }

    assertThat(copy("new", "new").sendRows(5, 15)).containsOnly(STORED);
    assertThat(sendOthers("old", 100, 110)).containsOnly(STORED);
  }

  @Test
  void twoThatShareANameGoOnEvenWithEqualRowsOrOnceOneHasLeft() {
    enforce(OLD, NEW);
    assertThat(sendOthers("old", 0, 1)).containsOnly(STORED);
    assertThat(copy("new", "new").sendRows(0, 1)).containsOnly(STORED);

    assertThat(copy("old", "old").sendRows(1, 20)).containsOnly(STORED);
    assertThat(copy("new", "new").sendRows(1, 10)).containsOnly(STORED);
    moveTheLane();
    enforce(NEW);
    assertThat(copy("new", "new").sendRows(10, 15)).containsOnly(STORED);
  }

  @Test
  void aNamesakeThatWasBehindStopsNobodyByGettingAhead() {
    enforce(OLD, NEW);
    sendOthers("old", 0, 1);
    copy("new", "new").sendRows(1, 2);
    sendOthers("old", 2, 20);

    assertThat(copy("new", "new").sendRows(2, 10)).containsOnly(STORED);
    assertThat(problems()).isEmpty();
  }

  @Test
  void twoThatHaveDifferedGoOnWithEqualRowsInAnotherLogAndAfterARestart() {
    enforce(OLD, NEW);
    sendOthers("old", 0, 1);
    copy("new", "new").sendRows(0, 1);
    copy("old", "old").sendRows(1, 20);
    moveTheLane();
    restart();
    enforce(OLD, NEW);

    assertThat(copy("new", "new").sendRows(1, 30)).containsOnly(STORED);
    assertThat(copy("old", "old").sendRows(20, 30)).containsOnly(STORED);
  }

  @ParameterizedTest(name = "after a seal and a restart: {0}")
  @ValueSource(booleans = {false, true})
  void copiesUnderBothPrincipalsStoreNothingTwiceWhicheverIsAhead(boolean disturbed) {
    enforce(OLD, NEW);
    copy("old", "old").sendRows(0, 10);
    assertThat(copy("new", "new").sendRows(10, 20)).containsOnly(STORED);
    assertThat(copy("old", "old").sendRows(20, 30)).containsOnly(STORED);
    assertThat(copy("new", "new").sendRows(30, 40)).containsOnly(STORED);
    assertThat(copy("old", "old").sendRows(40, 50)).containsOnly(STORED);
    if (disturbed) {
      moveTheLane();
      restart();
      enforce(OLD, NEW);
    }

    assertThat(copy("new", "new").sendRows(45, 55)).containsOnly(UNKNOWN);
    assertThat(copy("new", "new").sendRows(50, 60)).containsOnly(STORED);
    assertThat(copy("old", "old").sendRows(55, 65)).containsOnly(UNKNOWN);
    assertThat(copy("old", "old").sendRows(35, 36)).as("no conflict").containsOnly(UNKNOWN);
    assertThat(stored()).isEqualTo(range(0, 60));
  }

  @ParameterizedTest(name = "rows before: {0}")
  @ValueSource(ints = {0, 10})
  void copiesThatSendAtOnceStoreNothingTwice(int first) {
    enforce(OLD, NEW);
    copy("old", "old").sendRows(0, first);
    var outcomes =
        List.of(copy("old", "old"), copy("new", "new")).stream()
            .map(it -> it.begin(first, 50, row -> message("o" + row, "" + row)))
            .toList();
    cluster.await(
        "all are answered", () -> outcomes.stream().allMatch(it -> it.size() == 50 - first));

    assertThat(stored()).isEqualTo(range(0, 50));
  }

  @Test
  void namesakesThatMeetOnlyInAMergeAreCompared() {
    enforce(OLD, NEW);
    List<LaneInfo> halves = admin.split(admin.openLanes(TOPIC).getFirst().id(), 2);
    LaneInfo left = halves.getFirst();
    LaneInfo right = halves.getLast();
    if (right.log() == left.log()) {
      right = admin.move(right.id(), left.log() % 3 + 1);
    }
    long one = firstRowIn(left);
    long other = firstRowIn(right);
    copy("old", "old").sendRows(Math.max(one, other), Math.max(one, other) + 1);
    copy("new", "new").sendRows(Math.min(one, other), Math.min(one, other) + 1);
    admin.merge(List.of(left, right));
    cluster.world().runFor(2 * SECOND);

    assertThat(copy("new", "new").sendRows(Math.max(one, other), Math.max(one, other) + 1))
        .containsOnly(UNKNOWN);
  }

  private static long firstRowIn(LaneInfo lane) {
    return LongStream.iterate(0, it -> it + 1)
        .filter(it -> lane.range().contains(Position.of("merchant-o" + it, "o" + it)))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest(name = "it began at row {0}")
  @ValueSource(ints = {0, 1_000_000})
  void aNamesakeThatHasLeftStopsNobody(int first) {
    enforce(OLD, NEW);
    sendOthers("old", first, first + 100);
    enforce(NEW);

    assertThat(copy("new", "new").sendRows(5, 15)).containsOnly(STORED);
    assertThat(problems()).isEmpty();
  }

  @Test
  void aRowThatCannotBeComparedIsStoredAndReportedUntilThereIsAnAlias() {
    enforce(OLD, NEW);
    sendOthers("old", 0, 100);
    expire();
    enforce(NEW);

    assertThat(copy("new", "new").sendRows(5, 15)).containsOnly(STORED);
    moveTheLane();
    restart();
    enforce(NEW);
    long began = cluster.world().now();
    assertThat(copy("new", "new").sendRows(15, 20)).containsOnly(STORED);
    assertThat(cluster.world().now() - began).as("it waits only once").isLessThan(2 * SECOND);
    assertThat(problems())
        .isNotEmpty()
        .allMatch(it -> it.contains("second copies") && it.contains("alias new new payments"));
    enforce(NEW, "alias new new payments");
    assertThat(problems()).isEmpty();
  }

  @Test
  void aReplayOfExpiredRowsIsKnownByItsLast() {
    enforce(OLD, NEW);
    copy("old", "old").sendRows(0, 20);
    expire();
    enforce(OLD, NEW);

    assertThat(copy("new", "new").sendRows(5, 25)).containsOnly(UNKNOWN);
    cluster.world().runFor(5 * SECOND);
    assertThat(copy("new", "new").sendRows(5, 6)).containsOnly(UNKNOWN);
    assertThat(stored()).isEmpty();
  }

  @Test
  @KnownBug(value = "unprovable-replay-stored-again", failure = "rows that were stored again")
  void aReplayOfExpiredRowsThatWaitsForEachStoresNone() {
    enforce(OLD, NEW);
    copy("old", "old").sendRows(0, 20);
    expire();
    enforce(OLD, NEW);
    List<Object> answers = copy("new", "new").sendRows(5, 6);

    assertThat(problems().isEmpty()).as("it is reported").isEqualTo(!answers.contains(STORED));
    assertThat(answers).as("rows that were stored again").doesNotContain(STORED);
  }

  /** No rule of the new site names the old principal. */
  @Test
  void aRestoreIsToldOfPrincipalsAndOfExpiredRows() {
    enforce(OLD);
    copy("old", "old").sendRows(0, 10);
    copy("old", "old").sendRows(10, 20);
    LaneInfo source = admin.openLanes(TOPIC).getFirst();
    var export = new Operation.ExportNames(source.id(), source.topic(), 0);
    PassedNames names = admin.call(export, Result.Names.class).names();
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    admin.createTopic(TOPIC + TopicInfo.RESTORING, 1, TopicSettings.DEFAULT);
    cluster.world().runFor(2 * SECOND);
    LaneInfo lane = admin.openLanes(TOPIC + TopicInfo.RESTORING).getFirst();
    admin.call(new Operation.ImportNumbers(lane.id(), names), Result.Written.class);
    admin.call(new Operation.FinishRestore(TOPIC, lane.topic()));
    enforce(NEW);
    assertThat(copy("new", "new").sendRows(5, 25)).containsOnly(UNKNOWN);
    enforce(NEW, "alias new old payments");
    NamedCopy aliased = copy("new", "old");
    aliased.isReplaying = true;

    assertThat(aliased.sendRows(5, 21))
        .endsWith(UNPROVED, DUPLICATE, STORED)
        .containsOnlyOnce(DUPLICATE, STORED);
  }

  @Test
  void anOperatorMaySayThatANameIsItsPrincipalsOwn() {
    copy("", "").sendRows(0, 10);
    enforce(NEW, "alias new new payments");

    assertThat(copy("new", "new").sendRows(0, 10)).containsOnly(STORED);
  }

  @Test
  void rowsThatWereStoredBeforeTheAliasAreNotStoredAgainNorCalledSkipped() {
    copy("", "").sendRows(0, 10);
    enforce(NEW);
    copy("new", "new").sendRows(10, 60);
    enforce(NEW, "alias new - payments");

    for (Object last : List.of(STORED, DUPLICATE)) {
      NamedCopy aliased = copy("new", "");
      aliased.isReplaying = true;
      List<Object> answers = aliased.sendRows(9, 61);
      assertThat(answers).startsWith(DUPLICATE).endsWith(last);
      assertThat(answers.subList(1, 51)).containsOnly(UNPROVED);
    }
    assertThat(stored()).isEqualTo(range(0, 61));
  }

  private void assertThatAReplayGoesOn(String former) {
    assertThat(copy("new", former).sendRows(5, 15))
        .isEqualTo(range(5, 15).stream().map(it -> it < 10 ? DUPLICATE : STORED).toList());
    assertThat(stored()).isEqualTo(range(0, 15));
  }

  private List<Object> sendOthers(String principal, long from, long to) {
    return copy(principal, principal).send(from, to, it -> message("o" + it, "another"));
  }

  /** From a checkpoint. */
  private void restart() {
    cluster.world().runFor(200 * SECOND);
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
  }

  private void expire() {
    var brief = TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(1));
    admin.call(new Operation.AlterTopic(TOPIC, brief), Result.Done.class);
    moveTheLane();
    cluster.world().runFor(200 * SECOND);
    assertThat(stored()).isEmpty();
  }

  private List<String> problems() {
    return cluster.nodes().stream()
        .flatMap(it -> it.broker().report().notices().stream())
        .filter(NodeReport.Notice::isProblem)
        .map(NodeReport.Notice::text)
        .toList();
  }

  private void moveTheLane() {
    LaneInfo lane = admin.openLanes(TOPIC).getFirst();
    admin.move(lane.id(), lane.log() % 3 + 1);
    cluster.world().runFor(2 * SECOND);
  }

  private void enforce(String... rules) {
    var admins = Stream.of("allow admin administer *", "allow admin consume * group *");
    RawClient.enforce(cluster, Stream.concat(admins, Stream.of(rules)).toArray(String[]::new));
  }

  private NamedCopy copy(String principal, String holder) {
    return new NamedCopy(
        cluster, principal, holder, TOPIC, "outbox", Numbering.MAX_MEMORY_MILLIS, 32);
  }

  private List<Long> stored() {
    return admin.view().lanes().stream()
        .flatMap(lane -> admin.read(lane.id()).stream())
        .map(it -> it.id().counter())
        .sorted()
        .toList();
  }
}
