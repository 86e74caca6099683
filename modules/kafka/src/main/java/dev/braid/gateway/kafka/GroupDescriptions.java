package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Routes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/**
 * Answers Kafka's tools. A caller is shown its own principal's group, or else one whose topics it
 * may all read in a group of that name. Nothing is loaded: live members see to that.
 */
final class GroupDescriptions {
  private final KafkaConnection connection;
  private final PortThread thread;
  private final Coordinator coordinator;
  private final Copies copies;

  GroupDescriptions(KafkaConnection connection, PortThread thread, Copies copies) {
    this.connection = connection;
    this.thread = thread;
    this.coordinator = thread.coordinator.get();
    this.copies = copies;
  }

  /** As in Kafka, each node lists those that it coordinates. */
  CompletableFuture<ListGroupsResponseData> list(ListGroupsRequestData request) {
    return copies
        .listAll()
        .thenCombineAsync(thread.gateway.availableNodes(), this::namesHere, thread.host.loop())
        .thenCompose(names -> each(names, GroupDescriptions::listed))
        .thenApply(
            all ->
                new ListGroupsResponseData()
                    .setGroups(
                        all.stream()
                            .filter(it -> passes(request.statesFilter(), it.groupState()))
                            .filter(it -> passes(request.typesFilter(), it.groupType()))
                            .toList()));
  }

  private Set<String> namesHere(ClusterView view, List<Routes.ToNode> nodes) {
    Set<String> names = new TreeSet<>();
    view.groups().stream()
        .map(GroupInfo::name)
        .filter(it -> coordinator.isHere(it, nodes))
        .forEach(names::add);
    return names;
  }

  private static boolean passes(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }

  private static ListedGroup listed(String name, Optional<Membership<?>> members) {
    return new ListedGroup()
        .setGroupId(name)
        .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
        .setGroupState(members.map(Membership::state).orElse("Empty"))
        .setGroupType(members.orElse(null) instanceof ConsumerGroup ? "consumer" : "classic");
  }

  CompletableFuture<DescribeGroupsResponseData> describe(DescribeGroupsRequestData request) {
    return copies
        .listAll()
        .thenCompose(
            view -> each(request.groups(), (name, members) -> classic(view, name, members)))
        .thenApply(all -> new DescribeGroupsResponseData().setGroups(all));
  }

  private static DescribeGroupsResponseData.DescribedGroup classic(
      ClusterView view, String name, Optional<Membership<?>> found) {
    var group =
        new DescribeGroupsResponseData.DescribedGroup()
            .setGroupId(name)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
    if (found.isEmpty()) {
      return group.setGroupState(Copies.withGroup(view, name).isEmpty() ? "Dead" : "Empty");
    }
    Membership<?> members = found.get();
    for (Membership.Member it : members.all()) {
      var subscription = new ConsumerPartitionAssignor.Subscription(List.copyOf(it.topics));
      var assignment = new ConsumerPartitionAssignor.Assignment(List.copyOf(it.held.keySet()));
      group
          .members()
          .add(
              new DescribedGroupMember()
                  .setMemberId(it.id)
                  .setGroupInstanceId(it.instance.isEmpty() ? null : it.instance)
                  .setClientId(it.client)
                  .setMemberMetadata(
                      Utils.toArray(
                          ConsumerProtocol.serializeSubscription(subscription, (short) 0)))
                  .setMemberAssignment(
                      Utils.toArray(ConsumerProtocol.serializeAssignment(assignment, (short) 0))));
    }
    return group.setGroupState(members.state()).setProtocolData(members.protocol);
  }

  CompletableFuture<ConsumerGroupDescribeResponseData> describe(
      ConsumerGroupDescribeRequestData request) {
    return each(request.groupIds(), GroupDescriptions::modern)
        .thenApply(all -> new ConsumerGroupDescribeResponseData().setGroups(all));
  }

  /** At this error, clients ask for a classic group. */
  private static ConsumerGroupDescribeResponseData.DescribedGroup modern(
      String name, Optional<Membership<?>> found) {
    var group = new ConsumerGroupDescribeResponseData.DescribedGroup().setGroupId(name);
    if (!(found.orElse(null) instanceof ConsumerGroup members)) {
      return group.setErrorCode(Errors.GROUP_ID_NOT_FOUND.code());
    }
    for (ConsumerGroup.Subscriber it : members.all()) {
      group
          .members()
          .add(
              new ConsumerGroupDescribeResponseData.Member()
                  .setMemberId(it.id)
                  .setInstanceId(it.instance.isEmpty() ? null : it.instance)
                  .setMemberEpoch(it.epoch)
                  .setClientId(it.client)
                  .setSubscribedTopicNames(List.copyOf(it.topics))
                  .setAssignment(assignmentOf(members, it.held.keySet()))
                  .setTargetAssignment(assignmentOf(members, it.target)));
    }
    return group
        .setGroupState(members.state())
        .setGroupEpoch(members.epoch)
        .setAssignmentEpoch(members.epoch)
        .setAssignorName(members.protocol);
  }

  private static ConsumerGroupDescribeResponseData.Assignment assignmentOf(
      ConsumerGroup group, Collection<TopicPartition> partitions) {
    var assignment = new ConsumerGroupDescribeResponseData.Assignment();
    ConsumerGroup.byTopic(partitions)
        .forEach(
            (topic, each) ->
                assignment
                    .topicPartitions()
                    .add(
                        new ConsumerGroupDescribeResponseData.TopicPartitions()
                            .setTopicId(group.idOf(topic))
                            .setTopicName(topic)
                            .setPartitions(each)));
    return assignment;
  }

  /** The description is made on the coordinator's thread. */
  private <T> CompletableFuture<List<T>> each(
      Collection<String> names, BiFunction<String, Optional<Membership<?>>, T> describe) {
    List<T> all = new ArrayList<>();
    return Steps.inTurn(
            names.stream().distinct().toList(),
            name ->
                visible(name)
                    .thenCompose(
                        group ->
                            there(
                                () ->
                                    describe.apply(
                                        name,
                                        group.filter(it -> !it.isClosed()).map(Group::membership))))
                    .thenAccept(all::add))
        .thenApply(_ -> all);
  }

  private record Candidate(Group group, boolean isOwn, Set<String> topics) {}

  private CompletableFuture<Optional<Group>> visible(String name) {
    String principal = connection.caller().principal();
    List<Group> seen = new ArrayList<>();
    return there(
            () ->
                coordinator.named(name).stream()
                    .map(
                        it ->
                            new Candidate(
                                it, it.caller().principal().equals(principal), it.topics()))
                    .toList())
        .thenCompose(
            all ->
                Steps.inTurn(
                    all,
                    it ->
                        (it.isOwn ? completedFuture(true) : mayRead(name, it.topics))
                            .thenAccept(
                                may -> {
                                  if (may && !it.topics.isEmpty()) {
                                    seen.add(it.isOwn ? 0 : seen.size(), it.group);
                                  }
                                })))
        .thenApply(_ -> seen.stream().findFirst());
  }

  private CompletableFuture<Boolean> mayRead(String group, Set<String> topics) {
    CompletableFuture<Boolean> may = completedFuture(true);
    for (String topic : topics) {
      copies.forget(topic, group);
      may =
          may.thenCompose(
              yes ->
                  yes
                      ? copies
                          .find(topic, group)
                          .thenApply(it -> it.error() != Errors.GROUP_AUTHORIZATION_FAILED)
                      : completedFuture(false));
    }
    return may;
  }

  private <T> CompletableFuture<T> there(Supplier<T> work) {
    return coordinator.from(thread.host.loop(), () -> completedFuture(work.get()));
  }
}
