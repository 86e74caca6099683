package dev.braid.broker.access;

import static java.util.Objects.requireNonNull;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.Quotas;
import dev.braid.broker.cluster.TokenBucket;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds a node's rules, and shares its connections and its time among principals. */
public final class AccessControl {
  private static final Logger LOG = LoggerFactory.getLogger(AccessControl.class);

  /**
   * A principal may hold this many connections for each free slot, so it can never take the last.
   */
  private static final int CONNECTIONS_PER_FREE_SLOT = 8;

  private static final int CALL_POINTS_PER_SECOND = 10_000;
  private static final int REQUEST_POINTS_PER_SECOND = 500_000;

  /** After more floods than this in a second, a principal may not connect for a second. */
  private static final int FLOODS_PER_SECOND = 4;

  private static final int AUDIT_LINES_PER_SECOND = 2;
  private static final int AUDIT_LINE_CHARS = 300;

  /** The limits that all of one principal's connections share. */
  static final class Share {
    final RateLimit calls = new RateLimit(CALL_POINTS_PER_SECOND);
    final RateLimit requests = new RateLimit(REQUEST_POINTS_PER_SECOND);
    private final RateLimit floods = new RateLimit(FLOODS_PER_SECOND);
    private long barredUntil;
    private int connections;

    void onFlood(long now) {
      barredUntil = floods.spend(1, now) ? barredUntil : now + Clock.SECOND;
    }
  }

  private final NodeContext node;

  /** Bounded by the names that rules have had. */
  private final Map<String, Share> shares = new HashMap<>();

  private final RateLimit auditLines = new RateLimit(AUDIT_LINES_PER_SECOND);
  private @Nullable Rules rules;
  private int maxConnections;
  private int openConnections;
  private long unlogged;

  public AccessControl(NodeContext node) {
    this.node = node;
  }

  /**
   * Until this is first called, anyone may do anything. Later calls apply to open connections too.
   */
  public void enforce(@Nullable Rules rules, int maxConnections) {
    this.rules = rules;
    this.maxConnections = maxConnections;
    node.quotas().configure(rules == null ? Quotas.Configured.NONE : rules::quota);
  }

  public Authorizer authorizerFor(Connection connection) {
    return rules == null ? Authorizer.FREE : new RuleAuthorizer(this, connection);
  }

  Rules rules() {
    return requireNonNull(rules);
  }

  ClusterMetadata metadata() {
    return node.metadata();
  }

  long nanos() {
    return node.nanos();
  }

  TokenBucket mapLanesOf(String principal) {
    return node.quotas().ratesOf(node.memoryOf(principal)).mapLanes;
  }

  Optional<Share> acquireConnection(String principal) {
    Share share = shares.computeIfAbsent(principal, _ -> new Share());
    if (nanos() < share.barredUntil || share.connections >= connectionLimit(principal, share)) {
      return Optional.empty();
    }
    share.connections++;
    openConnections++;
    return Optional.of(share);
  }

  private long connectionLimit(String principal, Share share) {
    long left = (long) maxConnections - openConnections + share.connections;
    return Math.min(
        node.quotas().limit(principal, Resource.CONNECTIONS),
        Math.ceilDiv(CONNECTIONS_PER_FREE_SLOT * left, CONNECTIONS_PER_FREE_SLOT + 1));
  }

  String whyRefused(String principal) {
    Share share = requireNonNull(shares.get(principal));
    return nanos() < share.barredUntil
        ? principal + " is flooding this node"
        : principal
            + " has too many connections: its quota here is "
            + connectionLimit(principal, share);
  }

  public List<NodeReport.OfUsage> connections() {
    List<NodeReport.OfUsage> usage = new ArrayList<>();
    shares.forEach(
        (principal, share) ->
            usage.add(
                new NodeReport.OfUsage(
                    principal,
                    Resource.CONNECTIONS,
                    share.connections,
                    connectionLimit(principal, share))));
    return usage;
  }

  void releaseConnection(Share share) {
    share.connections--;
    openConnections--;
  }

  /** Every refusal is counted, and a few each second are logged. */
  void audit(Connection from, Problem problem) {
    node.counters().hit(problem.code() == ErrorCode.DENIED ? "access.denied" : "access.deferred");
    if (!auditLines.spend(1, nanos())) {
      unlogged++;
      return;
    }
    String text = problem.message();
    LOG.warn(
        "AUDIT: refused {}: {}{}",
        from,
        text.substring(0, Math.min(text.length(), AUDIT_LINE_CHARS)).replaceAll("[^ -~]", "?"),
        unlogged == 0 ? "" : " (and " + unlogged + " more since the last such line)");
    unlogged = 0;
  }
}
