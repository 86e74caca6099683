package dev.braid.broker.export;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.broker.recovery.ReplicaFolders;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.stream.Stream;

/** The directories and the replicas in some stopped folders of one cluster. */
final class Holdings {
  final List<StoredReplica> replicas = new ArrayList<>();

  /** The latest of them; or an empty one. */
  final ClusterMetadata metadata;

  private final Map<String, ClusterMetadata> directories = new LinkedHashMap<>();

  /** Throws {@link IllegalArgumentException} if they are not of one cluster and one history. */
  Holdings(List<StoppedFolder> folders, Findings findings) {
    for (StoppedFolder folder : folders) {
      Optional<SavedMetadata> saved =
          Optional.ofNullable(folder.folders().get(SavedMetadata.FOLDER))
              .flatMap(SavedMetadata::read);
      saved.ifPresentOrElse(
          it -> addDirectory(folder.name(), it),
          () ->
              findings.note(
                  folder.name()
                      + " has no readable directory, so its node and its cluster are unknown"));
      List<String> setAside = saved.map(SavedMetadata::setAside).orElse(List.of());
      setAside.stream()
          .filter(it -> folder.folders().containsKey(it) && ReplicaFolders.hasMessages(it))
          .filter(it -> !ReplicaFolders.isCopied(folder.folders().get(it)))
          .forEach(
              it ->
                  findings.miss(
                      folder.name()
                          + "/"
                          + it
                          + ", which has another history: move it into an empty folder, and export"
                          + " that"));
      addReplicas(folder, saved.map(SavedMetadata::owner).orElse(Ids.NO_NODE), setAside);
    }
    metadata =
        directories.values().stream()
            .max(Comparator.comparingLong(ClusterMetadata::version))
            .orElseGet(ClusterMetadata::new);
  }

  private void addDirectory(String folder, SavedMetadata saved) {
    ClusterMetadata added = new ClusterMetadata();
    added.restore(saved.image(), saved.terms(), saved.arbitrations(), saved.lastChanges());
    if (added.version() == 0) {
      return;
    }
    directories.forEach(
        (otherFolder, other) -> {
          if (other.clusterId() != added.clusterId()) {
            throw forked(otherFolder, folder, "their cluster IDs differ");
          } else if (other.lacks(added.lastingPoint()) && added.lacks(other.lastingPoint())) {
            throw forked(otherFolder, folder, "their directories differ");
          }
        });
    directories.put(folder, added);
  }

  private void addReplicas(StoppedFolder folder, int node, List<String> setAside) {
    for (var each : folder.folders().entrySet()) {
      Matcher name = ReplicaFolders.NAME.matcher(each.getKey());
      int log = name.matches() ? Integer.parseInt(name.group(1)) : Ids.CONTROLLER_LOG;
      if (log != Ids.CONTROLLER_LOG && !setAside.contains(each.getKey())) {
        ReplicaId id = new ReplicaId(node, Long.parseLong(name.group(2)));
        replicas.add(new StoredReplica(folder.name(), log, id, each.getValue()));
      }
    }
  }

  static IllegalArgumentException forked(String one, String other, String evidence) {
    return new IllegalArgumentException(
        "%s and %s are not of one history: %s. Export each history's folders apart"
            .formatted(one, other, evidence));
  }

  /** The last topic to have had a name. */
  TopicInfo topic(String name) {
    return topics()
        .filter(it -> it.name().equals(name))
        .max(Comparator.comparingInt(TopicInfo::id))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "these folders know of no topic %s, only of %s"
                        .formatted(
                            name, topics().map(TopicInfo::name).distinct().sorted().toList())));
  }

  private Stream<TopicInfo> topics() {
    return Stream.concat(
        metadata.topics().stream(), replicas.stream().flatMap(it -> it.catalog.topics().stream()));
  }

  boolean isDeleted(TopicInfo topic) {
    return replicas.stream().anyMatch(it -> it.hasDeleted(topic.id()))
        || (topic.id() <= metadata.lastId() && metadata.topic(topic.id()).isEmpty());
  }

  /** Leaves out those that have deleted it, or that know its ID as another topic's. */
  Stream<StoredReplica> replicasFor(TopicInfo topic) {
    return replicas.stream()
        .filter(it -> !it.hasDeleted(topic.id()))
        .filter(it -> it.catalog.topic(topic.id()).orElse(topic).name().equals(topic.name()));
  }
}
