package dev.braid.broker.health;

import static java.util.Objects.requireNonNull;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.log.LeaderFitness.Reach;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds out whether this node's own network is slow or lossy, by timing echoes from a few peers.
 * One late peer may be at fault itself. If several are, the fault may be everyone's: so a leader
 * transfers leadership only to a replica whose network is healthy.
 *
 * <p>A busy loop would look the same from outside. So a late echo counts for nothing if either end
 * has stalled lately.
 */
public final class NetworkProbe {
  /** Pings stop after this long without an entry, so that an idle node sleeps. */
  private static final long IDLE_NANOS = Clock.SECOND;

  private static final int MAX_PEERS = 3;

  /** Fewer late echoes than this may be chance. */
  private static final int LATE_ECHOES = 6;

  /** Packet loss is random, so other nodes need this long to notice if they suffer it too. */
  private static final long LOSSY_NANOS = 2 * Clock.SECOND;

  private final NodeContext node;
  private final InboundLoad inboundLoad;
  private final Map<Integer, PeerProbe> probes = new TreeMap<>();
  private long activeUntil = Long.MIN_VALUE;
  private long entries;
  private long clearAt;

  public NetworkProbe(NodeContext node, InboundLoad inboundLoad) {
    this.inboundLoad = inboundLoad;
    this.node = node;
  }

  /**
   * Pings while {@code appliedEntries} keeps changing, and returns the health of this node's
   * network.
   */
  public Reach tick(long appliedEntries, Stream<Integer> peers) {
    long now = node.nanos();
    activeUntil = appliedEntries == entries ? activeUntil : now + IDLE_NANOS;
    entries = appliedEntries;

    List<Integer> chosen = peers.distinct().filter(this::isUp).limit(MAX_PEERS).toList();
    for (int peer : List.copyOf(probes.keySet())) {
      if (!chosen.contains(peer)) {
        requireNonNull(probes.remove(peer)).disconnect();
      }
    }
    if (now < activeUntil) {
      chosen.forEach(peer -> probes.computeIfAbsent(peer, _ -> new PeerProbe(node, peer)).ping());
    }
    Reach reach = judge(now);
    inboundLoad.tick(reach == Reach.CLEAR);
    return reach;
  }

  private boolean isUp(int peer) {
    return peer != node.id() && node.metadata().node(peer).filter(NodeStatus::up).isPresent();
  }

  /**
   * A node becomes {@code DOUBTFUL} before it becomes {@code POOR}, and stays so for longer. So
   * while a whole network degrades or recovers, no leader is {@code POOR} while a follower is
   * {@code CLEAR}.
   */
  private Reach judge(long now) {
    List<PeerProbe> late = probes.values().stream().filter(it -> it.lateEchoes() > 0).toList();
    List<PeerProbe> prompt = probes.values().stream().filter(PeerProbe::wasJustPrompt).toList();
    if (late.isEmpty() || (late.size() == 1 && !late.containsAll(prompt))) {
      clearAt = now;
      return Reach.CLEAR;
    } else if (prompt.isEmpty()) {
      inboundLoad.onCongestion();
    }
    boolean many = late.stream().mapToInt(PeerProbe::lateEchoes).sum() >= LATE_ECHOES;
    boolean lasting = now - clearAt > LOSSY_NANOS;
    return late.size() > 1
            && late.stream().anyMatch(PeerProbe::wasJustLate)
            && (prompt.isEmpty() ? many || lasting : many && lasting)
            && !inboundLoad.isOverloaded()
        ? Reach.POOR
        : Reach.DOUBTFUL;
  }
}
