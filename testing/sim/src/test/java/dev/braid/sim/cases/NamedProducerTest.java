package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.Reply.NamedSaved.Outcome.DUPLICATE;
import static dev.braid.protocol.wire.Reply.NamedSaved.Outcome.STORED;
import static dev.braid.protocol.wire.Reply.NamedSaved.Outcome.UNVERIFIED_DUPLICATE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.SendException;
import dev.braid.api.TopicSettings;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays, misuse and limits of named producers. The seeds add crashes at every other moment. */
class NamedProducerTest {
  private static final String TOPIC = "payments";
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final SendException.Outcome CONFLICT = SendException.Outcome.CONFLICT;
  private static final SendException.Outcome UNKNOWN = SendException.Outcome.UNKNOWN;

  /** A quarter of it is for named producers, and one with a single mark takes 144 bytes. */
  private static final TopicSettings TEN_NAMES = BY_HAND.withDeduplicationBytes(4 * 10 * 144);

  private final SimCluster cluster = SimCluster.start(3);
  private final SimAdmin admin = cluster.admin();

  @Test
  void aReplayStoresNothingTwiceAfterASplitAMergeAndARestartOfEveryNode() {
    LaneInfo lane = createTopic(TopicSettings.DEFAULT);
    new Copy("outbox").sendRows(0, 100);
    List<LaneInfo> children = admin.split(lane.id(), 4);
    assertThat(new Copy("outbox").sendRows(50, 200)).filteredOn(STORED::equals).hasSize(100);

    assertThat(children.stream().map(LaneInfo::log).distinct()).hasSizeGreaterThan(1);
    cluster.await("they merge across logs", () -> admin.openLanes(TOPIC).size() == 1);
    assertThat(new Copy("outbox").sendRows(0, 300)).filteredOn(STORED::equals).hasSize(100);
    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    new Copy("outbox").sendRows(0, 400);

    assertThat(storedNumbers()).containsExactlyInAnyOrderElementsOf(range(0, 400));
  }

  @Test
  void aStaleCopyInterleavesItsSendsToAMergedLane() {
    List<LaneInfo> children = admin.split(createTopic(BY_HAND).id(), 4);
    Copy stale = new Copy("outbox");
    stale.sendRows(0, 20);
    LaneInfo merged = admin.merge(children);

    assertThat(stale.sendRows(20, 100)).doesNotContain(CONFLICT, UNKNOWN);
    assertThat(admin.read(merged.id())).map(it -> it.id().counter()).isEqualTo(range(20, 100));
  }

  @Test
  void aRecentNumberWithAnotherValueOrKeyIsAConflictAndStopsTheProducer() {
    createTopic(BY_HAND);
    new Copy("outbox").sendRows(0, 100);
    Copy copy = new Copy("outbox");

    assertThat(copy.sendRows(0, 50)).containsOnly(DUPLICATE);
    assertThat(copy.send(50, 51, _ -> message("o50", "changed"))).containsExactly(CONFLICT);
    assertThat(copy.sendRows(100, 101)).containsExactly(UNKNOWN);
    assertThat(new Copy("outbox").send(60, 61, _ -> message("moved", "60")))
        .containsExactly(CONFLICT);
    assertThat(storedNumbers()).isEqualTo(range(0, 100));
  }

  /** The child's log never saw these records, so it has only what the seal passed on. */
  @Test
  void afterAMoveOnlyTheFirstAndTheLastNumberCanBeCompared() {
    LaneInfo lane = createTopic(BY_HAND);
    new Copy("outbox").sendRows(10, 100);
    admin.move(lane.id(), lane.log() % 3 + 1);

    assertThat(sendChanged(9)).as("numbering that starts again").isEqualTo(CONFLICT);
    assertThat(sendChanged(10)).isEqualTo(CONFLICT);
    assertThat(sendChanged(99)).isEqualTo(CONFLICT);
    assertThat(sendChanged(50)).isEqualTo(UNVERIFIED_DUPLICATE);
    assertThat(storedNumbers()).isEqualTo(range(10, 100));
  }

  @Test
  void theOrderOfHeadersIsNotContent() {
    createTopic(BY_HAND);
    var headers = new LinkedHashMap<String, byte[]>();
    List.of("a", "b").forEach(name -> headers.put(name, new byte[1]));
    new Copy("outbox").send(0, 1, _ -> new Message("k", "s", headers, new byte[0]));

    assertThat(
            new Copy("outbox")
                .send(0, 1, _ -> new Message("k", "s", headers.reversed(), new byte[0])))
        .containsExactly(DUPLICATE);
  }

  @Test
  void aSilentProducerIsForgottenEverywhereAndSealsDoNotRenewIt() {
    LaneInfo lane = createTopic(BY_HAND);
    new Copy("brief", 100_000).sendRows(0, 10);
    for (int i = 0; i < 9; i++) {
      lane = admin.move(lane.id(), lane.log() % 3 + 1);
      cluster.world().runFor(10 * SECOND);
    }
    assertThat(new Copy("brief", 100_000).sendRows(9, 10)).containsExactly(DUPLICATE);
    cluster.world().runFor(50 * SECOND);

    assertThat(deduplicationBytes()).containsOnly(0L);
  }

  @Test
  void atTheLimitOnlyNewNamesWait() {
    createTopic(TEN_NAMES);
    fill("a", 10);

    assertThat(new Copy("eleventh").sendRows(0, 1)).containsExactly(UNKNOWN);
    assertThat(new Copy("a0").sendRows(0, 50)).doesNotContain(UNKNOWN);
    cluster.await("an unnamed send", cluster.producer(TOPIC).send("merchant", "order")::isSaved);
    assertThat(deduplicationBytes()).allMatch(bytes -> bytes < 11 * 144);
  }

  /** Each log admits its own names, and a seal would otherwise add them up without limit. */
  @Test
  void aLogAboveTheCeilingTakesNoMoreMarks() {
    LaneInfo lane = createTopic(BY_HAND);
    fill("a", 21);
    admin.call(new Operation.AlterTopic(TOPIC, TEN_NAMES), Result.Done.class);
    cluster.world().runFor(SECOND);

    assertThat(admin.call(new Operation.MoveLane(lane.id(), lane.log() % 3 + 1)))
        .isInstanceOf(Result.Failed.class);
    assertThat(new Copy("a0").sendRows(0, 5)).doesNotContain(UNKNOWN);
  }

  /** Ten names are the control: they are within the ceiling. */
  @ParameterizedTest(name = "{0} names")
  @ValueSource(ints = {10, 21})
  void aLogAboveTheCeilingStillSplitsItsLanes(int names) {
    LaneInfo lane = createTopic(BY_HAND);
    fill("a", names);
    admin.call(new Operation.AlterTopic(TOPIC, TEN_NAMES), Result.Done.class);
    cluster.world().runFor(SECOND);

    List<LaneInfo> children = admin.split(lane.id(), 4);

    assertThat(children.stream().allMatch(it -> it.log() == lane.log())).isEqualTo(names > 20);
    assertThat(new Copy("a0").sendRows(0, 1)).containsExactly(DUPLICATE);
  }

  private LaneInfo createTopic(TopicSettings settings) {
    admin.createTopic(TOPIC, 1, settings);
    cluster.world().runFor(2 * SECOND);
    return admin.openLanes(TOPIC).getFirst();
  }

  private void fill(String prefix, int names) {
    for (int i = 0; i < names; i++) {
      assertThat(new Copy(prefix + i).sendRows(0, 1)).containsExactly(STORED);
    }
  }

  private Object sendChanged(long number) {
    return new Copy("outbox").send(number, number + 1, _ -> message("o", "changed")).getFirst();
  }

  private List<Long> deduplicationBytes() {
    return cluster.nodes().stream()
        .flatMap(node -> node.broker().report().quotas().stream())
        .map(NodeReport.OfQuota::deduplicationBytes)
        .toList();
  }

  private List<Long> storedNumbers() {
    return admin.view().lanes().stream()
        .flatMap(lane -> admin.read(lane.id()).stream())
        .map(delivery -> delivery.id().counter())
        .toList();
  }

  private static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  private static Message message(String subKey, String value) {
    return Message.of("merchant-" + subKey, subKey, value.getBytes(UTF_8));
  }

  /** One run of an application, which has its map when the constructor returns. */
  private final class Copy {
    private final Host host = cluster.client("c" + cluster.clients().size()).boot();
    private final NamedProducerCore core;
    private final long id;

    Copy(String name) {
      this(name, Numbering.MAX_MEMORY_MILLIS);
    }

    Copy(String name, long memoryMillis) {
      var seeds = new Bootstrap(List.of(cluster.nodes().getFirst().machine().address()), "");
      id = Identities.ofNamedProducer("", TOPIC, name);
      core = new NamedProducerCore(host, seeds, TOPIC, 32, memoryMillis);
      List<Object> started = new ArrayList<>();
      host.loop().execute(() -> core.start(new MapFetcher(host, seeds), 10 * SECOND, started::add));
      cluster.await("it has its map", () -> !started.isEmpty());
    }

    List<Object> sendRows(long from, long to) {
      return send(from, to, number -> message("o" + number, "" + number));
    }

    /** Returns the outcome of each send's acknowledgement or failure. */
    List<Object> send(long from, long to, LongFunction<Message> rows) {
      Map<Long, Object> outcomes = new TreeMap<>();
      for (long number : range(from, to)) {
        long deadline = host.loop().nanos() + 10 * SECOND;
        NumberedSend send =
            new NumberedSend(new MessageId(id, number), rows.apply(number), deadline) {
              @Override
              protected void onSaved(Reply.NamedSaved saved) {
                outcomes.put(number, saved.outcome());
              }

              @Override
              protected void onFailed(SendException failure) {
                outcomes.put(number, failure.outcome());
              }
            };
        host.loop().execute(() -> core.send(send));
      }
      cluster.await("all are answered", () -> outcomes.size() == to - from);
      return List.copyOf(outcomes.values());
    }
  }
}
