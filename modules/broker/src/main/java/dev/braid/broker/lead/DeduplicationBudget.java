package dev.braid.broker.lead;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides one log's part of its nodes' memory budget among the deduplication state of its topics
 * and their owners, by dynamic thresholds. Each instance is a snapshot.
 *
 * <p>Named producers' marks count even in a log that no longer has a lane of their topic.
 */
public final class DeduplicationBudget {
  /** The fractions that a topic and an owner may fill of the room that the others leave. */
  private static final double TOPIC_SHARE = 0.9;

  private static final double OWNER_SHARE = 0.95;

  private final Map<Integer, String> owners = new HashMap<>();
  private final Map<Integer, Long> byTopic = new HashMap<>();
  private final Map<String, Long> byOwner = new HashMap<>();
  private long freeBytes;

  public DeduplicationBudget(LeaderContext leader) {
    int replicasPerNode =
        Math.max(1, leader.metadata().founding().replicas()) * leader.tuning().logsPerNode();
    freeBytes = leader.node().host().memory().stateBytes() / replicasPerNode;
    for (TopicInfo topic : leader.lanes().catalog().topics()) {
      owners.put(topic.id(), topic.owner());
    }
    for (Lane lane : leader.lanes().all()) {
      if (!byTopic.containsKey(lane.info().topic())) {
        add(lane.info().topic(), lane.sequences().bytes());
      }
    }
    owners.keySet().forEach(topic -> add(topic, leader.lanes().namedProducers().bytes(topic)));
  }

  /** Counts state that the topic has, or is about to have. */
  public void add(int topic, long bytes) {
    byTopic.merge(topic, bytes, Long::sum);
    byOwner.merge(ownerOf(topic), bytes, Long::sum);
    freeBytes -= bytes;
  }

  /** The most that the topic may hold, given what the others hold. */
  public long ceilingOf(int topic) {
    long own = byTopic.getOrDefault(topic, 0L);
    long ofOwner = byOwner.getOrDefault(ownerOf(topic), 0L);
    return (long)
        Math.min(
            TOPIC_SHARE * (freeBytes + own), OWNER_SHARE * (freeBytes + ofOwner) - (ofOwner - own));
  }

  public boolean hasRoom(int topic, long moreBytes) {
    return byTopic.getOrDefault(topic, 0L) + moreBytes <= ceilingOf(topic);
  }

  private String ownerOf(int topic) {
    return owners.getOrDefault(topic, MemoryBudget.ANONYMOUS);
  }
}
