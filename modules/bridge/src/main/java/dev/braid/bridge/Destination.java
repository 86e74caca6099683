package dev.braid.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Partitioner;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Headers;

/**
 * Where each message goes in Kafka, and the group that sends it there.
 *
 * <p>The group's name holds what its members must agree on: the topic's ID, so that they never
 * divide the messages between two topics; and a count of partitions, with the partitioner, so that
 * no sub-key moves when more are added.
 */
record Destination(String topic, String topicId, int partitions, Partitioner by, String group) {
  /** Of the topic's name, in the group's. */
  private static final int NAME_CHARACTERS = 100;

  /** Ends the name of a group that partitions by the key alone. */
  private static final String BY_KEY = "-by-key";

  /**
   * Continues one of these groups, if any copies to that topic. They must have been listed after
   * the topic was described.
   *
   * @throws IllegalStateException if the bridges of a deleted topic may have written to this one,
   *     or this one's bridges have the other partitioner
   */
  static Destination of(KafkaTopic topic, Partitioner by, List<String> groups) {
    String name = topic.name().substring(0, Math.min(NAME_CHARACTERS, topic.name().length()));
    String prefix = "bridge." + name + "." + topic.id() + ".";
    if (topic.hasBeenWritten() && groups.stream().noneMatch(it -> it.startsWith(prefix))) {
      requireNoNamesake(name, groups);
    }
    List<String> endings =
        groups.stream()
            .filter(group -> group.startsWith(prefix))
            .map(group -> group.substring(prefix.length()))
            .filter(ending -> ending.matches("[1-9][0-9]{0,8}(" + BY_KEY + ")?"))
            .toList();
    boolean byKey = by == Partitioner.KEY;
    if (endings.stream().anyMatch(it -> it.endsWith(BY_KEY) != byKey)) {
      throw new IllegalStateException(
          "Kafka's topic %s is bridged with --by %s, and a sub-key that moved would lose its order"
              .formatted(topic.name(), byKey ? "sub-key" : "key"));
    }
    int partitions =
        endings.stream()
            .map(it -> it.replace(BY_KEY, ""))
            .mapToInt(Integer::parseInt)
            .min()
            .orElse(topic.partitions());
    return new Destination(
        topic.name(), topic.id(), partitions, by, prefix + partitions + (byKey ? BY_KEY : ""));
  }

  private static void requireNoNamesake(String topic, List<String> groups) {
    for (String group : groups) {
      if (group.matches(Pattern.quote("bridge." + topic) + "\\.[^.]+\\.[0-9]+(" + BY_KEY + ")?")) {
        throw new IllegalStateException(
            ("Kafka's topic %s has records that group %s may have copied, and older ones would"
                 + " follow them. Make that topic again, or delete that group if it wrote none of"
                 + " them")
                .formatted(topic, group));
      }
    }
  }

  ProducerRecord<byte[], byte[]> recordOf(Delivery delivery) {
    Message message = delivery.message();
    byte[] key = by.keyOf(message);
    int partition = Partitioner.partitionOf(key, partitions);
    var record =
        new ProducerRecord<>(topic, partition, delivery.timeMillis(), key, message.value());
    Headers headers = record.headers();
    message.headers().forEach(headers::add);
    headers.add("braid-key", message.key().getBytes(UTF_8));
    headers.add("braid-sub-key", message.subKey().getBytes(UTF_8));
    headers.add("braid-log-time", Long.toString(delivery.logTimeMillis()).getBytes(UTF_8));
    // Kafka's producer follows a name to a new topic, so only a reader can drop a late record.
    headers.add("braid-destination", topicId.getBytes(UTF_8));
    headers.add("braid-id", delivery.id().toString().getBytes(UTF_8));
    return record;
  }
}
