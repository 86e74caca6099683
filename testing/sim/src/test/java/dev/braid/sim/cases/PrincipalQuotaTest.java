package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A quota holds for the whole cluster, however a team spreads its load, and for nobody else. */
class PrincipalQuotaTest {
  private static final int MESSAGE_BYTES = 1_000;
  private static final int STEPS_PER_SECOND = 50;

  private final SimCluster cluster = SimCluster.start(3);
  private final List<Sent> payments = new ArrayList<>();
  private SimProducer shop;
  private int order;

  /** Its quota is about 190 messages a second. */
  @ParameterizedTest(name = "into {0} lanes")
  @ValueSource(ints = {1, 12})
  void aTeamAtTenTimesItsRateGetsItsQuotaAndDelaysNobody(int lanes) {
    enforce("quota team bytes-per-second 200_000");
    create("team", "team-a", lanes);
    List<SimProducer> team = producers("team", "team-a");
    send(team, 150, 5);
    long usual = p99OfPayments();

    List<Sent> sends = send(team, 2_000, 4);
    long early = saved(sends);
    sends.addAll(send(team, 2_000, 10));

    assertThat((saved(sends) - early) / 10).as("saved each second").isBetween(150L, 220L);
    assertThat(p99OfPayments()).isLessThan(usual + 2 * MILLISECOND);
    assertThat(cluster.marks()).as("a quota is no overload").doesNotContainKey("seal.relief");
    enforce("");
    cluster.finish();
  }

  @Test
  void aTeamWithinItsQuotasIsNeverRefused() {
    enforce("quota team bytes-per-second 200_000 stored-bytes 2_000_000");
    create("team", "team-a", 12);
    List<Sent> sends = send(producers("team", "team-a"), 150, 10);
    cluster.world().runFor(SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(cluster.marks()).doesNotContainKey("access.over_quota");
  }

  /** The old leader's last report and the new one's first are of the same bytes. */
  @ParameterizedTest(name = "node {0}")
  @ValueSource(ints = {1, 2, 3})
  void aFailoverCountsNoByteTwice(int killed) {
    enforce("quota team stored-bytes 1_500_000");
    create("team", "team-a", 1);
    List<SimProducer> team = producers("team", "team-a");
    send(team, 300, 3);
    cluster.world().runFor(3 * SECOND);
    cluster.nodes().get(killed - 1).machine().kill();
    List<Sent> sends = send(team, 50, 6);
    cluster.world().runFor(SECOND);

    assertThat(sends).allMatch(Sent::isSaved);
    assertThat(cluster.marks()).doesNotContainKey("access.over_quota");
  }

  @ParameterizedTest(name = "created by {0}, written by {1}, and limited for {2}")
  @CsvSource({"team, team, team", "team, app, team", "admin, app, team", "admin, app, app"})
  void storedBytesAreCountedOverTopicsAndNodesUntilSomeAreDeleted(
      String creator, String writer, String limited) {
    enforce("quota " + limited + " stored-bytes 1_000_000");
    create(creator, "team-a", 6);
    create(creator, "team-b", 6);
    List<Sent> first = send(producers(writer, "team-a"), 100, 6);
    List<Sent> second = send(producers(writer, "team-b"), 50, 16);

    assertThat(first).allMatch(Sent::isSaved);
    assertThat(saved(first) + saved(second)).isBetween(940L, 1_150L);
    cluster.admin().call(new Operation.DeleteTopic("team-a"), Result.Done.class);
    cluster.world().runFor(6 * SECOND);
    assertThat(second).allMatch(Sent::isSaved);
    assertThat(payments).allMatch(Sent::isSaved);
  }

  @Test
  void aFullPrincipalGetsNoRoomFromANewTopicOrANewController() {
    enforce("quota team stored-bytes 300_000");
    create("team", "team-a", 12);
    send(producers("team", "team-a"), 400, 1);
    cluster.leaderOf(Ids.CONTROLLER_LOG).machine().kill();
    cluster.world().runFor(10 * SECOND);
    create("team", "team-b", 12);

    assertThat(send(producers("team", "team-b"), 100, 3)).noneMatch(Sent::isSaved);
  }

  @Test
  void aFullProducerDoesNotStopOthersOfASharedTopic() {
    enforce("quota app stored-bytes 0");
    create("admin", "team-a", 1);

    assertThat(saved(send(producers("app", "team-a"), 50, 1))).isZero();
    assertThat(saved(send(producers("team", "team-a"), 50, 1))).isPositive();
  }

  @Test
  void aRestoreIsHeldToTheQuotaToo() {
    enforce("quota team stored-bytes 0");
    create("team", "team-a.restoring", 1);
    long lane = cluster.admin().openLanes("team-a.restoring").getFirst().id();
    byte[] record = Records.encode(new MessageId(1, 0), Message.of("key", "", new byte[1]));

    assertThat(refusal(new Operation.ImportRecords(lane, 0, List.of(record))))
        .contains("quota of stored-bytes");
  }

  @Test
  void lanesAndGroupsStopAtTheirQuotas() {
    enforce("quota team lanes 10 groups 1");
    create("team", "team-a", 8);
    long lane = cluster.admin().openLanes("team-a").getFirst().id();

    assertThat(refusal(new Operation.CreateTopic("team-b", 3, TopicSettings.DEFAULT)))
        .contains("room for 2 more lanes", "team has a quota of 10 lanes");
    assertThat(refusal(new Operation.SplitLane(lane, 4))).contains("quota of 10 lanes");
    create("team", "team-b", 2);
    assertThat(call("team", ensure("first"))).isInstanceOf(Result.Done.class);
    call("admin", new Operation.SeekGroup("team-a", "first", 0));
    assertThat(cluster.admin().view().groups())
        .singleElement()
        .matches(it -> it.owner().equals("team"));
    assertThat(refusal(ensure("second"))).contains("quota of 1 groups");
    assertThat(call("team", ensure("first"))).isInstanceOf(Result.Done.class);
  }

  private static Operation ensure(String group) {
    return new Operation.EnsureGroup("team-a", group, GroupSettings.DEFAULT);
  }

  private String refusal(Operation operation) {
    return Result.problemOf(call("team", operation)).message();
  }

  private void enforce(String quota) {
    RawClient.enforce(
        cluster,
        "allow admin administer *",
        "allow admin consume * group *",
        "allow shop produce payments",
        "allow team administer team-*",
        "allow team produce team-*",
        "allow app produce team-*",
        quota);
    if (shop == null) {
      create("admin", "payments", 12);
      shop = cluster.producerOf("shop", "payments");
    }
  }

  private void create(String principal, String topic, int lanes) {
    assertThat(call(principal, new Operation.CreateTopic(topic, lanes, TopicSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
  }

  private Result call(String principal, Operation operation) {
    cluster.admin().machine().certify(principal);
    Result result = cluster.admin().call(operation);
    cluster.admin().machine().certify("admin");
    return result;
  }

  private List<SimProducer> producers(String principal, String topic) {
    return Stream.generate(() -> cluster.producerOf(principal, topic)).limit(4).toList();
  }

  /** Payments go on meanwhile. */
  private List<Sent> send(List<SimProducer> producers, int perSecond, int seconds) {
    List<Sent> sends = new ArrayList<>();
    for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
      for (int i = 0; i < perSecond / STEPS_PER_SECOND; i++) {
        order++;
        sends.add(producers.get(order % producers.size()).send("key" + order, "", MESSAGE_BYTES));
      }
      payments.add(shop.send("merchant" + step, "order" + order));
      cluster.world().runFor(SECOND / STEPS_PER_SECOND);
    }
    return sends;
  }

  /** Since the last call. */
  private long p99OfPayments() {
    cluster.await("the payments are saved", () -> shop.pending() == 0);
    long[] waits = payments.stream().mapToLong(Sent::waitNanos).sorted().toArray();
    assertThat(payments).allMatch(Sent::isSaved);
    payments.clear();
    return waits[waits.length * 99 / 100];
  }

  private static long saved(List<Sent> sends) {
    return sends.stream().filter(Sent::isSaved).count();
  }
}
