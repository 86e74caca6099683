package dev.braid.gateway.kafka;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Result;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Answers a consumer's Metadata request. A partition's leader is its log's. */
final class CopyMetadata {
  private CopyMetadata() {}

  static CompletableFuture<MetadataResponseData> describe(
      PortThread thread, Copies copies, MetadataRequestData request, short version) {
    var response =
        new MetadataResponseData()
            .setClusterId(TopicLookup.CLUSTER_ID)
            .setControllerId(thread.brokers.self().nodeId());
    boolean isListing = new MetadataRequest(request, version).isAllTopics();
    CompletableFuture<List<String>> names =
        isListing
            ? copies.listAll().thenApply(it -> it.topics().stream().map(Copies::nameOf).toList())
            : namesIn(request, copies, response);
    Function<String, CompletableFuture<Void>> add =
        name -> {
          copies.forget(name, ""); // The client may be looking for a new leader.
          return copies
              .find(name, "")
              .thenAccept(
                  found -> {
                    if (!isListing || found.error() == Errors.NONE) {
                      response.topics().add(topicOf(name, found));
                    }
                  });
        };
    return names
        .thenCompose(all -> Steps.inTurn(all, add))
        .thenCompose(_ -> thread.gateway.nodes())
        .thenApplyAsync(
            nodes -> response.setBrokers(thread.brokers.describeAll(nodes)), thread.host.loop());
  }

  /** A group's members may ask by ID. One that names no copy is answered here. */
  private static CompletableFuture<List<String>> namesIn(
      MetadataRequestData request, Copies copies, MetadataResponseData response) {
    Set<String> names = new LinkedHashSet<>();
    Set<Uuid> ids = new LinkedHashSet<>();
    for (var asked : request.topics()) {
      if (asked.topicId().equals(Uuid.ZERO_UUID)
          || !Objects.requireNonNullElse(asked.name(), "").isEmpty()) {
        names.add(Objects.requireNonNullElse(asked.name(), ""));
      } else {
        ids.add(asked.topicId());
      }
    }
    if (ids.isEmpty()) {
      return CompletableFuture.completedFuture(List.copyOf(names));
    }
    return copies
        .listAll()
        .thenApply(
            view -> {
              view.topics().stream()
                  .filter(it -> ids.remove(Copies.idOf(it)))
                  .forEach(it -> names.add(Copies.nameOf(it)));
              for (Uuid id : ids) {
                response
                    .topics()
                    .add(
                        new MetadataResponseTopic()
                            .setTopicId(id)
                            .setErrorCode(Errors.UNKNOWN_TOPIC_ID.code()));
              }
              return List.copyOf(names);
            });
  }

  private static MetadataResponseTopic topicOf(String name, Copies.Found found) {
    var topic = new MetadataResponseTopic().setName(name).setErrorCode(found.error().code());
    Result.Copy copy = found.copy();
    if (copy != null) {
      topic.setTopicId(Copies.idOf(copy.topic()));
      Map<Integer, Routes.ToLog> logs =
          copy.logs().stream().collect(Collectors.toMap(Routes.ToLog::log, it -> it));
      for (long lane : copy.lanes()) {
        int index = topic.partitions().size();
        topic.partitions().add(partitionIn(logs.get(Ids.logOf(lane))).setPartitionIndex(index));
      }
    }
    return topic;
  }

  private static MetadataResponsePartition partitionIn(Routes.ToLog log) {
    var partition = new MetadataResponsePartition();
    return log == null || log.leader() == Ids.NO_NODE
        ? partition
            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())
            .setLeaderId(MetadataResponse.NO_LEADER_ID)
        : partition
            .setLeaderId(log.leader())
            .setReplicaNodes(log.replicas())
            .setIsrNodes(log.replicas());
  }
}
