package dev.braid.gateway;

import static java.util.Objects.requireNonNull;

import dev.braid.client.core.Contact;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads a topic's lanes to learn whether retried records are stored. One principal's records on one
 * thread share a {@link LaneSearch}, and only one search runs at a time.
 *
 * <p>A record can wait here long after its connection has closed and released its memory, so it is
 * charged to the principal again until its search has ended or been dropped.
 */
public final class RecordFinder {
  /** A record that may be stored. One of its two results is reported, in order if not found. */
  public interface Doubt {
    /** With its fingerprint, so that a record with this ID has the same contents. */
    MessageId id();

    long position();

    int recordBytes();

    /** Whether its connection has closed. */
    boolean isAbandoned();

    void onFound();

    /** It is not stored, or the search gave up. */
    void onNotFound();
  }

  /** Older records are not found. */
  public static final long LOOK_BACK_MILLIS = 10 * 60_000;

  private static final long MIN_SEARCH_NANOS = Clock.SECOND;
  private static final long MAX_SEARCH_NANOS = 15 * Clock.SECOND;

  /** The records of one batch are answered by several logs, at slightly different times. */
  private static final long GATHER_NANOS = 5 * Clock.MILLISECOND;

  private static final long DOUBT_OVERHEAD_BYTES = 256;

  private static final class Waiting {
    final List<Doubt> doubts = new ArrayList<>();
    long searchNanos = MAX_SEARCH_NANOS;
    long chargedBytes;
  }

  private final Host host;
  private final Contact node;
  private final MemoryAccount memory;
  private final Map<String, Waiting> byTopic = new LinkedHashMap<>();
  private boolean busy;

  /** Null unless one is running. */
  private LaneSearch search;

  /**
   * @param node reads as the node itself, since a producer need not have the right to
   */
  RecordFinder(Host host, Contact node, MemoryAccount memory) {
    this.host = host;
    this.node = node;
    this.memory = memory;
  }

  /** A long search ends at half the client's timeout, or the client would only start another. */
  public void find(String topic, Doubt doubt, long clientTimeoutNanos) {
    Waiting waiting = byTopic.computeIfAbsent(topic, _ -> new Waiting());
    waiting.doubts.add(doubt);
    waiting.chargedBytes += bytesOf(doubt);
    memory.charge(bytesOf(doubt));
    waiting.searchNanos = Math.clamp(clientTimeoutNanos / 2, MIN_SEARCH_NANOS, waiting.searchNanos);
    if (!busy) {
      busy = true;
      host.loop().schedule(GATHER_NANOS, this::searchNext);
    }
  }

  /** Whether its reads go unanswered, so that another gateway may do better. */
  public boolean isStuck() {
    return search != null && search.isStuck();
  }

  private void searchNext() {
    byTopic.values().forEach(this::dropAbandoned);
    byTopic.values().removeIf(waiting -> waiting.doubts.isEmpty());
    busy = !byTopic.isEmpty();
    if (busy) {
      String topic = byTopic.keySet().iterator().next();
      Waiting waiting = requireNonNull(byTopic.remove(topic));
      search =
          new LaneSearch(
              host, node, waiting.doubts, waiting.searchNanos, () -> onSearched(waiting));
      search.start(topic);
    }
  }

  private void onSearched(Waiting waiting) {
    search = null;
    memory.release(waiting.chargedBytes);
    searchNext();
  }

  private void dropAbandoned(Waiting waiting) {
    waiting.doubts.removeIf(Doubt::isAbandoned);
    long keptBytes = waiting.doubts.stream().mapToLong(RecordFinder::bytesOf).sum();
    memory.release(waiting.chargedBytes - keptBytes);
    waiting.chargedBytes = keptBytes;
  }

  private static long bytesOf(Doubt doubt) {
    return doubt.recordBytes() + DOUBT_OVERHEAD_BYTES;
  }
}
