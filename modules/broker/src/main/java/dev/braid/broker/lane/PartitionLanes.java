package dev.braid.broker.lane;

import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;

/**
 * One log's partitions of a topic. They share the log's watermarks, so one write brings a slice's
 * messages for all of them, and each replica finds each message's lane. {@code partitions.pml} is
 * the model.
 */
public final class PartitionLanes {
  private final Partitioner by;

  /** Null for those of other logs. */
  private final Lane[] byPartition;

  private PartitionLanes(Lanes lanes, TopicInfo topic, Partitioner by) {
    this.by = by;
    byPartition = new Lane[topic.startingLanes()];
    for (Lane lane : lanes.all()) {
      if (lane.info().topic() == topic.id()
          && LaneSeals.isWritable(lane)
          && lane.info().range().equals(Range.ALL)) {
        byPartition[Partitioning.indexOf(lane.info(), byPartition.length)] = lane;
      }
    }
  }

  /** Null unless the topic is a partitioned copy. */
  public static PartitionLanes of(Lanes lanes, TopicInfo topic) {
    return topic.partitioning().map(it -> new PartitionLanes(lanes, topic, it.by())).orElse(null);
  }

  /** Null if the record's partition is in another log. */
  public Lane laneOf(ByteSlice record) {
    return byPartition[
        by.partitionOf(record.bytes(), record.from(), record.length(), byPartition.length)];
  }
}
