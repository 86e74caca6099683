package dev.braid.broker.health;

import dev.braid.broker.cluster.Condition;
import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.Standing.Reach;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds out whether this node's own network is slow or lossy, by timing echoes from a few peers.
 * One late peer may be at fault itself. If several are, the fault may be everyone's: so a leader
 * gives way only to a replica that is clear.
 *
 * <p>A busy loop would look the same from outside. So the time for which either end has stalled
 * lately is taken off an echo's.
 */
public final class NetworkProbe {
  /** An idle node sleeps. */
  private static final long IDLE_NANOS = Clock.SECOND;

  private static final int MAX_PEERS = 3;

  /** More than an ordinary packet holds. A larger echo is asked for only after a complaint. */
  private static final int LARGE_BYTES = 1_600;

  private static final long LATE_NANOS = 75 * Clock.MILLISECOND;

  /**
   * Just under TCP's least wait before it resends. Among many logs, echoes need only show loss or a
   * jam. A shorter delay is judged against the median log's, since it may mean only that this node
   * was the first to fill. A follower that took its log would then lead two, with room for one.
   */
  private static final long LATE_AMONG_MANY_NANOS = 190 * Clock.MILLISECOND;

  /** Fewer late echoes than this may be chance. */
  private static final int LATE_ECHOES = 6;

  /** Losses come by chance, so other nodes need this long to notice if they have them too. */
  private static final long LOSSY_NANOS = Clock.SECOND;

  /** Echoes that take less than this may differ by more than twice between zones. */
  private static final long HARMLESS_NANOS = 10 * Clock.MILLISECOND;

  /** Up to this many times a peer's load is much the same load. */
  private static final int SIMILAR_LOAD = 2;

  /** A node with this share of late timers is stopped for a fifth of the time, or more. */
  private static final int STOPPING_PERCENT = 15;

  private final NodeContext node;
  private final LateTimers lateTimers;
  private final InboundLoad inboundLoad;
  private final Map<Integer, PeerProbe> probes = new TreeMap<>();
  private long activeUntil = Long.MIN_VALUE;
  private long suspectedUntil = Long.MIN_VALUE;
  private long entries;
  private long led;
  private long clearAt;

  public NetworkProbe(NodeContext node, InboundLoad inboundLoad) {
    this.inboundLoad = inboundLoad;
    this.node = node;
    this.lateTimers = new LateTimers(node.loop());
  }

  /**
   * The count of entries changes whenever any of the node's logs has work. A node that leads fewer
   * logs than it did may have lost one because its jumbo frames were dropped.
   */
  public Reach tick(long appliedEntries, long ledLogs, Stream<Integer> peers, LogLoads others) {
    long now = node.nanos();
    activeUntil = appliedEntries == entries ? activeUntil : now + IDLE_NANOS;
    entries = appliedEntries;
    if (ledLogs < led) {
      wake();
    }
    led = ledLogs;
    lateTimers.sampleUntil(activeUntil);

    List<Integer> chosen = peers.distinct().filter(this::isUp).limit(MAX_PEERS).toList();
    for (int peer : List.copyOf(probes.keySet())) {
      if (!chosen.contains(peer)) {
        probes.remove(peer).hangUp();
      }
    }
    if (now < activeUntil || probes.values().stream().anyMatch(PeerProbe::doubtsLargePackets)) {
      int largeBytes = now < suspectedUntil ? PeerMessage.Ping.MOST_BYTES : LARGE_BYTES;
      long patience = others.areMany() ? LATE_AMONG_MANY_NANOS : LATE_NANOS;
      chosen.forEach(
          peer ->
              probes
                  .computeIfAbsent(peer, _ -> new PeerProbe(node, peer))
                  .ping(largeBytes, patience));
    }
    Reach reach = judge(now);
    inboundLoad.tick(reach == Reach.CLEAR);
    return reach;
  }

  /** It may be idle only because the writes that are sent to it do not arrive. */
  public void wake() {
    activeUntil = node.nanos() + IDLE_NANOS;
    suspectedUntil = activeUntil;
  }

  /**
   * Whether only small packets reach this node, or leave it. If large ones pass between it and any
   * peer, the fault is the others'.
   */
  public boolean missesLargePackets() {
    return probes.values().stream().filter(PeerProbe::dropsLargePackets).count() > 1
        && probes.values().stream().noneMatch(PeerProbe::hadALargeEchoLately)
        && !inboundLoad.isSwamping();
  }

  /** What this node's echoes say of it. */
  public Condition condition(int delayMillis) {
    return new Condition(
        inboundLoad.isSwamping(),
        node.stalls().recentNanos(),
        least(PeerProbe::usualNanos),
        inboundLoad.appendBytes(),
        delayMillis,
        lateTimers.percent());
  }

  /** Whether its loop is often stopped and no peer's is, though one has much the same load. */
  public boolean keepsStopping() {
    int percent = lateTimers.percent();
    return percent >= STOPPING_PERCENT
        && conditions().allMatch(peer -> 4 * peer.latePercent() < percent)
        && conditions().anyMatch(this::copesWithASimilarLoad);
  }

  /** The least delay of its peers' logs, as of their last echoes; or 0. */
  public int peersDelayMillis() {
    int millis = (int) least(it -> it.condition().delayMillis());
    return millis == Condition.NO_LOGS ? 0 : millis;
  }

  /** Whether its quickest echoes take twice as long as a peer's quickest, and enough to matter. */
  public boolean isSlowerThanPeers() {
    return least(PeerProbe::usualNanos)
        > Math.max(HARMLESS_NANOS, 2 * least(it -> it.condition().echoNanos()));
  }

  private long least(ToLongFunction<PeerProbe> figure) {
    return probes.values().stream()
        .filter(PeerProbe::hasEchoedLately)
        .mapToLong(figure)
        .min()
        .orElse(0);
  }

  /** A load that a peer is coping with does not explain late echoes, however suddenly it came. */
  private boolean isFloodedByItsLogs() {
    return inboundLoad.isSwamping() && conditions().noneMatch(this::copesWithASimilarLoad);
  }

  private boolean copesWithASimilarLoad(Condition peer) {
    return !peer.swamped() && inboundLoad.appendBytes() < SIMILAR_LOAD * peer.appendBytes();
  }

  private Stream<Condition> conditions() {
    return probes.values().stream().filter(PeerProbe::hasEchoedLately).map(PeerProbe::condition);
  }

  private boolean isUp(int peer) {
    return peer != node.id() && node.metadata().node(peer).filter(NodeStatus::up).isPresent();
  }

  /**
   * A node is doubtful sooner than it is poor, and for longer. So as a whole network goes bad, or
   * mends, no leader is poor while a follower is still, or already, clear.
   */
  private Reach judge(long now) {
    List<PeerProbe> late = probes.values().stream().filter(it -> it.lateEchoes() > 0).toList();
    List<PeerProbe> prompt = probes.values().stream().filter(PeerProbe::wasJustPrompt).toList();
    if (late.isEmpty() || (late.size() == 1 && !late.containsAll(prompt))) {
      clearAt = now;
      return Reach.CLEAR;
    } else if (prompt.isEmpty()) {
      inboundLoad.onJam();
    }
    boolean many = late.stream().mapToInt(PeerProbe::lateEchoes).sum() >= LATE_ECHOES;
    boolean lasting = now - clearAt > LOSSY_NANOS;
    return late.size() > 1
            && late.stream().anyMatch(PeerProbe::wasJustLate)
            && (prompt.isEmpty() ? many || lasting : many && lasting)
            && !isFloodedByItsLogs()
        ? Reach.POOR
        : Reach.DOUBTFUL;
  }
}
