package dev.braid.broker.cluster;

import static java.util.Objects.requireNonNull;

import dev.braid.api.ErrorCode;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Each principal's quotas on this node: those in the access rules, or else the defaults. By default
 * traffic has no quota, since fair queues share the node, and a flash sale may need all of it.
 */
public final class Quotas {
  /** By default a principal may own this fraction of the metadata that the others leave. */
  private static final int DEFAULT_SHARE_DIVISOR = 4;

  /** Caps on the default share, since a leader creates, deletes and reports these in one task. */
  private static final long DEFAULT_LANES_PER_LOG = 400;

  private static final long DEFAULT_CURSORS_PER_LOG = 1_600;

  /** Every node applies every change on its loop, where no fair queue can hold it back. */
  private static final long DEFAULT_CHANGE_RATE = 500;

  private static final long CHANGE_BURST_NANOS = 20 * Clock.SECOND;

  /** The minimum cost of one change, in lanes. */
  private static final int MIN_CHANGE_LANES = 20;

  /** About 4 MB of replies, and a tenth of the loop. */
  private static final long MAP_LANES_PER_SECOND = 200_000;

  /** The quotas that an operator has set. */
  public interface Configured {
    Configured NONE = (_, _) -> OptionalLong.empty();

    OptionalLong quota(String principal, Resource resource);
  }

  /** One principal's rates. Sessions keep it, so that a message costs no lookup. */
  public static final class Rates {
    public final TokenBucket produced = new TokenBucket(Clock.SECOND);
    public final TokenBucket consumed = new TokenBucket(Clock.SECOND);

    /** Limits the routes in the topic maps that the principal requests, or gets with refusals. */
    public final TokenBucket mapLanes = new TokenBucket(Clock.SECOND);

    private final TokenBucket changes = new TokenBucket(CHANGE_BURST_NANOS);
  }

  private final Clock clock;

  /** Bounded by the names that the access rules have had. */
  private final Map<String, Rates> rates = new TreeMap<>();

  private Configured configured = Configured.NONE;
  private @Nullable MemoryAccount lastAccount;
  private @Nullable Rates lastRates;

  public Quotas(Clock clock) {
    this.clock = clock;
  }

  public void configure(Configured quotas) {
    configured = quotas;
    rates.forEach(this::setRates);
  }

  /** For a resource that is not one of {@link Ownership#RESOURCES}. */
  public long limit(String principal, Resource resource) {
    return configured(principal, resource)
        .orElse(resource == Resource.CHANGE_RATE ? DEFAULT_CHANGE_RATE : Resource.UNLIMITED);
  }

  private OptionalLong configured(String principal, Resource resource) {
    return principal.equals(MemoryBudget.ANONYMOUS)
        ? OptionalLong.of(Resource.UNLIMITED)
        : configured.quota(principal, resource);
  }

  /** Caches the last result, since the loop serves each principal's requests in batches. */
  public Rates ratesOf(MemoryAccount principal) {
    if (principal != lastAccount) {
      lastAccount = principal;
      lastRates = ratesOf(principal.principal());
    }
    return requireNonNull(lastRates);
  }

  private Rates ratesOf(String principal) {
    if (!rates.containsKey(principal)) {
      rates.put(principal, new Rates());
      setRates(principal, rates.get(principal));
    }
    return rates.get(principal);
  }

  private void setRates(String principal, Rates rates) {
    rates.produced.setRate(limit(principal, Resource.PRODUCE_RATE));
    rates.consumed.setRate(limit(principal, Resource.CONSUME_RATE));
    rates.mapLanes.setRate(MAP_LANES_PER_SECOND);
    rates.changes.setRate(limit(principal, Resource.CHANGE_RATE));
  }

  /** Why the principal may not own so much more, if it may not. */
  public Optional<Problem> checkOwning(
      ClusterMetadata metadata, String principal, Resource resource, long more) {
    Map<String, Long> owned = Ownership.byOwner(metadata, resource);
    long used = owned.getOrDefault(principal, 0L);
    long limit = limitOnOwning(metadata, principal, resource, owned);
    return used + more <= limit
        ? Optional.empty()
        : Optional.of(
            new Problem(
                ErrorCode.QUOTA_EXCEEDED,
                "%s has %d %s and needs %d more, but its quota is %d: delete some, or ask for 'quota %s %s N' in the access rules"
                    .formatted(
                        principal,
                        used,
                        resource.label(),
                        more,
                        limit,
                        principal,
                        resource.label())));
  }

  private long limitOnOwning(
      ClusterMetadata metadata, String principal, Resource resource, Map<String, Long> owned) {
    long total = owned.values().stream().mapToLong(Long::longValue).sum();
    long left = Ownership.capacity(metadata, resource) - total + owned.getOrDefault(principal, 0L);
    long cap =
        switch (resource) {
          case LANES -> DEFAULT_LANES_PER_LOG * Ownership.formedLogs(metadata);
          case CURSORS -> DEFAULT_CURSORS_PER_LOG * Ownership.formedLogs(metadata);
          default -> Resource.UNLIMITED;
        };
    return configured(principal, resource).orElse(Math.clamp(left / DEFAULT_SHARE_DIVISOR, 0, cap));
  }

  /** Why the principal's next change of the metadata must wait, if it must. */
  public Optional<Problem> checkChanging(String principal) {
    return ratesOf(principal).changes.hasTokens(clock.nanos())
        ? Optional.empty()
        : Optional.of(
            new Problem(ErrorCode.UNAVAILABLE, exceeded(principal, Resource.CHANGE_RATE)));
  }

  public void onChange(String principal, long lanes) {
    ratesOf(principal).changes.spend(Math.max(lanes, MIN_CHANGE_LANES), clock.nanos());
  }

  /** The reason for a refusal. */
  public String exceeded(String principal, Resource resource) {
    return principal + " is at its " + resource.label() + " quota of " + limit(principal, resource);
  }

  /** What principals own, and their rates here. */
  public List<NodeReport.OfUsage> report(ClusterMetadata metadata) {
    List<NodeReport.OfUsage> usage = new ArrayList<>();
    for (Resource resource : Ownership.RESOURCES) {
      Map<String, Long> owned = Ownership.byOwner(metadata, resource);
      owned.forEach(
          (owner, used) ->
              usage.add(
                  new NodeReport.OfUsage(
                      owner, resource, used, limitOnOwning(metadata, owner, resource, owned))));
    }
    long now = clock.nanos();
    rates.forEach(
        (principal, it) -> {
          usage.add(usageOf(principal, Resource.PRODUCE_RATE, it.produced.rate(now)));
          usage.add(usageOf(principal, Resource.CONSUME_RATE, it.consumed.rate(now)));
          usage.add(usageOf(principal, Resource.CHANGE_RATE, it.changes.rate(now)));
        });
    return usage;
  }

  public NodeReport.OfUsage usageOf(String principal, Resource resource, long used) {
    return new NodeReport.OfUsage(principal, resource, used, limit(principal, resource));
  }
}
