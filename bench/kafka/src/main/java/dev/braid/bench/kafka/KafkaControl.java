package dev.braid.bench.kafka;

import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.driver.Target;
import dev.braid.bench.driver.peer.Forming;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Span;
import dev.braid.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;

/** Shows a Kafka topic as lanes that never split, each on a log of its own. */
final class KafkaControl implements Control {
  private final Admin admin;
  private final boolean syncs;
  private List<String> groups = List.of();

  KafkaControl(Endpoint endpoint, boolean syncs) {
    Map<String, Object> settings = KafkaTls.forClient(endpoint);
    settings.putAll(Map.of("request.timeout.ms", 1_500, "default.api.timeout.ms", 10_000));
    this.admin = Admin.create(settings);
    this.syncs = syncs;
  }

  /** The partition that owns a position. */
  static int partition(long position, int partitions) {
    return (int) Math.min(position / (Positions.END / partitions), partitions - 1);
  }

  private static Span range(int partition, int partitions) {
    long width = Positions.END / partitions;
    return new Span(
        partition * width, partition == partitions - 1 ? Positions.END : (partition + 1) * width);
  }

  @Override
  public void prepare(Workload workload) {
    int brokers = workload.cluster().brokers();
    groups = workload.groups().stream().map(Workload.Group::name).toList();
    Forming.await(() -> get(admin.describeCluster().nodes()).size() >= brokers);
    Map<String, String> settings =
        new HashMap<>(Map.of("min.insync.replicas", brokers < 3 ? "1" : "2"));
    if (syncs) {
      settings.put("flush.messages", "1");
    }
    if (workload.topic().retentionSeconds() != null) {
      settings.put(
          "retention.ms", Long.toString(Math.round(workload.topic().retentionSeconds() * 1e3)));
    }
    get(
        admin
            .createTopics(
                List.of(
                    new NewTopic(
                            Target.TOPIC, workload.cluster().lanes(), (short) Math.min(3, brokers))
                        .configs(settings)))
            .all());
    Forming.await(() -> observe().whole());
  }

  private static <T> T get(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }

  @Override
  public void startSplitting() {
    // Partitions never split.
  }

  @Override
  public Snapshot observe() {
    var quorum = admin.describeMetadataQuorum().quorumInfo();
    Map<Integer, Snapshot.Node> nodes = new TreeMap<>();
    get(admin.describeCluster().nodes())
        .forEach(node -> nodes.put(node.id(), new Snapshot.Node(node.rack(), true)));
    List<TopicPartitionInfo> partitions =
        get(admin.describeTopics(List.of(Target.TOPIC)).allTopicNames())
            .get(Target.TOPIC)
            .partitions();
    Map<Integer, Set<String>> workers = workers();
    List<Lane> lanes = new ArrayList<>();
    Map<Integer, Snapshot.Log> logs = new HashMap<>();
    Map<Long, Snapshot.Activity> activity = new HashMap<>();
    for (TopicPartitionInfo partition : partitions) {
      int id = partition.partition();
      lanes.add(new Lane(id, range(id, partitions.size()), id, 0, List.of()));
      logs.put(
          id,
          new Snapshot.Log(
              partition.leader() == null
                  ? Snapshot.NO_NODE
                  : Math.max(Snapshot.NO_NODE, partition.leader().id()),
              partition.replicas().stream().map(Node::id).toList()));
      activity.put(
          (long) id, new Snapshot.Activity(0, true, false, workers.getOrDefault(id, Set.of())));
    }
    boolean whole =
        partitions.stream()
            .allMatch(partition -> partition.isr().size() == partition.replicas().size());
    return new Snapshot(
        new Lineage(lanes, List.of()), nodes, logs, get(quorum).leaderId(), activity, whole);
  }

  private Map<Integer, Set<String>> workers() {
    Map<Integer, Set<String>> workers = new HashMap<>();
    for (var group : admin.describeConsumerGroups(groups).describedGroups().values()) {
      try {
        for (var member : get(group).members()) {
          member
              .assignment()
              .topicPartitions()
              .forEach(
                  partition ->
                      workers
                          .computeIfAbsent(partition.partition(), _ -> new HashSet<>())
                          .add(member.clientId()));
        }
      } catch (CompletionException notJoinedYet) {
        // It has no workers.
      }
    }
    return workers;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
