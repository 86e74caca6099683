package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;

/** A worker, as one node knows it from its statuses. */
public final class Member {
  /** A worker that holds nothing here reports once a second. */
  private static final long SILENT_NANOS = 1_500 * Clock.MILLISECOND;

  /** Work that it is given shows in its statuses within this time. */
  private static final long PROMISE_NANOS = 400 * Clock.MILLISECOND;

  /** What an idle slice counts for, so that workers get equal numbers of them. */
  private static final double SLICE_LOAD = 0.02;

  private static final long MOST_COST_NANOS = 60 * Clock.SECOND;
  private static final double SATURATED = 0.97;

  private static final long SAMPLE_NANOS = 200 * Clock.MILLISECOND;

  /** A status, and when it came. */
  record Heard(Request.Status status, long at) {}

  /** By log: the last message that hung a call, for as long as it takes no work. */
  final Map<Integer, PeerMessage.Hung> hungOn = new TreeMap<>();

  private final Lateness lateness;
  private Client client;
  private SampleGuide guide;
  private double weight;
  private Heard latest;
  private Heard earlier;

  /** Oldest first: a sample of those that a lease could still answer, when commits are slow. */
  private final ArrayDeque<Heard> older = new ArrayDeque<>();

  /** When it was last heard or vouched for, by {@link Lateness#listenedNanos}. */
  private long heardAt;

  private long unsaturatedAt;
  private boolean hasEverSucceeded;

  // Kept apart, since a status may already show them: each may only make a move less likely.
  private double promisedGain;
  private double promisedLoss;

  private int promisedSlices;
  private long promisedAt;

  Member(Lateness lateness) {
    this.lateness = lateness;
  }

  void hear(Client from, Request.Status status, int nodes, long now) {
    boolean isOld = latest != null && status.stampNanos() < latest.status.stampNanos();
    if (!isOld || status.stampNanos() == Request.Status.VOUCHED) {
      heardAt = lateness.listenedNanos();
    }
    if (isOld) {
      return; // From a voucher, or a connection that it has since replaced.
    }
    guide = from == client ? guide : new SampleGuide(from);
    client = from;
    weight = status.sampled() == 0 ? 0 : Math.max(1, (double) nodes / status.sampled());
    if (status.taking()) {
      hungOn.clear();
    }
    hasEverSucceeded |= status.health() == HandlerHealth.SUCCEEDING;
    if (earlier != null && (older.isEmpty() || earlier.at - older.getLast().at >= SAMPLE_NANOS)) {
      older.add(earlier);
    }
    while (!older.isEmpty() && now - older.getFirst().at > Limits.LEASE_NANOS) {
      older.removeFirst();
    }
    earlier = latest;
    latest = new Heard(status, now);
    unsaturatedAt = earlier == null || status.busy() < SATURATED ? now : unsaturatedAt;
    if (now - promisedAt > PROMISE_NANOS) {
      promisedGain = 0;
      promisedLoss = 0;
      promisedSlices = 0;
    }
  }

  public long id() {
    return status().worker();
  }

  public Client client() {
    return client;
  }

  SampleGuide guide() {
    return guide;
  }

  /** How many of its group it stands for: the inverse of its chance of sampling this node; or 0. */
  double weight() {
    return weight;
  }

  /** Whether this node may choose it for a slice. */
  boolean isAvailable(long now) {
    return weight > 0 && isLive(now);
  }

  Request.Status status() {
    return latest.status;
  }

  long silentNanos() {
    return lateness.listenedNanos() - heardAt;
  }

  /** The last status heard no later than a time; or null. */
  Heard heardBy(long nanos) {
    if (latest.at <= nanos) {
      return latest;
    } else if (earlier != null && earlier.at <= nanos) {
      return earlier;
    }
    return older.reversed().stream().filter(it -> it.at <= nanos).findFirst().orElse(null);
  }

  boolean isLive(long now) {
    return status().taking() && isConnected(now);
  }

  boolean isConnected(long now) {
    return client.isOpen()
        && status().stampNanos() != Request.Status.VOUCHED
        && now - latest.at < SILENT_NANOS;
  }

  /** Capped, so that no report can make a sum of work overflow. */
  long costNanos() {
    return Math.clamp(status().costNanos(), 0, MOST_COST_NANOS);
  }

  HandlerHealth health() {
    return status().health();
  }

  /** As far as this node has heard. */
  boolean hasEverSucceeded() {
    return hasEverSucceeded;
  }

  /** How full it may be, going by the higher of its two figures. It has room only below this. */
  double busy() {
    return reportedBusy() + promisedGain;
  }

  /** The same, without what it is about to gain. A split plans for several times its load. */
  double reportedBusy() {
    return Math.max(status().busy(), status().load());
  }

  /**
   * How full it surely is. Utilisation is too noisy to move slices by, unless it stays at its
   * limit, as with a backlog or a call that hangs.
   */
  double load() {
    boolean saturated = latest.at - unsaturatedAt > PROMISE_NANOS;
    return Math.max(saturated ? 1 : 0, status().load()) - promisedLoss;
  }

  /** Whether it has twice running been less busy than this. Once may be one late page. */
  boolean hasStayedBelow(double busy) {
    return earlier != null && Math.max(earlier.status.busy(), status().busy()) < busy;
  }

  int slices() {
    return status().slices() + promisedSlices;
  }

  double burden() {
    return busy() + SLICE_LOAD * slices();
  }

  /** Counts a slice that it is about to gain, or lose, until its statuses show it. */
  void promise(double load, int slices, long now) {
    promisedGain += Math.max(0, load);
    promisedLoss -= Math.min(0, load);
    promisedSlices += slices;
    promisedAt = now;
  }
}
