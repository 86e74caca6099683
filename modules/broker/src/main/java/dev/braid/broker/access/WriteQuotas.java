package dev.braid.broker.access;

import static java.util.stream.Collectors.toMap;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Quota;
import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.cluster.UsageMessage;
import dev.braid.broker.cluster.UsageMessage.Stored;
import dev.braid.broker.cluster.UsageMessage.Total;
import dev.braid.broker.cluster.UsageMessage.Use;
import dev.braid.protocol.model.NodeReport.OfQuota;
import dev.braid.protocol.model.QuotaUse;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Holds principals to their quotas of bytes a second and of stored bytes. The node that a client is
 * connected to judges each frame, by totals that are a second or two old. See journal/quotas.md.
 */
public final class WriteQuotas {
  /** After this, a node goes by what it sees itself, which errs towards taking a write. */
  private static final long TOTALS_LIFE_NANOS = 5 * Clock.SECOND;

  /** An archive makes room only by sending receipts, so each node takes this much of those. */
  private static final long RECEIPT_BYTES_OVER_QUOTA = 1 << 20;

  private static final Pattern RECEIPTS = Pattern.compile(".+\\.archive-[0-9a-f]{8}");

  /** A principal with no room left, and whether a topic that it fills is its own. */
  private record Full(String principal, boolean holds, boolean isOfReceipts) {}

  private final NodeContext node;
  private final AuditLog audit;
  private final UsageSums sums = new UsageSums();

  /** Bounded by the names that rules have had. */
  private final Map<String, Allowance> allowances = new HashMap<>();

  private final Int2ObjectHashMap<List<Full>> fullByTopic = new Int2ObjectHashMap<>();

  /** For each principal, since it became full. */
  private final Map<String, Long> receiptBytes = new HashMap<>();

  private List<Tenant> full = List.of();
  private Rules rules = Rules.parse(List.of());
  private Map<String, Total> totals = Map.of();
  private long totalsEndAt = Long.MIN_VALUE;
  private long reportedAt;

  WriteQuotas(NodeContext node, AuditLog audit) {
    this.node = node;
    this.audit = audit;
  }

  void enforce(Rules next) {
    rules = next;
    apply();
  }

  Allowance allowanceOf(String principal) {
    return allowances.computeIfAbsent(principal, _ -> divided(principal, new Allowance()));
  }

  /** Why a frame must wait, if it must. */
  Optional<Problem> objection(String principal, Allowance allowance, int topic, int bytes) {
    Optional<Problem> problem = objectionToStoring(principal, topic, bytes);
    return problem.isPresent() ? problem : spend(principal, allowance, bytes);
  }

  /** The same, for a worker's outputs. They are paid for once, whatever their topics. */
  Optional<Problem> objection(String principal, Allowance allowance, Request.Outputs request) {
    int bytes = request.outputs().stream().mapToInt(Output::bytes).sum();
    return request.topics().stream()
        .flatMap(topic -> objectionToStoring(principal, topic, bytes).stream())
        .findFirst()
        .or(() -> spend(principal, allowance, bytes));
  }

  private Optional<Problem> objectionToStoring(String principal, int topic, int bytes) {
    if (!full.isEmpty()) {
      for (Full each : fullByTopic.computeIfAbsent(topic, this::fullIn)) {
        if ((each.holds || each.principal.equals(principal)) && !admitsOverQuota(each, bytes)) {
          return refuse(each.principal, Rules.STORED_BYTES);
        }
      }
    }
    return Optional.empty();
  }

  private Optional<Problem> spend(String principal, Allowance allowance, int bytes) {
    return !allowance.isLimited() || allowance.spend(bytes, node.nanos())
        ? Optional.empty()
        : refuse(principal, Rules.BYTES_PER_SECOND);
  }

  public static boolean isOfReceipts(TopicInfo topic) {
    return RECEIPTS.matcher(topic.name()).matches();
  }

  private boolean admitsOverQuota(Full topic, long bytes) {
    return topic.isOfReceipts
        && receiptBytes.merge(topic.principal, bytes, Long::sum) <= RECEIPT_BYTES_OVER_QUOTA;
  }

  /**
   * Whether dead letters for a topic must wait. They get as much again as its owner's quota, since
   * storing them lets retention make room in their source.
   */
  public boolean holdsDeadLetters(int topic) {
    for (Full each : fullIn(topic)) {
      if (each.holds
          && totalOf(each.principal).storedBytes() / 2
              >= rules.quota(each.principal).storedBytes()) {
        return refuse(each.principal, Rules.STORED_BYTES).isPresent();
      }
    }
    return false;
  }

  private Optional<Problem> refuse(String principal, String resource) {
    String why = principal + " is at its quota of " + resource;
    audit.onOverQuota(principal, why);
    return Optional.of(new Problem(Problem.Code.UNAVAILABLE, why));
  }

  /**
   * Called once a second.
   *
   * @param led each topic's bytes in each log that this node leads
   */
  public void tick(int controller, Consumer<Consumer<List<OfQuota>>> askLeaders) {
    long now = node.nanos();
    double seconds = Math.max(1, (double) (now - reportedAt) / Clock.SECOND);
    reportedAt = now;
    sums.answer(now, this::send);
    if (!rules.withQuotas().isEmpty()) {
      askLeaders.accept(stored -> reportUse(controller, seconds, stored));
    }
  }

  private void reportUse(int controller, double seconds, List<OfQuota> stored) {
    List<Use> uses = rules.withQuotas().stream().map(it -> useOf(it, seconds, stored)).toList();
    if (node.metadata().node(controller).isPresent()) {
      send(controller, new UsageMessage.Report(uses));
    }
    if (node.nanos() >= totalsEndAt) {
      adopt(uses.stream().map(WriteQuotas::alone));
    }
  }

  private Use useOf(String principal, double seconds, List<OfQuota> led) {
    Tenant tenant = rules.tenant(principal);
    Map<Integer, Long> byLog = new TreeMap<>();
    for (OfQuota part : led) {
      if (node.metadata().topic(part.topic()).filter(it -> fills(tenant, it)).isPresent()) {
        byLog.merge(part.log(), part.storedBytes(), Long::sum);
      }
    }
    return new Use(
        principal,
        (long) (allowanceOf(principal).takeOfferedBytes() / seconds),
        byLog.entrySet().stream().map(it -> new Stored(it.getKey(), it.getValue())).toList());
  }

  /** An operator may create a team's topics, and let the team only produce to them. */
  private boolean fills(Tenant tenant, TopicInfo topic) {
    return tenant.holds(topic)
        || (topic.owner().isEmpty()
            && rules.allows(tenant.principal(), Action.PRODUCE, topic.name()));
  }

  private static Total alone(Use use) {
    long bytes = use.stored().stream().mapToLong(Stored::bytes).sum();
    return new Total(use.principal(), use.offered(), use.offered(), bytes);
  }

  private void send(int to, UsageMessage message) {
    node.peers().send(to, new PeerMessage.OfUsage(message));
  }

  public void onMessage(int from, UsageMessage message) {
    switch (message) {
      case UsageMessage.Report report -> sums.add(from, report, node.nanos());
      case UsageMessage.Totals heard -> {
        totalsEndAt = node.nanos() + TOTALS_LIFE_NANOS;
        adopt(heard.totals().stream());
      }
    }
  }

  private void adopt(Stream<Total> latest) {
    totals = latest.collect(toMap(Total::principal, it -> it, (first, _) -> first));
    apply();
  }

  private void apply() {
    allowances.forEach(this::divided);
    fullByTopic.clear();
    full =
        rules.withQuotas().stream()
            .filter(it -> totalOf(it).storedBytes() >= rules.quota(it).storedBytes())
            .map(rules::tenant)
            .toList();
    receiptBytes.keySet().retainAll(full.stream().map(Tenant::principal).toList());
  }

  private List<Full> fullIn(int id) {
    return node.metadata().topic(id).stream()
        .flatMap(
            topic ->
                full.stream()
                    .filter(it -> fills(it, topic))
                    .map(it -> new Full(it.principal(), it.holds(topic), isOfReceipts(topic))))
        .toList();
  }

  private Allowance divided(String principal, Allowance allowance) {
    int nodes = Math.max(1, node.metadata().nodes().size());
    allowance.divide(
        rules.quota(principal).bytesPerSecond(), totalOf(principal), nodes, node.nanos());
    return allowance;
  }

  private Total totalOf(String principal) {
    return totals.getOrDefault(principal, new Total(principal, 0, 0, 0));
  }

  /** Every quota that is set. */
  public List<QuotaUse> report() {
    return rules.withQuotas().stream()
        .flatMap(this::reportOf)
        .filter(it -> it.limit() != Quota.UNLIMITED)
        .toList();
  }

  private Stream<QuotaUse> reportOf(String principal) {
    Quota quota = rules.quota(principal);
    Tenant tenant = rules.tenant(principal);
    Total total = totalOf(principal);
    return Stream.of(
        new QuotaUse(principal, Rules.BYTES_PER_SECOND, total.offered(), quota.bytesPerSecond()),
        new QuotaUse(principal, Rules.STORED_BYTES, total.storedBytes(), quota.storedBytes()),
        new QuotaUse(principal, Rules.LANES, tenant.lanes(node.metadata()), quota.lanes()),
        new QuotaUse(
            principal, Rules.GROUPS, tenant.groups(node.metadata()).size(), quota.groups()));
  }
}
