package dev.braid.gateway.kafka;

import static dev.braid.gateway.kafka.KafkaCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.protocol.model.Partitioning;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What docs/kafka-consumers.md says of groups' members. */
@Timeout(300)
class GroupsIT {
  @RegisterExtension static final KafkaCluster cluster = KafkaCluster.forConsumers(3, false);

  private static final int PARTITIONS = 6;
  private static final int COORDINATOR = 2;
  private static final Duration MOMENT = Duration.ofMillis(50);

  private final String topic = cluster.newTopic(1);
  private final String group = cluster.groupAt(COORDINATOR, topic);
  private final TopicPartition first = new TopicPartition(topic, 0);
  private final List<KafkaConsumer<String, String>> members = new ArrayList<>();
  private final Set<String> values = new HashSet<>();
  private final Admin tools =
      Admin.create(Map.of("bootstrap.servers", "" + cluster.consumerPort()));

  @BeforeEach
  void copy() {
    cluster.send(topic, 60);
    cluster.copy(topic, PARTITIONS);
  }

  @AfterEach
  void close() {
    members.forEach(KafkaConsumer::close);
    tools.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void membersShareThePartitionsAndKafkasToolsShowThem(String protocol) throws Exception {
    member("group.protocol", protocol).subscribe(List.of(topic));
    member("group.protocol", protocol).subscribe(Pattern.compile(topic));
    awaitShares(3, 3);
    await("every message", () -> poll() && values.size() == 60);

    assertThat(cluster.lagOf(topic + Partitioning.SUFFIX, group)).as("before any commit").isZero();

    var described = tools.describeConsumerGroups(List.of(group)).all().get().get(group);
    assertThat(described.type().toString()).isEqualToIgnoringCase(protocol);
    assertThat(described.members())
        .map(it -> it.assignment().topicPartitions())
        .containsExactlyInAnyOrderElementsOf(
            members.stream().map(KafkaConsumer::assignment).toList());
    assertThat(tools.listGroups().all().get()).map(GroupListing::groupId).containsOnlyOnce(group);
    assertThatThrownBy(this::rewind).hasCauseInstanceOf(UnknownMemberIdException.class);

    members.removeLast().close();
    awaitShares(PARTITIONS);
    await(
        "the commits",
        () ->
            poll()
                && catchThrowable(members.getFirst()::commitSync) == null
                && cluster.lagOf(topic + Partitioning.SUFFIX, group) == 0);
    members.removeLast().close();
    await("an empty group", () -> catchThrowable(this::rewind) == null);
    assertThat(tools.describeConsumerGroups(List.of(group)).all().get().get(group).groupState())
        .isEqualTo(GroupState.EMPTY);
  }

  /** Only a partition that holds retention has a lag. */
  @Test
  void aCommitAfterMembersThatNeverCommittedHoldsEveryPartition() {
    member().subscribe(List.of(topic));
    await("every message", () -> poll() && values.size() == 60);
    assertThat(catchThrowable(this::rewind)).isNotNull();
    members.removeLast().close();
    await("an empty group", () -> catchThrowable(this::rewind) == null);
    await("the whole lag", () -> cluster.lagOf(topic + Partitioning.SUFFIX, group) == 60);
  }

  private void rewind() throws Exception {
    tools.alterConsumerGroupOffsets(group, Map.of(first, new OffsetAndMetadata(0))).all().get();
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void theNextCoordinatorKeepsTheMembers(String protocol) {
    member("group.protocol", protocol).subscribe(List.of(topic));
    awaitShares(PARTITIONS);
    var member = members.getFirst();
    await("every message", () -> poll() && values.size() == 60);
    var before = member.groupMetadata();
    LocalNode node = cluster.processes.node(COORDINATOR);
    node.kill();
    try {
      member.commitSync(KafkaCluster.LIMIT);
    } finally {
      node.start();
    }
    cluster.awaitHealthy();
    member.commitSync(KafkaCluster.LIMIT);
    assertThat(member.groupMetadata()).isEqualTo(before);
  }

  @Test
  void neitherAnOldGenerationNorAWokenCoordinatorCommits() throws IOException {
    LocalNode node = cluster.processes.node(COORDINATOR);
    long end = endOfFirst();
    try (RawMember old = new RawMember(cluster, group, first, COORDINATOR)) {
      assertThat(old.join().commit(end - 1)).isEqualTo(Errors.NONE);
      node.pause();
      try (RawMember moved = old.atItsNextCoordinator()) {
        old.sendCommit(end - 2); // It waits in the frozen node's socket.
        assertThat(moved.commit(end - 1)).as("in the same generation").isEqualTo(Errors.NONE);
        assertThat(moved.join().commit(end)).isEqualTo(Errors.NONE);
        moved.generation--;
        assertThat(moved.commit(end - 2)).isEqualTo(Errors.ILLEGAL_GENERATION);
      } finally {
        node.resume();
      }
      assertThat(old.answerOrHangUp()).isNotEqualTo(Errors.NONE);
    }
    cluster.awaitHealthy();
    assertThat(member().committed(Set.of(first)).get(first).offset()).isEqualTo(end);
  }

  private long endOfFirst() {
    var reader = member();
    await(
        "the copy",
        () ->
            reader.endOffsets(Set.of(first)).get(first)
                    - reader.beginningOffsets(Set.of(first)).get(first)
                >= 2);
    return reader.endOffsets(Set.of(first)).get(first);
  }

  @Test
  void aStaticMemberThatComesBackFencesItsFormerSelf() {
    member("group.instance.id", "pod-0").subscribe(List.of(topic));
    awaitShares(PARTITIONS);
    try (var former = members.removeFirst()) {
      member("group.instance.id", "pod-0").subscribe(List.of(topic));
      awaitShares(PARTITIONS);
      assertThat(catchThrowable(() -> former.commitSync(Map.of(first, new OffsetAndMetadata(0)))))
          .isNotNull();
      assertRefused(former, "FencedInstanceId");
    }
  }

  @Test
  void whatAMemberCannotHaveIsReported() {
    member().subscribe(List.of(topic));
    awaitShares(PARTITIONS);
    Map<List<String>, String> cases =
        Map.of(
            List.of("group.protocol", "consumer"), "group.protocol=classic",
            List.of("group.protocol", "consumer", "group.remote.assignor", "mine"),
                "UnsupportedAssignor",
            List.of(
                    "partition.assignment.strategy",
                    "org.apache.kafka.clients.consumer.RoundRobinAssignor"),
                "InconsistentGroupProtocol",
            List.of("session.timeout.ms", "3600000"), "InvalidSessionTimeout",
            List.of("group.id", "a b"), "InvalidGroupId");
    cases.forEach(
        (settings, said) -> {
          member(settings.toArray(String[]::new)).subscribe(List.of(topic));
          try (var refused = members.removeLast()) {
            assertRefused(refused, said);
          }
        });
    member("group.protocol", "consumer").subscribe(new SubscriptionPattern(topic));
    assertRefused(members.getLast(), "matches no patterns");
  }

  private static void assertRefused(KafkaConsumer<?, ?> member, String said) {
    await(
        said,
        () -> {
          Throwable error = catchThrowable(() -> member.poll(MOMENT));
          return error != null && assertThat(error).hasStackTraceContaining(said) != null;
        });
  }

  private KafkaConsumer<String, String> member(String... more) {
    Map<String, Object> settings = new HashMap<>();
    settings.putAll(Map.of("bootstrap.servers", cluster.consumerPorts(), "group.id", group));
    settings.putAll(Map.of("auto.offset.reset", "earliest", "enable.auto.commit", "false"));
    for (int i = 0; i < more.length; i += 2) {
      settings.put(more[i], more[i + 1]);
    }
    members.add(new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer()));
    return members.getLast();
  }

  private boolean poll() {
    members.forEach(it -> it.poll(MOMENT).forEach(record -> values.add(record.value())));
    return true;
  }

  private void awaitShares(Integer... shares) {
    await(
        "shares of " + List.of(shares),
        () ->
            poll()
                && members.stream()
                    .map(it -> it.assignment().size())
                    .toList()
                    .equals(List.of(shares)));
  }
}
