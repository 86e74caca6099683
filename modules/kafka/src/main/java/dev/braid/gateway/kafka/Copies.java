package dev.braid.gateway.kafka;

import dev.braid.client.core.Call;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** Finds the partitioned copies of the topics that one consumer names, and remembers the latest. */
final class Copies {
  /** A lane's ID on the heap, and its share of its log's route. */
  private static final int PARTITION_BYTES = 64;

  private final Asker asker;
  private final PortThread thread;

  /** The least recently used is first. */
  private final SequencedMap<Operation.DescribeCopy, Result.Copy> known =
      new LinkedHashMap<>(16, 0.75f, true);

  Copies(Asker asker, PortThread thread) {
    this.asker = asker;
    this.thread = thread;
  }

  /** The name by which consumers know a copy. */
  static String nameOf(TopicInfo copy) {
    return copy.name().substring(0, copy.name().length() - Partitioning.SUFFIX.length());
  }

  /** A copy that is made again has another. */
  static Uuid idOf(TopicInfo copy) {
    return new Uuid(copy.createdMillis(), copy.id());
  }

  static List<TopicInfo> withGroup(ClusterView view, String group) {
    return view.topics().stream()
        .filter(
            copy ->
                view.groups().stream()
                    .anyMatch(it -> it.topic() == copy.id() && it.name().equals(group)))
        .toList();
  }

  CompletableFuture<Result> ensureGroup(Result.Copy copy, String group) {
    var unplaced = new GroupSettings(GroupOffset.UNPLACED_START, true);
    return call(new Operation.EnsureGroup(copy.topic().name(), group, unplaced));
  }

  /** From a node's own metadata, as in Kafka: only the copies that the caller may see. */
  CompletableFuture<ClusterView> listAll() {
    CompletableFuture<ClusterView> listing = new CompletableFuture<>();
    var _ =
        call(new Operation.DescribeCluster(false))
            .thenAccept(
                result -> {
                  if (result instanceof Result.Cluster(ClusterView view)) {
                    listing.complete(view.only(it -> it.partitioning().isPresent()));
                  } else {
                    asker.refuse(Result.problemOf(result).message());
                  }
                });
    return listing;
  }

  /** On a connection of its own, with retries. */
  private CompletableFuture<Result> call(Operation operation) {
    CompletableFuture<Result> result = new CompletableFuture<>();
    if (!asker.isClosed()) {
      var contact = asker.caller().bootstrap();
      Call.start(thread.host, contact, operation, TopicLookup.TIMEOUT_NANOS, result::complete);
    }
    return result;
  }

  /**
   * Gives each partition its copy or an error, and returns the others by topic and log.
   *
   * @param group empty if the request concerns none
   */
  CompletableFuture<Collection<List<Partition>>> locate(List<Partition> partitions, String group) {
    return Steps.inTurn(
            Partition.grouped(partitions, it -> it.topic),
            same ->
                find(same.getFirst().topic, group)
                    .thenAccept(found -> same.forEach(it -> locate(it, found))))
        .thenApply(
            _ ->
                Partition.grouped(
                    partitions.stream().filter(Partition::isSound).toList(),
                    it -> List.of(it.topicId(), Ids.logOf(it.lane()))));
  }

  private static void locate(Partition partition, Found found) {
    partition.copy = found.copy;
    partition.error = found.error;
    if (partition.isSound()
        && (partition.index < 0 || partition.index >= found.copy.lanes().size())) {
      partition.error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
  }

  /** The copy is null if there is an error. */
  record Found(Result.Copy copy, Errors error) {}

  /** If the cluster cannot say, it hangs up, so that the client tries another node. */
  CompletableFuture<Found> find(String topic, String group) {
    var asked = new Operation.DescribeCopy(topic, group);
    if (known.containsKey(asked)) {
      return CompletableFuture.completedFuture(new Found(known.get(asked), Errors.NONE));
    } else if (!TopicLookup.isValidName(topic)) {
      return CompletableFuture.completedFuture(new Found(null, Errors.INVALID_TOPIC_EXCEPTION));
    }
    return call(asked)
        .thenCompose(
            result ->
                result instanceof Result.Copy copy
                    ? CompletableFuture.completedFuture(remember(asked, copy))
                    : refusal(asked, Result.problemOf(result)));
  }

  private Found remember(Operation.DescribeCopy asked, Result.Copy copy) {
    known.put(asked, copy);
    asker.charge(bytesOf(copy));
    if (known.size() > KafkaSession.MAX_TOPICS) {
      asker.charge(-bytesOf(known.pollFirstEntry().getValue()));
    }
    return new Found(copy, Errors.NONE);
  }

  private static long bytesOf(Result.Copy copy) {
    return copy == null ? 0 : (long) PARTITION_BYTES * (copy.lanes().size() + 16);
  }

  /** The next to need it will ask the cluster. */
  void forget(String topic, String group) {
    asker.charge(-bytesOf(known.remove(new Operation.DescribeCopy(topic, group))));
  }

  /** A log has not answered as it should. The client then asks for metadata, and tries again. */
  void onMisdirected(List<Partition> partitions, Result result) {
    partitions.forEach(it -> it.error = Errors.NOT_LEADER_OR_FOLLOWER);
    if (Result.problemOf(result).code() != Problem.Code.UNAVAILABLE) {
      forget(partitions.getFirst().topic, "");
    }
  }

  private CompletableFuture<Found> refusal(Operation.DescribeCopy asked, Problem first) {
    CompletableFuture<Problem> confirmed = new CompletableFuture<>();
    String copy = asked.topic() + Partitioning.SUFFIX;
    SecondOpinion.on(thread, asker.caller(), copy, asked, first, confirmed::complete);
    Function<Problem, CompletableFuture<Found>> answer =
        problem -> {
          Errors error = errorOf(problem, !asked.group().isEmpty());
          if (error == Errors.NONE) {
            asker.refuse(problem.message());
            return new CompletableFuture<>();
          }
          asker.report(error.name(), problem.message());
          return CompletableFuture.completedFuture(new Found(null, error));
        };
    return confirmed.thenCompose(answer);
  }

  private static Errors errorOf(Problem problem, boolean ofAGroup) {
    if (problem.code() == Problem.Code.UNSUPPORTED_VERSION) {
      return Errors.INVALID_TOPIC_EXCEPTION; // No topic can have a copy yet.
    } else if (problem.code() == Problem.Code.DENIED && ofAGroup) {
      return Errors.GROUP_AUTHORIZATION_FAILED;
    }
    return Rejection.of(problem).map(it -> it.error).orElse(Errors.NONE);
  }
}
