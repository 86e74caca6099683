package dev.braid.client.core.worker;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Output;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A worker's side of its group. It tells the nodes of its {@link WorkerRoutes} that it is alive and
 * how busy it is. Those that lead lanes then give it slices, which go to its {@link Inbox}.
 */
public final class WorkerCore implements Link.Listener {
  private static final long TICK_NANOS = 50 * Clock.MILLISECOND;
  private static final long STATUS_NANOS = 250 * Clock.MILLISECOND;
  private static final long IDLE_STATUS_NANOS = Clock.SECOND;

  /** News goes to every node that it reports to, so the more of those, the less often. */
  private static final long NEWS_NANOS_PER_NODE = 3 * Clock.MILLISECOND;

  private static final double NEWSWORTHY_BUSY = 0.2;

  /** A node answers within this time even if it has no lease to renew. */
  private static final long IDLE_LINK_NANOS = Limits.LEASE_NANOS + IDLE_STATUS_NANOS;

  /** A worker that can begin no call gives up after this long, or its timeout if that is longer. */
  private static final long HUNG_NANOS = 60 * Clock.SECOND;

  private static final Problem HUNG =
      new Problem(
          Problem.Code.UNAVAILABLE,
          "the worker has stopped, because its calls have all timed out and none has returned."
              + " Restart its process. 'braid group describe' lists any message that is stuck");

  /** Who a worker is, and its limits. */
  public record Spec(
      long id,
      String name,
      String topic,
      String group,
      GroupSettings settings,
      HandlerLimits limits,
      OutputTopics outputs) {
    public Spec(
        long id,
        String name,
        String topic,
        String group,
        GroupSettings settings,
        HandlerLimits limits) {
      this(id, name, topic, group, settings, limits, OutputTopics.NONE);
    }
  }

  /** The IDs behind the names of its topic and group. */
  public record Joined(int topic, int groupFirstId) {}

  /** What a worker asks of whoever runs its handler. */
  public interface Owner {
    /** The inbox may have a call to begin. */
    void wake();

    /** False to drop a page, when memory is shared with other workers. Its leader resends it. */
    default boolean hasRoomFor(int pageBytes) {
      return true;
    }

    /** The worker has stopped, for this reason if it was not asked to. */
    void onStopped(Optional<Problem> problem);
  }

  private final Host host;
  private final Loop loop;
  private final Contact contact;
  private final Spec spec;
  private String name;
  private final Owner owner;
  private final Links links;
  private final Inbox inbox;
  private final Utilisation utilisation = new Utilisation();
  private final Map<Integer, Long> toldAt = new HashMap<>();
  private final Set<Integer> toTell = new HashSet<>();
  private final WorkerRoutes routes;

  private final LeaderSearch search;

  private long nodesVersion;
  private int topicId;
  private int groupFirstId;
  private boolean carrying;
  private boolean paused;
  private boolean leaving;
  private Optional<Problem> reasonToLeave = Optional.empty();
  private boolean stopped;
  private long ticks;
  private Request.Status broadcast;
  private long checkGroupAt;

  /** How long it has had no room for a call, by its ticks: a pause of this process is only one. */
  private long stuckNanos;

  public WorkerCore(Host host, Contact contact, Spec spec, Owner owner) {
    this.host = host;
    this.loop = host.loop();
    this.contact = contact;
    this.spec = spec;
    this.name = spec.name();
    this.owner = owner;
    this.links = new Links(host, contact, this);
    this.routes = new WorkerRoutes(loop, links);
    this.inbox =
        new Inbox(
            loop, spec.limits(), (node, request) -> loop.execute(() -> report(node, request)));
    this.search = new LeaderSearch(links, routes, inbox);
  }

  public void rename(String other) {
    name = other;
  }

  public Inbox inbox() {
    return inbox;
  }

  /** Finds the topic, creates the group if need be, and joins it. */
  public void start(long timeoutNanos, Runnable joined) {
    start(timeoutNanos, Optional.empty(), joined);
  }

  /** The same; but in place of an earlier worker, it creates nothing and joins no namesake. */
  public void start(long timeoutNanos, Optional<Joined> earlier, Runnable joined) {
    BiConsumer<Result.TopicMap, Optional<Result.Joinable>> found =
        (map, group) -> {
          Optional<Joined> ids = group.map(it -> new Joined(map.topic(), it.firstId()));
          if (group.isPresent() && (earlier.isEmpty() || earlier.equals(ids))) {
            join(map, group.get(), joined);
          } else {
            joined.run(); // It did find its group, which has been deleted since.
            stop(Optional.of(deleted()));
          }
        };
    Consumer<Problem> failed = it -> stop(Optional.of(it));
    var finder = new GroupFinder(host, contact, spec, timeoutNanos, found, failed);
    spec.outputs().find(host, contact, timeoutNanos, () -> finder.find(earlier.isEmpty()), failed);
  }

  public Optional<Joined> joined() {
    return topicId == 0 ? Optional.empty() : Optional.of(new Joined(topicId, groupFirstId));
  }

  /** Whether it is leaving, or has stopped, because its calls have hung. From its loop. */
  public boolean hasHung() {
    return reasonToLeave.equals(Optional.of(HUNG));
  }

  /** Whether a lease is overdue, so that its leader may not be hearing from this worker. */
  public boolean isUnleased() {
    return !inbox.logsUnleasedFor(LeaderSearch.LOCATE_NANOS).isEmpty();
  }

  /** Whether most of its nodes leave it unanswered, and no log still leases to it. */
  public boolean isCutOff() {
    return 2 * routes.nodes().stream().filter(links::isUnusable).count() > routes.nodes().size()
        && inbox.logsUnleasedFor(LeaderSearch.LOCATE_NANOS).equals(inbox.logs());
  }

  private Problem deleted() {
    return new Problem(
        Problem.Code.UNKNOWN_GROUP, "group " + spec.group() + " or its topic was deleted");
  }

  private void join(Result.TopicMap map, Result.Joinable group, Runnable joined) {
    if (!stopped) {
      topicId = map.topic();
      groupFirstId = group.firstId();
      links.bindTo(spec.topic(), map, this::onRediscovered);
      routes.setSample(map.routes().nodes());
      utilisation.start(loop.nanos());
      checkGroupAt = loop.nanos() + Limits.LEASE_NANOS;
      tick();
      joined.run();
    }
  }

  private void onRediscovered(Routes found) {
    routes.widen();
    routes.setSample(NodeRanking.first(routes.wanted(), found.nodes(), spec.id()));
  }

  public void setPaused(boolean value) {
    paused = value;
    tellAll();
    if (paused) {
      inbox.revokeAll();
    }
  }

  /** Returns every slice, and stops once the messages that it has begun are handled. */
  public void leave() {
    leaving = true;
    setPaused(true);
    if (routes.nodes().isEmpty()) {
      abort();
    }
  }

  public void abort() {
    stop(reasonToLeave);
  }

  private void stop(Optional<Problem> problem) {
    if (!stopped) {
      stopped = true;
      links.close();
      inbox.close();
      inbox.stopAll();
      owner.onStopped(problem);
    }
  }

  @Override
  public void onReply(Link link, Reply reply) {
    if (reply instanceof Reply.Deliver deliver) {
      int bytes = deliver.page().items().length;
      if (bytes == 0 || owner.hasRoomFor(bytes)) {
        inbox.deliver(deliver);
      }
      owner.wake();
    } else if (reply instanceof Reply.Lease lease) {
      inbox.lease(link.node(), lease);
      if (!lease.grants().isEmpty()) {
        routes.setReplicas(Ids.logOf(lease.grants().get(0)), lease.replicas());
      }
      tellAllIfNews(status()); // Before other leaders count on room that it no longer has.
      owner.wake();
    } else if (reply instanceof Reply.Assign assign) {
      inbox.assign(link.node(), assign);
      if (paused) {
        inbox.revokeAll();
      }
      tellSoon(link.node());
    } else if (reply instanceof Reply.OutputsTaken taken) {
      inbox.onOutputsTaken(taken);
      taken.problem().filter(it -> it.code() != Problem.Code.UNAVAILABLE).ifPresent(this::leaveFor);
      owner.wake();
    } else if (reply instanceof Reply.Revoke revoke) {
      inbox.revoke(link.node(), revoke.grant());
    } else if (reply instanceof Reply.Nodes news && news.version() >= nodesVersion) {
      nodesVersion = news.version();
      if (routes.setSample(news.nodes())) {
        tellAll();
      }
    } else if (reply instanceof Reply.SampleSize size) {
      routes.onAdvice(link.node(), size.nodes());
    } else if (reply instanceof Reply.Located located) {
      located.routes().logs().forEach(it -> routes.addReplicas(it.log(), located.routes().nodes()));
    } else if (reply instanceof Reply.Welcome && toldAt.containsKey(link.node())) {
      search.tellOfCalls(link); // Its first status went before the format was agreed.
    } else if (reply instanceof Reply.NoSuchGroup) {
      toldAt.remove(link.node());
      checkGroup();
    } else if (reply instanceof Reply.Goodbye goodbye && links.isRefusedByMajority()) {
      stop(Optional.of(goodbye.problem()));
    }
  }

  /**
   * A node that does not know the group may only be behind. So the worker stops only if the
   * controller agrees.
   */
  private void checkGroup() {
    if (loop.nanos() < checkGroupAt) {
      return;
    }
    checkGroupAt = loop.nanos() + Limits.LEASE_NANOS;
    Contact anyNode = contact.withSeeds(links.addresses());
    Call.start(
        host,
        anyNode,
        new Operation.DescribeCluster(true),
        Limits.LEASE_NANOS,
        result -> {
          if (result instanceof Result.Cluster cluster) {
            stopUnlessGroupIsIn(cluster.view());
          }
        });
  }

  private void stopUnlessGroupIsIn(ClusterView view) {
    Optional<GroupInfo> group =
        view.groups().stream()
            .filter(it -> it.topic() == topicId && it.firstId() == groupFirstId)
            .findAny();
    if (group.isEmpty()) {
      leaveFor(deleted());
    } else if (group.get().isOvertaken()) {
      leaveFor(new Problem(Problem.Code.OVERTAKEN, group.get().overtakenMessage()));
    }
  }

  /** It reports until its calls have ended, so that a group that replaces this one waits. */
  private void leaveFor(Problem problem) {
    reasonToLeave = Optional.of(problem);
    inbox.close();
    inbox.stopAll();
    leave();
  }

  @Override
  public void onLost(Link link) {
    toldAt.remove(link.node());
    routes.onLost(link.node());
  }

  private void tick() {
    if (stopped) {
      return;
    } else if (leaving && inbox.size() == 0) {
      loop.execute(this::abort); // Behind the last of the returns.
      return;
    }
    long now = loop.nanos();
    utilisation.sample(inbox.read(), now);
    carrying = links.isCarrying();
    if (carrying) {
      inbox.onSlowReply();
    }
    inbox.tidy();
    stuckNanos = inbox.isStuck() ? stuckNanos + TICK_NANOS : 0;
    if (!leaving && stuckNanos > Math.max(HUNG_NANOS, spec.limits().timeoutNanos())) {
      leaveFor(HUNG); // Only the end of its process can end those calls.
    }
    Set<Integer> leaders = inbox.leaders();
    updateRoutes(leaders, now);
    Request.Status status = status();
    tellAllIfNews(status);
    for (int node : routes.nodes()) {
      long since = now - toldAt.getOrDefault(node, now - IDLE_STATUS_NANOS);
      if (since >= IDLE_STATUS_NANOS || (since >= STATUS_NANOS && leaders.contains(node))) {
        tell(node, status);
      }
    }
    owner.wake();
    long last = ++ticks;
    loop.schedule(
        TICK_NANOS,
        () -> {
          if (last == ticks) {
            tick();
          }
        });
  }

  private void updateRoutes(Set<Integer> leaders, long now) {
    leaders.forEach(routes::need);
    routes.keepOnly(inbox.logs());
    toldAt.keySet().retainAll(routes.nodes());
    if (routes.resize()) {
      tellAll();
    }
    search.tick(now);
  }

  /** Ticks now if a tick is long overdue: a loop that ran out of memory may have lost its timer. */
  public void keepTicking() {
    if (ticks > 0 && loop.nanos() - utilisation.sampledAt() > IDLE_STATUS_NANOS) {
      tick();
    }
  }

  private void tellAllIfNews(Request.Status status) {
    if (broadcast == null
        || (isNews(status)
            && status.stampNanos() - broadcast.stampNanos()
                >= NEWS_NANOS_PER_NODE * routes.nodes().size())) {
      tellAll();
    }
  }

  private boolean isNews(Request.Status status) {
    return status.taking() != broadcast.taking()
        || status.health() != broadcast.health()
        || status.slices() != broadcast.slices()
        || (broadcast.costNanos() == 0 && status.costNanos() > 0)
        || status.oldestGroup() != broadcast.oldestGroup()
        || Math.abs(
                Math.max(status.busy(), status.load())
                    - Math.max(broadcast.busy(), broadcast.load()))
            >= NEWSWORTHY_BUSY
        || Math.abs(status.load() - broadcast.load()) >= NEWSWORTHY_BUSY / 2;
  }

  private Request.Status status() {
    long costNanos = inbox.costNanos();
    Utilisation.Reading reading = inbox.read();
    return new Request.Status(
        topicId,
        spec.group(),
        spec.id(),
        name,
        loop.nanos(),
        !paused && !inbox.isStuck(),
        inbox.health(),
        costNanos,
        utilisation.busy(),
        reading.all().load(costNanos),
        reading.all().slices(),
        inbox.oldestGroup(),
        inbox.creditBytes(),
        groupFirstId,
        routes.sampled(),
        routes.wanted(),
        utilisation.surge(reading.surges(), costNanos));
  }

  private void tellAll() {
    broadcast = status();
    routes.nodes().forEach(node -> tell(node, broadcast));
  }

  /**
   * Once for all the assignments that have come together, since a status goes through every slice.
   */
  private void tellSoon(int node) {
    if (toTell.add(node)) {
      loop.execute(
          () -> {
            toTell.remove(node);
            tell(node, status());
          });
    }
  }

  private void tell(int node, Request.Status status) {
    links.seekBetterLink(node);
    Link link = links.to(node);
    if (link != null) {
      toldAt.put(node, status.stampNanos());
      link.send(routes.samples(node) ? status : status.unsampled());
      search.tellOfCalls(link);
      if (carrying && inbox.holdsFrom(node)) {
        link.send(new Request.Receiving());
      }
      link.probeIfSilentFor(inbox.holdsFrom(node) ? 2 * STATUS_NANOS : IDLE_LINK_NANOS);
    }
  }

  private void report(int node, Request request) {
    if (broadcast != null && broadcast.costNanos() == 0 && inbox.costNanos() > 0) {
      tellAllIfNews(status()); // No backlog can be shared out until its cost is known.
    }
    Link link = links.to(node);
    if (link != null && request instanceof Request.Outputs && link.format() < Output.FORMAT) {
      if (link.wasWelcomed()) {
        link.abandon(); // Its node had yet to hear of the upgrade. They are sent again.
      }
    } else if (link != null) {
      routes.need(node);
      // A new connection must say whose it is, and a failure is judged by the worker's health.
      if (!toldAt.containsKey(node) || request instanceof Request.Failed) {
        tell(node, status());
      }
      link.send(request);
    }
  }
}
