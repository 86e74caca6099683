package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** A group's only member, which sends what it is told to, to one node. */
final class RawMember implements AutoCloseable {
  private static final Set<Errors> PASSING =
      Set.of(
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.COORDINATOR_NOT_AVAILABLE,
          Errors.NOT_COORDINATOR);

  private final KafkaCluster cluster;
  private final String group;
  private final TopicPartition partition;
  private final int node;
  private final RawClient client;
  private String id = "";
  int generation;

  RawMember(KafkaCluster cluster, String group, TopicPartition partition, int node)
      throws IOException {
    this.cluster = cluster;
    this.group = group;
    this.partition = partition;
    this.node = node;
    this.client = new RawClient(cluster.processes.addressesOf(ConsumerPort.SETTING).get(node - 1));
  }

  /** Once node 1 names another. */
  RawMember atItsNextCoordinator() throws IOException {
    AtomicInteger next = new AtomicInteger(node);
    try (RawMember asker = new RawMember(cluster, group, partition, 1)) {
      var find = new FindCoordinatorRequestData().setKey(group);
      KafkaCluster.await(
          "another coordinator",
          () ->
              next.updateAndGet(_ -> ((FindCoordinatorResponseData) asker.call(find)).nodeId())
                  != node);
    }
    RawMember moved = new RawMember(cluster, group, partition, next.get());
    moved.id = id;
    moved.generation = generation;
    return moved;
  }

  RawMember join() {
    var join =
        new JoinGroupRequestData().setGroupId(group).setMemberId(id).setProtocolType("consumer");
    join.setSessionTimeoutMs(600_000).setRebalanceTimeoutMs(600_000);
    var subscription =
        ConsumerProtocol.serializeSubscription(new Subscription(List.of(partition.topic())));
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(subscription)));
    JoinGroupResponseData joined = settle(join, JoinGroupResponseData::errorCode);
    id = joined.memberId();
    generation = joined.generationId();

    var sync =
        new SyncGroupRequestData().setGroupId(group).setMemberId(id).setGenerationId(generation);
    var assignment = ConsumerProtocol.serializeAssignment(new Assignment(List.of(partition)));
    sync.assignments()
        .add(
            new SyncGroupRequestData.SyncGroupRequestAssignment()
                .setMemberId(id)
                .setAssignment(Utils.toArray(assignment)));
    assertThat(settle(sync, SyncGroupResponseData::errorCode).errorCode()).isZero();
    return this;
  }

  Errors commit(long offset) {
    return Errors.forCode(errorOf(settle(commitOf(offset), RawMember::errorOf)));
  }

  void sendCommit(long offset) throws IOException {
    client.send(commitOf(offset), 2);
  }

  Errors answerOrHangUp() {
    try {
      return Errors.forCode(errorOf((OffsetCommitResponseData) client.receive()));
    } catch (IOException hungUp) {
      return Errors.NETWORK_EXCEPTION;
    }
  }

  private static short errorOf(OffsetCommitResponseData response) {
    return response.topics().getFirst().partitions().getFirst().errorCode();
  }

  private OffsetCommitRequestData commitOf(long offset) {
    var place =
        new OffsetCommitRequestPartition()
            .setPartitionIndex(partition.partition())
            .setCommittedOffset(offset);
    return new OffsetCommitRequestData()
        .setGroupId(group)
        .setMemberId(id)
        .setGenerationIdOrMemberEpoch(generation)
        .setTopics(
            List.of(
                new OffsetCommitRequestTopic()
                    .setName(partition.topic())
                    .setPartitions(List.of(place))));
  }

  /** Sends it until the answer is not one that clients retry. */
  @SuppressWarnings("unchecked")
  private <T extends ApiMessage> T settle(ApiMessage request, Function<T, Short> error) {
    AtomicReference<T> answer = new AtomicReference<>();
    KafkaCluster.await(
        "an answer to " + request,
        () ->
            !PASSING.contains(
                Errors.forCode(error.apply(answer.updateAndGet(_ -> (T) call(request))))));
    return answer.get();
  }

  private ApiMessage call(ApiMessage request) {
    try {
      client.send(request, 2);
      return client.receive();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
