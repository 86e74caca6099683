package dev.braid.gateway;

import java.util.HashMap;
import java.util.Map;

/** What one producer's connection or stream counts towards each topic's share of an account. */
public final class TopicShares {
  /** Requests have a share like a topic's, since they must be read before their topic is known. */
  private static final String REQUESTS = "(requests)";

  private final MemoryAccount memory;
  private final Map<String, Long> byTopic = new HashMap<>();
  private String lastTopic = REQUESTS;

  // The connection's room for a request, and the share that it counts in.
  private long roomBytes;
  private String roomShare = REQUESTS;

  private boolean closed;

  public TopicShares(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Of bytes that are charged already. Negative to release. */
  public void count(String topic, long bytes) {
    lastTopic = bytes > 0 ? topic : lastTopic;
    add(topic, bytes);
  }

  public long marginOfRequests() {
    return memory.marginOf(REQUESTS);
  }

  /** Its room is now this large, and holds a request. */
  public void holdUnread(long bytes) {
    moveRoom(REQUESTS, bytes);
  }

  /** Its room is now this large, and is kept for the retries of its last topic. */
  public void holdForRetries(long bytes) {
    moveRoom(lastTopic, bytes);
  }

  private void moveRoom(String share, long bytes) {
    add(roomShare, -roomBytes);
    roomShare = share;
    roomBytes = bytes;
    add(share, bytes);
  }

  private void add(String share, long bytes) {
    if (!closed) {
      byTopic.merge(share, bytes, Long::sum);
      memory.countRecords(share, bytes);
    }
  }

  /** Releases everything, and counts no more. */
  public void close() {
    closed = true;
    byTopic.forEach((topic, bytes) -> memory.countRecords(topic, -bytes));
    byTopic.clear();
  }
}
