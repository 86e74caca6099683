package dev.braid.broker.controller;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.controller.Decisions.Decision;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Decides about a partitioned copy. It and its copiers' group are made and deleted together. */
final class PartitionDecisions {
  private PartitionDecisions() {}

  static Decision create(
      ClusterMetadata metadata,
      TopicInfo source,
      Operation.CreatePartitions create,
      Function<Operation.CreateTopic, Decision> createTopic) {
    if (source.role() != TopicRole.PRIMARY || source.isBeingRestored()) {
      return invalid("only a topic that producers write at this site can be partitioned");
    } else if (create.partitions() < 1 || create.partitions() > Partitioning.MOST_PARTITIONS) {
      return invalid("a copy has 1 to " + Partitioning.MOST_PARTITIONS + " partitions");
    } else if (metadata.group(source.id(), Partitioning.COPIERS).isPresent()) {
      return Decision.refuse(
          Problem.Code.ALREADY_EXISTS,
          "topic " + source.name() + " has a partitioned copy already");
    }
    Decision plain =
        createTopic.apply(
            new Operation.CreateTopic(
                source.name() + Partitioning.SUFFIX,
                create.partitions(),
                source.settings().withSplitting(false)));
    if (plain.changes().isEmpty()) {
      return plain;
    }
    var created = (Change.TopicCreated) plain.changes().getFirst();
    TopicInfo copy =
        created
            .topic()
            .withPartitioning(
                new Partitioning(source.id(), create.by(), false, metadata.clusterId()));
    var strict = new GroupSettings(GroupSettings.BEGINNING, true);
    var copiers = new GroupInfo(copy.id() + 1, source.id(), Partitioning.COPIERS, strict);
    return Decision.of(
        new Change.TopicCreated(copy, created.lanes()),
        new Change.GroupCreated(copiers.withOwner(copy.owner())));
  }

  static Decision begin(TopicInfo topic, Operation.SetRole set) {
    if (set.role() != topic.role() || !topic.name().equals(set.topic())) {
      return invalid("a partitioned copy is one for life, and no other topic can become one");
    }
    Partitioning it = topic.partitioning().orElseThrow();
    TopicInfo begun =
        topic.withPartitioning(new Partitioning(it.source(), it.by(), true, it.cluster()));
    return it.begun() ? Decision.of() : Decision.of(new Change.TopicChanged(begun, List.of()));
  }

  /** Of any topic. */
  static Decision deletionOf(ClusterMetadata metadata, TopicInfo topic) {
    Change deleted = new Change.TopicDeleted(topic.id());
    return topic
        .partitioning()
        .flatMap(it -> metadata.group(it.source(), Partitioning.COPIERS))
        .map(copiers -> Decision.of(deleted, new Change.GroupDeleted(copiers.id())))
        .orElseGet(() -> Decision.of(deleted));
  }

  /** To what would move a sub-key to another partition, or leave a gap in a copy. */
  static Optional<Decision> objectionTo(ClusterMetadata metadata, Operation operation) {
    return switch (operation) {
      case Operation.AlterTopic it when it.changes().splitting().orElse(false) ->
          ifACopy(metadata, it.topic(), "its lanes never split");
      case Operation.SetDeadLetters it ->
          ifACopy(metadata, it.deadLetterTopic(), "it cannot hold dead letters")
              .or(() -> ifCopiers(metadata, it.topic(), it.group()));
      case Operation.DeleteTopic it ->
          copyOf(metadata, it.topic())
              .map(copy -> invalid("delete the partitioned copy " + copy.name() + " first"));
      case Operation.SeekGroup it -> ifCopiers(metadata, it.topic(), it.group());
      case Operation.DeleteGroup it -> ifCopiers(metadata, it.topic(), it.group());
      default -> Optional.empty();
    };
  }

  private static Optional<Decision> ifACopy(ClusterMetadata metadata, String topic, String so) {
    return metadata
        .topic(topic)
        .flatMap(TopicInfo::partitioning)
        .map(_ -> invalid(topic + " is a partitioned copy, so " + so));
  }

  private static Optional<Decision> ifCopiers(
      ClusterMetadata metadata, String topic, String group) {
    return copyOf(metadata, topic)
        .filter(_ -> group.equals(Partitioning.COPIERS))
        .map(
            copy ->
                invalid(
                    "group %s writes topic %s, which would have a gap: to end both, delete that topic"
                        .formatted(group, copy.name())));
  }

  private static Optional<TopicInfo> copyOf(ClusterMetadata metadata, String topic) {
    return metadata
        .topic(topic)
        .flatMap(
            source ->
                metadata.topics().stream().filter(it -> it.partitions(source.id())).findAny());
  }

  private static Decision invalid(String message) {
    return Decision.refuse(Problem.Code.INVALID, message);
  }
}
