package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.protocol.wire.NumberOutcome.UNPROVED;
import static dev.braid.sim.cases.NamedCopy.message;
import static dev.braid.sim.cases.NamedCopy.range;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Numbering;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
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
    cluster.world().runFor(200 * SECOND);
    cluster.nodes().forEach(node -> node.machine().kill());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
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
    copy("old", "old").sendRows(0, 1);
    copy("new", "new").sendRows(1, 2);
    copy("old", "old").sendRows(2, 20);

    assertThat(copy("new", "new").sendRows(2, 10)).containsOnly(STORED);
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
