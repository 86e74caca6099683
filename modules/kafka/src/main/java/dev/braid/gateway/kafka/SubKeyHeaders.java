package dev.braid.gateway.kafka;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The header that each topic was last heard to name for its sub-keys. Any thread may use it.
 *
 * <p>A batch is decoded before its topic is looked up, so it goes by this guess. That is almost
 * always right, since a client asks a node for metadata before it sends there. Nothing is stored
 * until the producer's own map has confirmed it.
 */
final class SubKeyHeaders {
  /** Twice as many as a cluster may have. */
  private static final int MOST_TOPICS = 2_000;

  private final SequencedMap<String, String> byTopic = new LinkedHashMap<>();

  /** Empty if it names none. */
  synchronized String guess(String topic) {
    return byTopic.getOrDefault(topic, "");
  }

  synchronized void learn(String topic, String header) {
    byTopic.putLast(topic, header);
    if (byTopic.size() > MOST_TOPICS) {
      byTopic.pollFirstEntry();
    }
  }
}
