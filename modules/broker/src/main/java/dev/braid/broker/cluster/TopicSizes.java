package dev.braid.broker.cluster;

import org.agrona.collections.Long2LongCounterMap;

/**
 * Each topic's bytes on this node's disk, over all its replicas, as they were up to a second ago.
 */
public final class TopicSizes {
  private final Long2LongCounterMap bytes = new Long2LongCounterMap(0);

  public long of(int topic) {
    return bytes.get(topic);
  }

  public void addAll(TopicSizes others) {
    others.bytes.forEach(bytes::addAndGet);
  }

  public void add(int topic, long more) {
    bytes.addAndGet(topic, more);
  }
}
