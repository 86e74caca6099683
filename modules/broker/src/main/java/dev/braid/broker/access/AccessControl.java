package dev.braid.broker.access;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NameRules;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Holds a node's rules, and shares its connections and its time among principals. */
public final class AccessControl {
  /**
   * A seat is the right to one connection. A principal may hold this many for each that is free, so
   * it can never take the last.
   */
  private static final int SEATS_PER_FREE_SEAT = 8;

  /** Beyond the others, so that a full node still answers its operators. */
  private static final int SPARE_SEATS = 16;

  /** A node says that it is full for so long after it has refused a connection. */
  private static final long FULL_NOTICE_NANOS = 30 * Clock.SECOND;

  private static final int CALL_POINTS_PER_SECOND = 10_000;
  private static final int REQUEST_POINTS_PER_SECOND = 500_000;

  /** After more floods than this in a second, a principal may not connect for a second. */
  private static final int FLOODS_PER_SECOND = 4;

  /** What one principal's connections have between them. */
  static final class Share {
    final RateLimit calls = new RateLimit(CALL_POINTS_PER_SECOND);
    final RateLimit requests = new RateLimit(REQUEST_POINTS_PER_SECOND);
    private final RateLimit floods = new RateLimit(FLOODS_PER_SECOND);
    private long barredUntil;
    private int seats;

    void onFlood(long now) {
      barredUntil = floods.spend(1, now) ? barredUntil : now + Clock.SECOND;
    }
  }

  private final NodeContext node;

  /** Bounded by the names that rules have had. */
  private final Map<String, Share> shares = new HashMap<>();

  private final AuditLog audit;
  private final WriteQuotas quotas;
  private Rules rules;
  private int seats = Integer.MAX_VALUE;
  private int seatsTaken;
  private long fullUntil = Long.MIN_VALUE;

  public AccessControl(NodeContext node) {
    this.node = node;
    this.audit = new AuditLog(node);
    this.quotas = new WriteQuotas(node, audit);
  }

  /** While the rules are null, anyone may do anything. Later calls bind open connections too. */
  public void enforce(Rules rules, int seats) {
    this.rules = rules;
    this.seats = seats;
    node.facts().setNameRules(rules == null ? NameRules.NONE : rules);
    if (rules != null) {
      quotas.enforce(rules);
    }
  }

  public WriteQuotas quotas() {
    return quotas;
  }

  public Authorizer passFor(Connection connection) {
    return rules == null
        ? new OpenAuthorizer(this, connection)
        : new RuleAuthorizer(this, connection);
  }

  /**
   * For a principal's requests that another node has checked. {@code from} is for the audit log.
   */
  public Authorizer passForForwarded(String principal, Object from) {
    return rules == null || principal.isEmpty()
        ? Authorizer.FREE
        : new ForwardedAuthorizer(this, principal, from);
  }

  /** Another port has denied a caller. The principal is empty unless it has proved its name. */
  public void onDenied(String principal, String from, String why) {
    audit.onRefused(principal, from, new Problem(Problem.Code.DENIED, why));
  }

  /** Whether producers, workers and copiers make this call, and not only operators. */
  public static boolean isRoutine(Operation operation) {
    return operation instanceof Operation.FetchMap
        || operation instanceof Operation.IdentifyProducer
        || operation instanceof Operation.FindOutputTopic
        || operation instanceof Operation.WriteStandby
        || operation instanceof Operation.DescribeCopy
        || operation instanceof Operation.OnPartitions
        || operation instanceof Operation.EnsureGroup;
  }

  /** Not a problem, or it would hold up the rolling restart that raises the limit. */
  public Stream<NodeReport.Notice> notices() {
    if (nanos() >= fullUntil) {
      return Stream.empty();
    }
    String text =
        "node %d refuses clients, who have %d of its %d connections: raise its limit on open files, or max-connections"
            .formatted(nodeId(), Math.min(seatsTaken, seats), seats);
    return Stream.of(new NodeReport.Notice(false, text));
  }

  int nodeId() {
    return node.id();
  }

  Rules rules() {
    return rules;
  }

  ClusterMetadata metadata() {
    return node.metadata();
  }

  long nanos() {
    return node.nanos();
  }

  Optional<Share> seat(String principal) {
    Share share = shares.computeIfAbsent(principal, _ -> new Share());
    if (nanos() < share.barredUntil) {
      return Optional.empty();
    } else if (share.seats >= (long) SEATS_PER_FREE_SEAT * (seats - seatsTaken)) {
      onFull();
      return Optional.empty();
    }
    share.seats++;
    seatsTaken++;
    return Optional.of(share);
  }

  /** For a principal that has just been refused a {@link #seat}. */
  Optional<Share> seatOperator(String principal) {
    Share share = shares.get(principal);
    if (nanos() < share.barredUntil || !seatOperator()) {
      return Optional.empty();
    }
    share.seats++;
    return Optional.of(share);
  }

  boolean seatOperator() {
    boolean hasSeat = seatsTaken - SPARE_SEATS < seats;
    seatsTaken += hasSeat ? 1 : 0;
    return hasSeat;
  }

  private void onFull() {
    node.marks().hit("access.no_seat");
    fullUntil = nanos() + FULL_NOTICE_NANOS;
  }

  void unseat(Share share) {
    share.seats--;
    seatsTaken--;
  }

  boolean seatAnyone() {
    if (seatsTaken >= seats) {
      onFull();
      return false;
    }
    seatsTaken++;
    return true;
  }

  void unseatAnyone(int count) {
    seatsTaken -= count;
  }

  AuditLog audit() {
    return audit;
  }
}
