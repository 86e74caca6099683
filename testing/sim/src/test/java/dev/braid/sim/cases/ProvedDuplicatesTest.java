package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.DUPLICATE;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static dev.braid.protocol.wire.NumberOutcome.UNPROVED;
import static dev.braid.sim.cases.NamedCopy.message;
import static dev.braid.sim.cases.NamedCopy.range;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.SendException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A named producer's row is confirmed only if it is stored, whatever its numbering does. */
class ProvedDuplicatesTest {
  private static final String TOPIC = "payments";
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final TopicSettings BRIEF =
      new TopicSettings(10_000, TopicSettings.UNLIMITED, false, TopicSettings.UNLIMITED, 64 << 20);
  private static final SendException.Outcome UNKNOWN = SendException.Outcome.UNKNOWN;
  private static final SendException.Outcome CONFLICT = SendException.Outcome.NOT_WRITTEN;

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  @Test
  void aSkippedRowIsAConflictAfterASplitAndAfterARestart() {
    LaneInfo lane = createTopic(1, BY_HAND);
    sendAllBut50("outbox");
    admin.split(lane.id(), 4);
    assertThat(copy("outbox").sendRows(50, 51)).containsExactly(CONFLICT);

    restart();
    assertThat(copy("outbox").sendRows(50, 51)).containsExactly(CONFLICT);
    assertThat(copy("outbox").sendRows(51, 100)).containsOnly(DUPLICATE);
  }

  @Test
  void aSkippedRowIsAConflictInALaneThatHasNoEarlierRowOfItsName() {
    createTopic(60, BY_HAND);
    for (int name = 0; name < 10; name++) {
      sendAllBut50("outbox" + name);
      assertThat(copy("outbox" + name).sendRows(50, 51)).containsExactly(CONFLICT);
    }
  }

  /** A log cannot know that another has had the number. Each answer is true all the same. */
  @ParameterizedTest(name = "by copies that run together: {0}")
  @ValueSource(booleans = {false, true})
  void aNumberThatIsReusedForAnotherKeyIsStoredOrRefusedAsItsAnswerSays(boolean together) {
    createTopic(60, BY_HAND);
    Map<String, Map<Long, Object>> answers = new TreeMap<>();
    for (NamedCopy each : Stream.generate(() -> copy("outbox")).limit(10).toList()) {
      String key = "shop-" + answers.size();
      answers.put(key, each.begin(0, 1, _ -> Message.of(key, "order", new byte[1])));
      cluster.world().runFor(together ? 0 : SECOND);
    }
    cluster.world().runFor(5 * SECOND);

    assertThat(answers.values()).map(it -> it.get(0L)).isSubsetOf(STORED, CONFLICT);
    answers.values().removeIf(it -> it.get(0L) == CONFLICT);
    assertThat(stored()).map(Delivery::id).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    assertThat(stored())
        .map(it -> it.message().key())
        .containsExactlyInAnyOrderElementsOf(answers.keySet());
  }

  @Test
  void nothingIsStoredPastAConflict() {
    createTopic(1, BY_HAND);
    copy("outbox").send(1, 11, it -> message("order", "" + it));

    List<Object> answers =
        copy("outbox").send(1, 13, it -> message("order", it == 10 ? "x" : "" + it));
    cluster.world().runFor(SECOND);

    assertThat(answers.subList(0, 9)).containsOnly(DUPLICATE);
    assertThat(answers.get(9)).isEqualTo(CONFLICT);
    assertThat(stored()).map(it -> it.id().counter()).isEqualTo(range(1, 11));
  }

  @Test
  void aRowThatRetentionHasDroppedIsUnknownUnlessTheCallerIsReplaying() {
    createTopic(1, BRIEF);
    copy("outbox").sendRows(0, 100);
    cluster.world().runFor(120 * SECOND);
    assertThat(stored()).isEmpty();
    LaneInfo lane = admin.openLanes(TOPIC).getFirst();
    admin.move(lane.id(), lane.log() % 3 + 1);

    NamedCopy wary = copy("outbox");
    assertThat(wary.sendRows(97, 102)).containsOnly(UNKNOWN);
    cluster.world().runFor(SECOND);
    assertThat(stored()).as("the rows behind it").isEmpty();
    assertThat(wary.complaint).contains("cannot prove");
    NamedCopy replaying = copy("outbox");
    replaying.isReplaying = true;
    assertThat(replaying.sendRows(97, 102))
        .containsExactly(UNPROVED, UNPROVED, DUPLICATE, STORED, STORED);
  }

  /** A mirror or a restore stores one source lane's rows ahead of another's, with no watermarks. */
  @Test
  void aCopiedRowIsFoundBehindLowerNumbers() {
    restoreRowsBelow600();
    assertThat(copy("outbox").sendRows(700, 701)).containsExactly(STORED);
    assertThat(copy("outbox").sendRows(550, 560)).containsOnly(DUPLICATE);
    assertThat(copy("outbox").sendRows(650, 651)).containsExactly(CONFLICT);
  }

  @Test
  void aCopiedRowIsFoundBehindALowerOneThatWasStoredAgain() {
    restoreRowsBelow600();
    copy("outbox").sendRows(540, 541);
    copy("outbox").sendRows(600, 610);
    assertThat(copy("outbox").sendRows(541, 610)).containsOnly(DUPLICATE);
  }

  private void restoreRowsBelow600() {
    String restoring = TOPIC + TopicInfo.RESTORING;
    admin.createTopic(restoring, 1, BY_HAND);
    cluster.world().runFor(2 * SECOND);
    LaneInfo lane = admin.openLanes(restoring).getFirst();
    long id = Identities.ofNamedProducer("", TOPIC, "outbox");
    List<byte[]> records =
        Stream.concat(range(500, 600).stream(), range(0, 500).stream())
            .map(it -> Records.encodeNumbered(id, it, message("o" + it, "" + it)))
            .toList();
    admin.call(new Operation.ImportRecords(lane.id(), 0, records));
    admin.call(new Operation.FinishRestore(TOPIC, lane.topic()));
  }

  @Test
  void aSkippedRowIsNeverConfirmedThoughItsLaneHasBeenTrimmed() {
    LaneInfo lane = createTopic(1, BRIEF);
    copy("earlier").sendRows(0, 10);
    cluster.world().runFor(120 * SECOND);
    sendAllBut50("outbox");
    NamedCopy prompt = copy("outbox");
    prompt.isReplaying = true;
    assertThat(prompt.sendRows(50, 51)).containsExactly(CONFLICT);

    admin.move(lane.id(), lane.log() % 3 + 1);
    NamedCopy late = copy("outbox");
    late.isReplaying = true;
    assertThat(late.sendRows(50, 51)).containsExactly(UNPROVED);
  }

  /** After 40 s the ancestor has been trimmed, and after 600 s retired. */
  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {40, 600})
  void aSkippedRowIsNeverConfirmedThoughAnAncestorHasExpired(int seconds) {
    LaneInfo root = createTopic(1, BRIEF);
    copy("earlier").sendRows(0, 10);
    LaneInfo child = admin.move(root.id(), root.log() % 3 + 1);
    cluster.world().runFor(seconds * SECOND);
    sendAllBut50("outbox");
    admin.move(child.id(), child.log() % 3 + 1);

    NamedCopy late = copy("outbox");
    late.isReplaying = true;
    assertThat(late.sendRows(50, 51)).containsExactly(UNPROVED);
  }

  @Test
  void anotherPrincipalCannotPassANamesNumbers() {
    createTopic(1, BY_HAND);
    NamedCopy victim = copy("outbox");
    victim.sendRows(0, 10);
    NamedCopy forger = new NamedCopy(cluster, "forger", TOPIC, "collision");
    forger.id = victim.id;

    assertThat(forger.sendRows(1_000, 1_001)).containsExactly(UNKNOWN);
    assertThat(forger.complaint).contains("another principal");
    assertThat(victim.sendRows(10, 20)).containsOnly(STORED);
  }

  @Test
  void aSendOutlastsASplitInALongCut() {
    LaneInfo lane = createTopic(1, BY_HAND);
    NamedCopy patient = copy("outbox");
    patient.deadlineNanos = 600 * SECOND;
    patient.sendRows(0, 1);
    cluster.world().network().isolate(patient.machine);
    var answers = patient.begin(1, 2, _ -> message("order", "late"));
    admin.split(lane.id(), 2);
    cluster.world().runFor(165 * SECOND);
    cluster.world().network().heal();

    cluster.await("it is answered", () -> !answers.isEmpty());
    assertThat(answers.values()).containsExactly(STORED);
  }

  @Test
  void aReplayOfMoreThanOneSearchHoldsIsProved() {
    LaneInfo lane = createTopic(1, BY_HAND);
    NamedCopy first = copy("outbox");
    first.deadlineNanos = 60 * SECOND;
    assertThat(Set.copyOf(first.sendRows(0, 70_000))).containsExactly(STORED);
    admin.move(lane.id(), lane.log() % 3 + 1);

    NamedCopy second = copy("outbox");
    second.deadlineNanos = 60 * SECOND;
    assertThat(Set.copyOf(second.sendRows(0, 70_000))).containsExactly(DUPLICATE);
  }

  /** One child's rows were lost with the producer, so duplicates and new rows alternate. */
  @Test
  void aReplayAfterAMergeTakesUnderFiveSeconds() {
    admin.split(createTopic(1, BY_HAND).id(), 3);
    cluster.world().runFor(2 * SECOND);
    NamedCopy crashed = copy("outbox");
    var unreachable = cluster.leaderOf(admin.openLanes(TOPIC).getFirst().log()).machine();
    cluster.world().network().cut(crashed.machine, unreachable);
    crashed.begin(0, 50_000, it -> message("o" + it, "" + it));
    cluster.world().runFor(SECOND * 9 / 10);
    crashed.machine.losePower();
    admin.merge(admin.openLanes(TOPIC));

    NamedCopy replay = copy("outbox");
    replay.deadlineNanos = 5 * SECOND;
    assertThat(Set.copyOf(replay.sendRows(0, 50_000))).containsExactlyInAnyOrder(STORED, DUPLICATE);
    assertThat(stored().size()).isEqualTo(50_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whateverTheNumberingEachConfirmedRowIsStoredAndNoConflictIs(int seed) {
    createTopic(1, BY_HAND);
    Random random = new Random(seed);
    List<Object> everyAnswer = new ArrayList<>();
    for (int run = 0; run < 40; run++) {
      disturb(random);
      int from = Math.max(0, 8 * run + random.nextInt(-30, 10));
      String edition = random.nextInt(4) == 0 ? "reused-" : "row-";
      List<Object> answers =
          copy("outbox").send(from, from + 10, it -> message(edition + it, edition + it));
      List<String> values =
          stored().stream().map(it -> new String(it.message().value(), UTF_8)).toList();

      assertThat(values).doesNotHaveDuplicates();
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i) == CONFLICT) {
          assertThat(values).doesNotContain(edition + (from + i));
        } else if (answers.get(i) == UNKNOWN) {
          assertThat(answers).as("only a conflict stops it").contains(CONFLICT);
        } else {
          assertThat(values).contains(edition + (from + i));
        }
      }
      everyAnswer.addAll(answers);
    }
    assertThat(everyAnswer).contains(STORED, DUPLICATE, CONFLICT);
  }

  private void disturb(Random random) {
    List<LaneInfo> open = admin.openLanes(TOPIC);
    int choice = random.nextInt(8);
    if (choice == 0) {
      restart();
    } else if (choice < 3 && open.size() == 1) {
      admin.split(open.getFirst().id(), 4);
    } else if (choice < 3) {
      admin.merge(open);
    }
  }

  private void restart() {
    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
  }

  private void sendAllBut50(String name) {
    NamedCopy copy = copy(name);
    assertThat(copy.sendRows(0, 50)).containsOnly(STORED);
    assertThat(copy.sendRows(51, 100)).containsOnly(STORED);
  }

  private NamedCopy copy(String name) {
    return new NamedCopy(cluster, "", TOPIC, name);
  }

  private LaneInfo createTopic(int lanes, TopicSettings settings) {
    admin.createTopic(TOPIC, lanes, settings);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(TOPIC).getFirst();
  }

  private List<Delivery> stored() {
    return admin.view().lanes().stream().flatMap(lane -> admin.read(lane.id()).stream()).toList();
  }
}
