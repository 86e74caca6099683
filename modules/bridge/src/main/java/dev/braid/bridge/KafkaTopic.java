package dev.braid.bridge;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * The topic that a bridge writes.
 *
 * @param id Kafka's, which differs between clusters, and after the topic is made again
 */
record KafkaTopic(String name, String id, int partitions, boolean hasBeenWritten) {
  KafkaTopic {
    // With no ID, bridges into two clusters would join one group, and divide the messages.
    if (id.equals(Uuid.ZERO_UUID.toString())) {
      throw new IllegalStateException(
          "Kafka's topic "
              + name
              + " has no ID, so it cannot be told from another of that name: a bridge needs Kafka"
              + " 2.8 or later, with an inter.broker.protocol.version to match");
    }
  }

  /** Throws {@link IllegalStateException} if it cannot be found, or would not keep every record. */
  static KafkaTopic find(KafkaSettings settings, String name, Duration timeout)
      throws InterruptedException {
    String kafka = "Kafka at " + settings.servers();
    try {
      Admin admin = Admin.create(settings.values());
      try {
        return describe(admin, name, timeout.toMillis());
      } finally {
        admin.close(Duration.ZERO);
      }
    } catch (TimeoutException e) {
      throw new IllegalStateException(
          kafka + " did not answer: check that address, and security.protocol", e);
    } catch (ExecutionException | KafkaException e) {
      throw new IllegalStateException(
          e.getCause() instanceof UnknownTopicOrPartitionException
              ? kafka + " has no topic " + name + ": create it first"
              : kafka + ": " + reasons(e.getCause() == null ? e : e.getCause()),
          e);
    }
  }

  private static KafkaTopic describe(Admin admin, String name, long millis)
      throws ExecutionException, InterruptedException, TimeoutException {
    var descriptions = admin.describeTopics(List.of(name)).allTopicNames();
    TopicDescription topic = descriptions.get(millis, TimeUnit.MILLISECONDS).get(name);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    var configs = admin.describeConfigs(List.of(resource)).all().get(millis, TimeUnit.MILLISECONDS);
    String cleanup = configs.get(resource).get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    if (cleanup.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalStateException(
          "Kafka's topic " + name + " is compacted, so it would keep one message of each sub-key");
    }
    Map<TopicPartition, OffsetSpec> latest = new HashMap<>();
    topic
        .partitions()
        .forEach(it -> latest.put(new TopicPartition(name, it.partition()), OffsetSpec.latest()));
    var ends = admin.listOffsets(latest).all().get(millis, TimeUnit.MILLISECONDS).values();
    return new KafkaTopic(
        name,
        topic.topicId().toString(),
        latest.size(),
        ends.stream().anyMatch(it -> it.offset() > 0));
  }

  /**
   * Asks Kafka each second until the future is done, and fails that if the name has a new ID.
   *
   * @param onAnswer is given the nanoseconds that each answer took
   */
  void watch(Admin admin, CompletableFuture<Void> stopped, LongConsumer onAnswer) {
    long askedAt = System.nanoTime();
    var _ =
        admin
            .describeTopics(List.of(name))
            .allTopicNames()
            .whenComplete(
                (found, _) -> {
                  if (found != null) {
                    onAnswer.accept(System.nanoTime() - askedAt);
                  }
                  if (found != null && !found.get(name).topicId().toString().equals(id)) {
                    stopped.completeExceptionally(
                        new IllegalStateException(
                            "Kafka's topic " + name + " has been made again"));
                  } else if (!stopped.isDone()) {
                    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                        .execute(() -> watch(admin, stopped, onAnswer));
                  }
                });
  }

  private static String reasons(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure.getMessage() + (cause == null ? "" : ": " + reasons(cause));
  }
}
