package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.kafka.Membership.Roster;
import dev.braid.gateway.kafka.Membership.Shape;
import dev.braid.gateway.kafka.Membership.Speaker;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData.TopicPartitions;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Both protocols, with a clock and a store that the test moves. */
class GroupProtocolsTest implements Membership.Context {
  private static final String TOPIC = "payments";
  private static final Shape SHAPE = new Shape(new Uuid(1, 2), 12);
  private static final List<TopicPartition> FIRST = List.of(new TopicPartition(TOPIC, 0));

  private long now;
  private int ids;
  private Roster roster = Roster.EMPTY;
  private CompletableFuture<Void> saving = Steps.done();
  private ClassicGroup classic = new ClassicGroup(this);
  private ConsumerGroup modern = new ConsumerGroup(this, 0);

  @Test
  void nobodyIsToldItsPartitionsOrCommitsUntilTheyAreClaimed() {
    Speaker member = speakerOf(after(2, join("", false)));
    saving = new CompletableFuture<>();
    var told = classic.sync(member, assigning(member));
    assertThat(told).isNotDone();
    assertThat(classic.mayCommit(member, FIRST)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
    saving.complete(null);
    assertThat(told.getNow(null).assignment()).containsExactly(7);
    assertThat(classic.mayCommit(member, FIRST)).isEqualTo(Errors.NONE);
  }

  @Test
  void aRebalanceWaitsForASilentMembersSessionAndThenRefusesIt() {
    Speaker silent = settledMember();
    var next = join("", false);
    assertThat(after(9, next)).isNotDone();
    assertThat(after(2, next).getNow(null).members()).hasSize(1);
    assertThat(classic.mayCommit(silent, FIRST)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void aMemberThatOnlySendsHeartbeatsHoldsUpARebalanceUntilItsTimeout() {
    Speaker stuck = settledMember();
    var next = join("", false);
    for (int i = 0; i < 6; i++) {
      assertThat(after(5, next)).isNotDone();
      assertThat(classic.heartbeat(stuck)).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
      assertThat(classic.mayCommit(stuck, FIRST)).isEqualTo(Errors.NONE);
    }
    assertThat(after(1, next)).isDone();
  }

  @Test
  void aLeaderThatNeverAssignsIsExpelled() {
    var joins = List.of(join("", false), join("", false));
    Speaker leader = speakerOf(after(2, joins.getFirst()));
    var waiting = classic.sync(speakerOf(joins.getLast()), Map.of());
    assertThat(after(11, waiting).getNow(null).errorCode())
        .isEqualTo(Errors.REBALANCE_IN_PROGRESS.code());
    assertThat(classic.heartbeat(leader)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
  }

  @Test
  void idsThatNobodyUsesAreBoundedAndLapse() {
    IntStream.range(0, Membership.MOST_MEMBERS).forEach(_ -> assertThat(join("", true)).isDone());
    assertThat(join("", true).getNow(null).errorCode())
        .isEqualTo(Errors.GROUP_MAX_SIZE_REACHED.code());
    after(11, null);
    assertThat(classic.isEmpty()).isTrue();
    assertThat(after(2, join(join("", true).getNow(null).memberId(), true))).isDone();
  }

  @Test
  void onlyAWholeRosterSparesTheNextCoordinatorARebalance() {
    Speaker member = settledMember();
    for (boolean isWhole : List.of(true, false)) {
      classic = new ClassicGroup(this);
      classic.recover(roster, isWhole);
      assertThat(classic.heartbeat(member))
          .isEqualTo(isWhole ? Errors.NONE : Errors.REBALANCE_IN_PROGRESS);
    }
  }

  @Test
  void aNewcomerIsNotRefusedForAnAssignorThatRecoveredMembersMayKnow() {
    Speaker old = settledMember();
    classic = new ClassicGroup(this);
    classic.recover(roster, true);
    assertThat(join("", false, "sticky").getNow(null).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(join(old.id(), false, "range", "sticky")).isDone();
    assertThat(join("", false, "mine").getNow(null).errorCode())
        .isEqualTo(Errors.INCONSISTENT_GROUP_PROTOCOL.code());
    var newcomer = join("", false, "sticky");
    assertThat(join(old.id(), false, "range", "sticky")).isDone();
    assertThat(newcomer.getNow(null).protocolName()).isEqualTo("sticky");
  }

  private Speaker settledMember() {
    Speaker member = speakerOf(after(2, join("", false)));
    assertThat(classic.sync(member, assigning(member))).isDone();
    return member;
  }

  private CompletableFuture<JoinGroupResponseData> join(String id, boolean takesAnId) {
    return join(id, takesAnId, "range");
  }

  private CompletableFuture<JoinGroupResponseData> join(
      String id, boolean takesAnId, String... assignors) {
    Map<String, byte[]> protocols = new LinkedHashMap<>();
    List.of(assignors).forEach(it -> protocols.put(it, new byte[0]));
    return classic.join(
        new ClassicGroup.Join(
            new Speaker(id, "", -1), "test", 10_000, 30_000, protocols, Set.of(TOPIC), takesAnId));
  }

  private static Map<String, ClassicGroup.Assignment> assigning(Speaker member) {
    return Map.of(member.id(), new ClassicGroup.Assignment(new byte[] {7}, FIRST));
  }

  private static Speaker speakerOf(CompletableFuture<JoinGroupResponseData> joined) {
    return new Speaker(joined.getNow(null).memberId(), "", joined.getNow(null).generationId());
  }

  private <T> T after(int seconds, T same) {
    now += seconds * Clock.SECOND;
    classic.tick();
    return same;
  }

  /** A client of KIP-848. It lets go of a partition a while after it is told to. */
  private final class Client {
    final String id = newId();
    int epoch;
    Set<Integer> owned = Set.of();
    Set<Integer> told = Set.of();
    boolean saysAll = true;

    void beat(int asEpoch, boolean losesTheAnswer) {
      var request = new ConsumerGroupHeartbeatRequestData().setMemberId(id).setMemberEpoch(asEpoch);
      if (saysAll) {
        request.setSubscribedTopicNames(List.of(TOPIC)).setRebalanceTimeoutMs(30_000);
      }
      if (saysAll || !owned.equals(told)) {
        owned = saysAll ? owned : told;
        request.setTopicPartitions(
            List.of(
                new TopicPartitions().setTopicId(SHAPE.id()).setPartitions(List.copyOf(owned))));
      }
      var answer = modern.heartbeat(request, "test").getNow(null);
      Errors error = Errors.forCode(answer.errorCode());
      saysAll = losesTheAnswer || error != Errors.NONE;
      if (!losesTheAnswer
          && (error == Errors.UNKNOWN_MEMBER_ID || error == Errors.FENCED_MEMBER_EPOCH)) {
        assertThat(owned).as("a live member loses nothing").isEmpty();
        epoch = 0;
        told = owned;
      } else if (!saysAll) {
        epoch = answer.memberEpoch();
        if (answer.assignment() != null) {
          told = new HashSet<>();
          answer.assignment().topicPartitions().forEach(it -> told.addAll(it.partitions()));
        }
      }
    }
  }

  @Test
  void noPartitionHasTwoReadersWhileMembersAndCoordinatorsChangeAndAnswersAreLost() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<Client> clients = new ArrayList<>(List.of(new Client()));
      modern = new ConsumerGroup(this, 0);
      roster = Roster.EMPTY;
      for (int step = 0; step < 300; step++) {
        disturb(clients, random);
        List<Integer> read = new ArrayList<>();
        clients.forEach(it -> it.owned.forEach(read::add));
        clients.forEach(
            it -> it.told.stream().filter(each -> !it.owned.contains(each)).forEach(read::add));
        assertThat(read).as("seed %d", seed).doesNotHaveDuplicates();
      }
      for (int second = 0; second < 60; second++, now += Clock.SECOND) {
        modern.tick();
        clients.forEach(it -> it.beat(it.epoch, false));
      }
      var shares = clients.stream().mapToInt(it -> it.owned.size()).summaryStatistics();
      assertThat(shares.getSum()).as("seed %d", seed).isEqualTo(SHAPE.partitions());
      assertThat(shares.getMax() - shares.getMin()).as("seed %d", seed).isLessThan(2);
    }
  }

  private void disturb(List<Client> clients, Random random) {
    Client any = clients.get(random.nextInt(clients.size()));
    int draw = random.nextInt(100);
    if (draw < 4) {
      clients.add(new Client());
    } else if (draw < 7 && clients.size() > 1) {
      clients.remove(any);
      any.beat(-1, true);
    } else if (draw < 10) {
      modern = new ConsumerGroup(this, modern.epoch);
      modern.recover(roster, true);
    } else {
      any.beat(any.epoch, draw < 25);
    }
  }

  @Test
  void anOldEpochCommitsOnlyWhatItHasHeldEverSince() {
    Client first = new Client();
    Client second = new Client();
    first.beat(0, false);
    Speaker old = new Speaker(first.id, "", first.epoch);
    for (int round = 0; round < 5; round++) {
      List.of(first, second).forEach(it -> it.beat(it.epoch, false));
    }
    assertThat(second.owned).hasSize(6);
    assertThat(modern.mayCommit(old, partitionsOf(first))).isEqualTo(Errors.NONE);
    assertThat(modern.mayCommit(old, partitionsOf(second))).isEqualTo(Errors.STALE_MEMBER_EPOCH);
  }

  private static List<TopicPartition> partitionsOf(Client client) {
    return client.owned.stream().map(it -> new TopicPartition(TOPIC, it)).toList();
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public String newId() {
    return "member" + ids++;
  }

  @Override
  public Shape shapeOf(String topic) {
    return SHAPE;
  }

  @Override
  public CompletableFuture<Void> save(Roster next) {
    roster = next;
    return saving;
  }

  @Override
  public CompletableFuture<Void> saved() {
    return saving;
  }
}
