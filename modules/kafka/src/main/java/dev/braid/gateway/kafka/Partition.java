package dev.braid.gateway.kafka;

import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.PartitionPage;
import dev.braid.protocol.model.TimedOffset;
import dev.braid.protocol.wire.Result;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/**
 * A partition that a request names, and what has been found out about it.
 *
 * <p>A consumer's offsets are the lane's plus the microseconds from 1970 to the copy's making. So
 * one that was kept from an earlier copy, another site or Kafka is below this copy's first, and is
 * refused.
 */
final class Partition {
  final String topic;
  final int index;

  /** As it was asked for, and then as it is answered. */
  long offset;

  long millis = TimedOffset.NO_TIME;
  String note = "";
  Errors error = Errors.NONE;

  // Each is null until it is known.
  Result.Copy copy;
  PartitionPage read;

  Partition(String topic, int index, long offset) {
    this.topic = topic;
    this.index = index;
    this.offset = offset;
  }

  long lane() {
    return copy.lanes().get(index);
  }

  int topicId() {
    return copy.topic().id();
  }

  long shown(long laneOffset) {
    return laneOffset == GroupOffset.NONE ? laneOffset : base() + laneOffset;
  }

  private long base() {
    return 1_000 * copy.topic().createdMillis();
  }

  /** Negative if it is not of this copy. A reader that has read nothing of any may give 0. */
  long laneOffset() {
    return offset == 0 ? 0 : Math.max(-1, offset) - base();
  }

  boolean isSound() {
    return error == Errors.NONE;
  }

  @Override
  public String toString() {
    return "partition " + index + " of " + topic;
  }

  static List<Long> lanesOf(List<Partition> partitions) {
    return partitions.stream().map(Partition::lane).toList();
  }

  /** In the order of each one's first partition. */
  static Collection<List<Partition>> grouped(
      List<Partition> partitions, Function<Partition, Object> key) {
    return partitions.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** In the shape that every response has. */
  static <P, T> List<T> byTopic(
      List<Partition> partitions,
      Function<Partition, P> partition,
      BiFunction<String, List<P>, T> topic) {
    return grouped(partitions, it -> it.topic).stream()
        .map(same -> topic.apply(same.getFirst().topic, same.stream().map(partition).toList()))
        .toList();
  }
}
