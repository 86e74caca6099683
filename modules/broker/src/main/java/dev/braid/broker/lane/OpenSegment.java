package dev.braid.broker.lane;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the lanes have put in the segment that is being written. Every replica works it out from
 * that segment's entries, so no checkpoint holds it.
 */
public final class OpenSegment {
  /**
   * A replica keeps the index of this segment and of the one before on the heap, at 24 bytes a
   * message. With this many in the open segments of a node's replicas, that is 113 MB.
   */
  private static final int MESSAGES_PER_NODE = 9 << 18;

  /** Fewer replicas on a node get no more each, since it may have to take on another's. */
  private static final int FEW_REPLICAS = 9;

  private static final int INDEX_BYTES_PER_MESSAGE = 24;

  private long firstMillis;
  private int messages;
  private int messagesBefore;

  /** By lane, the bytes that are in no run: refused appends, and all of a deleted lane's. */
  private final Map<Long, Long> unusedBytes = new TreeMap<>();

  private boolean holdsDeleted;

  OpenSegment next() {
    OpenSegment next = new OpenSegment();
    next.messagesBefore = messages;
    return next;
  }

  /** The heap that its index takes, with that of the segment before. */
  public long indexBytes() {
    return (long) INDEX_BYTES_PER_MESSAGE * (messages + messagesBefore);
  }

  void onSaved(LogClock clock) {
    firstMillis = messages++ == 0 ? clock.timeMillis() : firstMillis;
  }

  public int savedCount() {
    return messages;
  }

  void onRefused(long lane, int bytes) {
    unusedBytes.merge(lane, (long) bytes, Long::sum);
  }

  void onDeleted(Lane lane) {
    lane.index().openRun().ifPresent(run -> unusedBytes.merge(lane.id(), run.bytes(), Long::sum));
    holdsDeleted |= unusedBytes.containsKey(lane.id());
  }

  /** Whether a deleted topic's messages will stay on disk until it is closed. */
  public boolean holdsDeleted() {
    return holdsDeleted;
  }

  /** What its index file must list besides the runs, so that the compactor knows of it. */
  List<IndexFile.Content> unused() {
    return unusedBytes.entrySet().stream()
        .map(it -> IndexFile.Content.unused(it.getKey(), it.getValue()))
        .toList();
  }

  /** Whether its index takes all the heap that it may, on a node with so many replicas. */
  public boolean isFull(int replicas) {
    return messages >= MESSAGES_PER_NODE / Math.max(FEW_REPLICAS, replicas);
  }

  /**
   * Whether the time of day has moved further from its first message than an index item can say.
   */
  public boolean isOutrunBy(LogClock now) {
    return messages > 0 && now.timeMillis() - firstMillis >= Run.MOST_MILLIS;
  }
}
