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

  /**
   * The most of a worker that usual traffic leaves to surges, since they are sure of some turns.
   */
  private static final double SURGES_SHARE = 0.1;

  private static final Request.Status.Surge NO_SURGE = new Request.Status.Surge(0, 0, 0);

  private static final long MOST_COST_NANOS = 60 * Clock.SECOND;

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

  private boolean hasEverSucceeded;

  private final WorkerLoad forUsual = new WorkerLoad();
  private final WorkerLoad forSurges = new WorkerLoad();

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
    forSurges.hear(status.busy(), status.load(), status.slices(), now);
    Request.Status.Surge surge = status.surge().orElse(NO_SURGE);
    forUsual.hear(
        status.busy() - Math.max(0, surge.busy() - SURGES_SHARE),
        status.load() - Math.max(0, surge.load() - SURGES_SHARE),
        status.slices() - surge.slices(),
        now);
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

  /** A worker that surges have filled still has room for usual traffic, which goes first. */
  WorkerLoad fullFor(Traffic traffic) {
    return traffic == Traffic.USUAL ? forUsual : forSurges;
  }

  /** Whether it has twice running been less busy than this. Once may be one late page. */
  boolean hasStayedBelow(double busy) {
    return earlier != null && Math.max(earlier.status.busy(), status().busy()) < busy;
  }

  /** Counts a slice that it is about to gain, or lose, until its statuses show it. */
  void promise(Traffic traffic, double load, int slices, long now) {
    forSurges.promise(load, slices, now);
    if (traffic == Traffic.USUAL) {
      forUsual.promise(load, slices, now);
    }
  }
}
