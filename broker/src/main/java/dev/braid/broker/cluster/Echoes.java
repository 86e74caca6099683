package dev.braid.broker.cluster;

import dev.braid.log.Standing.Reach;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds out whether this node's own network is slow or lossy, by timing echoes from a few peers.
 * One late peer may be at fault itself. If all are late, the fault may be everyone's: so a leader
 * gives way only to a replica that is clear.
 *
 * <p>A busy loop would look the same from outside. So a late echo counts for nothing if either end
 * has stalled lately.
 */
public final class Echoes {
  /** An idle node sleeps. */
  private static final long IDLE_NANOS = Clock.SECOND;

  private static final int MAX_PEERS = 3;

  /** Fewer late echoes than this may be chance. */
  private static final int LATE_ECHOES = 6;

  private final NodeContext node;
  private final Map<Integer, Sounding> soundings = new TreeMap<>();
  private long activeUntil = Long.MIN_VALUE;
  private long entries;

  public Echoes(NodeContext node) {
    this.node = node;
  }

  /** The count of entries changes whenever any of the node's logs has work. */
  public void tick(long appliedEntries, Stream<Integer> peers) {
    long now = node.nanos();
    activeUntil = appliedEntries == entries ? activeUntil : now + IDLE_NANOS;
    entries = appliedEntries;

    List<Integer> chosen = peers.distinct().filter(this::isUp).limit(MAX_PEERS).toList();
    for (int peer : List.copyOf(soundings.keySet())) {
      if (!chosen.contains(peer)) {
        soundings.remove(peer).hangUp();
      }
    }
    if (now < activeUntil) {
      chosen.forEach(peer -> soundings.computeIfAbsent(peer, _ -> new Sounding(node, peer)).ping());
    }
  }

  private boolean isUp(int peer) {
    return peer != node.id() && node.directory().node(peer).filter(NodeStatus::up).isPresent();
  }

  /**
   * A node is doubtful sooner than it is poor, and for longer. So as a whole network goes bad, or
   * mends, no leader is poor while a follower is still, or already, clear.
   */
  public Reach reach() {
    List<Sounding> late = soundings.values().stream().filter(it -> it.lateEchoes() > 0).toList();
    boolean anyPrompt = soundings.values().stream().anyMatch(Sounding::isPrompt);
    if (late.size() < 2) {
      return anyPrompt || late.isEmpty() ? Reach.CLEAR : Reach.DOUBTFUL;
    }
    return !anyPrompt
            && late.stream().mapToInt(Sounding::lateEchoes).sum() >= LATE_ECHOES
            && late.stream().anyMatch(Sounding::wasJustLate)
        ? Reach.POOR
        : Reach.DOUBTFUL;
  }
}
