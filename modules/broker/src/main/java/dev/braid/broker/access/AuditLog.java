package dev.braid.broker.access;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who changed what, and who was refused. */
public final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int REFUSALS_PER_SECOND = 2;
  private static final int LINE_CHARS = 600;
  private static final long QUOTA_LINE_NANOS = 60 * Clock.SECOND;

  /** Each has lines of its own, so that no flood of refusals hides another's denial. */
  private record Source(String principal, boolean isDenied) {}

  private static final class Lines {
    final RateLimit limit = new RateLimit(REFUSALS_PER_SECOND);
    long unlogged;
  }

  private final NodeContext node;

  // Both are bounded by the names that rules have had.
  private final Map<Source, Lines> refusals = new HashMap<>();
  private final Map<String, Long> nextQuotaLineAt = new HashMap<>();

  AuditLog(NodeContext node) {
    this.node = node;
  }

  /** Every one is logged. */
  public static void onChange(String principal, Connection from, Operation operation) {
    write(lineOf(principal, from, "did", operation));
  }

  static String lineOf(String principal, Connection from, String verb, Operation operation) {
    String who = principal.isEmpty() ? "a client" : principal;
    return who + " at " + from + " " + verb + " " + printable(operation.toString());
  }

  static void write(String line) {
    LOG.info("AUDIT: {}", line);
  }

  /**
   * Every one is counted, and a few each second are logged.
   *
   * @param principal empty unless the rules know it
   */
  void onRefused(String principal, Object from, Problem problem) {
    boolean isDenied = problem.code() == Problem.Code.DENIED;
    node.marks().hit(isDenied ? "access.denied" : "access.deferred");
    Lines lines = refusals.computeIfAbsent(new Source(principal, isDenied), _ -> new Lines());
    if (!lines.limit.spend(1, node.nanos())) {
      lines.unlogged++;
      return;
    }
    LOG.warn(
        "AUDIT: refused {}: {}{}",
        from,
        printable(problem.message()),
        lines.unlogged == 0 ? "" : " (and " + lines.unlogged + " more since the last such line)");
    lines.unlogged = 0;
  }

  void onOverQuota(String principal, String why) {
    node.marks().hit("access.over_quota");
    if (node.nanos() >= nextQuotaLineAt.getOrDefault(principal, Long.MIN_VALUE)) {
      nextQuotaLineAt.put(principal, node.nanos() + QUOTA_LINE_NANOS);
      LOG.warn("AUDIT: {}, so writes wait", why);
    }
  }

  /** A client's text must not forge a line. */
  private static String printable(String text) {
    return text.substring(0, Math.min(text.length(), LINE_CHARS)).replaceAll("[^ -~]", "?");
  }
}
