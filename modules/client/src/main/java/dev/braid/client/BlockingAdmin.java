package dev.braid.client;

import static dev.braid.client.AdminResults.await;
import static dev.braid.client.AdminResults.expect;
import static dev.braid.client.AdminResults.interrupted;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.client.core.Founder;
import dev.braid.client.core.IdleLinks;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.LogState;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicChanges;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** Makes each operation a {@link Call}, and waits for it. */
final class BlockingAdmin implements Admin {
  private static final Duration INSPECT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(2);

  /** For so long after a call to a leader has failed, other nodes carry the next ones. */
  private static final Duration DETOUR = Duration.ofMinutes(1);

  private final Map<Integer, Long> failedLeaders = new ConcurrentHashMap<>();
  private final IdleLinks idle = new IdleLinks();
  private final Host host;
  private final Contact contact;
  private final Duration timeout;
  private final SealsByHand seals;

  /** Those under way, which whoever stops the loop must end. */
  private final Set<Consumer<Result>> operations;

  BlockingAdmin(Host host, Contact contact, Duration timeout, Set<Consumer<Result>> operations) {
    this.operations = operations;
    this.host = host;
    this.contact = contact;
    this.timeout = timeout;
    this.seals = new SealsByHand(it -> await(start(contact, it, timeout)), this::cluster, timeout);
  }

  @Override
  public ClusterView cluster() {
    return describe(true);
  }

  @Override
  public ClusterView cachedCluster() {
    return describe(false);
  }

  @Override
  public ClusterView cachedCluster(ClusterView view, int node) {
    var describe = new Operation.DescribeCluster(false);
    Result result = await(start(only(addressOf(view, node)), describe, LEADER_TIMEOUT));
    return expect(result, Result.Cluster.class).view();
  }

  @Override
  public List<NodeReport> inspect(ClusterView view) {
    List<CompletableFuture<Result>> answers =
        view.nodes().stream()
            // Of any cluster or none: a report names its own, and health tells of such nodes.
            .map(node -> new Contact(List.of(node.info().address()), contact.token()))
            .map(node -> start(node, new Operation.Inspect(), INSPECT_TIMEOUT))
            .toList();
    List<Result> results = answers.stream().map(AdminResults::await).toList();
    if (results.stream().noneMatch(Result.Report.class::isInstance)) {
      for (Result result : results) {
        if (Result.problemOf(result).code() == Problem.Code.DENIED) {
          throw new BraidException(Result.problemOf(result));
        }
      }
    }
    return results.stream()
        .filter(Result.Report.class::isInstance)
        .map(result -> ((Result.Report) result).report())
        .filter(report -> !report.isForeignTo(view))
        .toList();
  }

  @Override
  public boolean foundCluster(int nodes) {
    try {
      expect(
          await(
              start(end -> Founder.start(host, contact, nodes, Waits.nanos(timeout), end)::cancel)),
          Result.Done.class);
      return true;
    } catch (BraidException e) {
      if (e.code() != Problem.Code.ALREADY_EXISTS) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void createTopic(String topic, int lanes, TopicSettings settings) {
    call(new Operation.CreateTopic(topic, lanes, settings), Result.Done.class);
  }

  @Override
  public void alterTopic(String topic, TopicChanges changes) {
    call(new Operation.AlterTopic(topic, changes), Result.Done.class);
  }

  @Override
  public void createPartitions(String topic, int partitions, Partitioner by) {
    call(new Operation.CreatePartitions(topic, partitions, by), Result.Done.class);
  }

  @Override
  public void deleteTopic(String topic) {
    call(new Operation.DeleteTopic(topic), Result.Done.class);
  }

  @Override
  public void deleteTopicIfRead(String topic) {
    call(new Operation.DeleteTopic(topic, true), Result.Done.class);
  }

  @Override
  public void ensureGroup(String topic, String group, GroupSettings settings) {
    requireUnlikeAMirrors(group, settings);
    call(new Operation.EnsureGroup(topic, group, settings), Result.Done.class);
  }

  static void requireUnlikeAMirrors(String group, GroupSettings settings) {
    if (!settings.strict() && group.matches("mirror-[0-9a-f]{8}")) {
      throw new IllegalArgumentException(
          "a relaxed group called "
              + group
              + " would be taken for a mirror's: choose another name");
    }
  }

  @Override
  public void ensureRelaxed(String topic, String group, long startMillis) {
    GroupSettings relaxed = new GroupSettings(startMillis, false);
    call(new Operation.EnsureGroup(topic, group, relaxed), Result.Done.class);
  }

  @Override
  public void seekGroup(String topic, String group, long startMillis) {
    call(new Operation.SeekGroup(topic, group, startMillis), Result.Done.class);
  }

  @Override
  public void seekGroup(String topic, String group, Duration age) {
    long ageMillis = GroupSettings.DEFAULT.withAge(age).ageMillis();
    call(
        new Operation.SeekGroup(topic, group, GroupSettings.BEGINNING, ageMillis, 0),
        Result.Done.class);
  }

  @Override
  public void deleteGroup(String topic, String group) {
    call(new Operation.DeleteGroup(topic, group), Result.Done.class);
  }

  @Override
  public void deleteGroupIfRead(String topic, String group) {
    call(new Operation.DeleteGroup(topic, group, true), Result.Done.class);
  }

  @Override
  public void setDeadLetters(String topic, String group, String deadLetterTopic, int attempts) {
    call(new Operation.SetDeadLetters(topic, group, deadLetterTopic, attempts), Result.Done.class);
  }

  @Override
  public void skipMessage(long lane, int group, MessageId id) {
    call(new Operation.SkipMessage(lane, group, id), Result.Done.class);
  }

  @Override
  public void deadLetterMessage(long lane, int group, MessageId id) {
    call(new Operation.DeadLetterMessage(lane, group, id), Result.Done.class);
  }

  @Override
  public void releaseSubKey(long lane, int group, long parked, long from) {
    call(new Operation.ReleaseSubKey(lane, group, parked, from), Result.Done.class);
  }

  @Override
  public void limitGroup(String topic, String group, Optional<Duration> maxLag) {
    long millis = maxLag.map(Duration::toMillis).orElse(RetentionHold.UNLIMITED.maxLagMillis());
    call(new Operation.LimitGroup(topic, group, millis), Result.Done.class);
  }

  @Override
  public void passStuck(String topic, String group, boolean on) {
    call(new Operation.PassStuck(topic, group, on), Result.Done.class);
  }

  @Override
  public void splitKey(String topic, String key, int ways, Instant until) {
    var split = new Operation.SplitKey(topic, key, ways, until.toEpochMilli());
    long limit = Waits.nanos(timeout);
    // That leader can then name the key in its split. It passes the call on to the controller.
    CompletableFuture<Result> result =
        leaderOf(topic, key)
            .map(
                first ->
                    start(end -> Call.startAt(first, host, contact, split, limit, end)::cancel))
            .orElseGet(() -> start(contact, split, timeout));
    expect(await(result), Result.Done.class);
  }

  /** Of the key's first lane, if that node is listed as up. */
  private Optional<Address> leaderOf(String topic, String key) {
    ClusterView view = cachedCluster();
    return view.topic(topic).stream()
        .flatMap(it -> view.openLanes(it.id()).stream())
        .filter(lane -> lane.range().overlaps(Range.ofKey(key)))
        .flatMap(lane -> view.log(lane.log()).stream())
        .flatMap(log -> view.nodes().stream().filter(it -> it.id() == log.leader() && it.up()))
        .map(node -> node.info().address())
        .findFirst();
  }

  @Override
  public void releaseKey(String topic, String key) {
    call(new Operation.ReleaseKey(topic, key), Result.Done.class);
  }

  @Override
  public void splitLane(long lane, int ways) {
    seals.split(lane, ways);
  }

  @Override
  public void mergeLanes(List<Long> lanes) {
    seals.merge(lanes);
  }

  @Override
  public Page readLane(long lane, Range range, long offset) {
    return call(new Operation.ReadLane(lane, range, offset), Result.Messages.class).page();
  }

  @Override
  public LaneExtent locateTimes(long lane, long fromMillis, long toMillis) {
    return call(new Operation.LocateTimes(lane, fromMillis, toMillis), Result.Extent.class)
        .extent();
  }

  @Override
  public long dateCopies(long lane) {
    return call(new Operation.DateCopies(lane), Result.LastCopy.class).millis();
  }

  @Override
  public Page searchLane(long lane, Range range, long from, long to) {
    return call(new Operation.SearchLane(lane, range, from, to), Result.Messages.class).page();
  }

  @Override
  public void importNumbers(long lane, PassedNames names) {
    call(new Operation.ImportNumbers(lane, names), Result.Written.class);
  }

  @Override
  public long importRecords(long lane, long offset, List<byte[]> records) {
    return call(new Operation.ImportRecords(lane, offset, records), Result.Messages.class)
        .page()
        .to();
  }

  @Override
  public void finishRestore(String topic, int id) {
    call(new Operation.FinishRestore(topic, id), Result.Done.class);
  }

  @Override
  public void setRole(TopicInfo topic, TopicRole role, int tag) {
    call(new Operation.SetRole(topic.name(), topic.id(), role, tag), Result.Done.class);
  }

  @Override
  public void followGroup(
      String standby, String group, int source, boolean strict, boolean deleted) {
    call(new Operation.FollowGroup(standby, group, source, strict, deleted), Result.Done.class);
  }

  @Override
  public void writeStandby(ClusterView view, long lane, String standby, List<StandbyWrite> writes) {
    callLeader(view, new Operation.WriteStandby(lane, standby, writes), Result.Written.class);
  }

  @Override
  public LogState inspectLanes(ClusterView view, int log, int topic) {
    var inspect = new Operation.InspectLanes(Ids.of(0, log), topic);
    return callLeader(view, inspect, Result.LaneStates.class).log();
  }

  @Override
  public List<byte[]> exportNumbers(ClusterView view, int log, int topic) {
    List<byte[]> pages = new ArrayList<>();
    long from = 0;
    do {
      var export = new Operation.ExportNumbers(Ids.of(0, log), topic, from);
      Result.Numbers page = callLeader(view, export, Result.Numbers.class);
      pages.add(page.rows());
      from = page.next();
    } while (from != 0);
    return pages;
  }

  @Override
  public Result.Names exportNames(ClusterView view, int log, int topic, long from) {
    var export = new Operation.ExportNames(Ids.of(0, log), topic, from);
    return callLeader(view, export, Result.Names.class);
  }

  private <T extends Result> T callLeader(
      ClusterView view, Operation.OnLane operation, Class<T> type) {
    int leader = view.log(Ids.logOf(operation.lane())).map(LogInfo::leader).orElse(Ids.NO_NODE);
    Map<Integer, Address> others = new TreeMap<>();
    view.nodes().stream()
        .filter(it -> it.up())
        .forEach(it -> others.put(it.id(), it.info().address()));
    Address address = others.remove(leader);
    Long failedAt = failedLeaders.get(leader);
    boolean goesRound =
        address != null
            && !others.isEmpty()
            && failedAt != null
            && System.nanoTime() - failedAt < DETOUR.toNanos();
    Result result =
        await(
            goesRound
                ? startRound(address, contact.withSeeds(List.copyOf(others.values())), operation)
                : start(address == null ? contact : only(address), operation, LEADER_TIMEOUT));
    if (result instanceof Result.Failed it && it.problem().code() == Problem.Code.UNAVAILABLE) {
      // Its caller tries again, and that goes the other way.
      if (goesRound) {
        failedLeaders.remove(leader);
      } else {
        failedLeaders.put(leader, System.nanoTime());
      }
    }
    return expect(result, type);
  }

  private CompletableFuture<Result> startRound(
      Address leader, Contact others, Operation operation) {
    long limit = Waits.nanos(LEADER_TIMEOUT);
    return start(end -> Call.start(host, others, operation, limit, end).avoiding(leader)::cancel);
  }

  @Override
  public void drainNode(int node, boolean draining) {
    call(new Operation.DrainNode(node, draining), Result.Done.class);
  }

  @Override
  public void dismissFolder(Address address) {
    call(new Operation.DismissFolder(address), Result.Done.class);
  }

  @Override
  public void raiseFormat(int format) {
    call(new Operation.RaiseFormat(format), Result.Done.class);
  }

  @Override
  public void vouch(Address node, String reason) {
    vouchAt(node, new Operation.Vouch(0, Ids.NO_NODE, reason));
  }

  @Override
  public void vouch(int node, String reason) {
    ClusterView view = cachedCluster();
    vouchAt(addressOf(view, node), new Operation.Vouch(view.clusterId(), node, reason));
  }

  private static Address addressOf(ClusterView view, int node) {
    return view.nodes().stream()
        .filter(status -> status.id() == node)
        .map(status -> status.info().address())
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("node " + node + " is not known; give its address"));
  }

  private void vouchAt(Address address, Operation.Vouch vouch) {
    expect(await(start(only(address), vouch, timeout)), Result.Done.class);
  }

  @Override
  public void close() {
    // Its connections close by themselves.
  }

  private ClusterView describe(boolean current) {
    ClusterView view = call(new Operation.DescribeCluster(current), Result.Cluster.class).view();
    contact.learnSpares(view.nodes().stream().map(it -> it.info().address()).toList());
    return view;
  }

  private Contact only(Address node) {
    return contact.withSeeds(List.of(node));
  }

  /** The principal under which this client would produce to the topic. */
  String producerOf(String topic) {
    return call(new Operation.IdentifyProducer(topic), Result.Principal.class).name();
  }

  private <T extends Result> T call(Operation operation, Class<T> type) {
    return expect(await(start(contact, operation, timeout)), type);
  }

  private CompletableFuture<Result> start(Contact nodes, Operation operation, Duration limit) {
    return start(end -> Call.start(host, nodes, idle, operation, Waits.nanos(limit), end)::cancel);
  }

  /** The exchange is given its callback, and returns what cancels it. */
  private CompletableFuture<Result> start(Function<Consumer<Result>, Runnable> exchange) {
    Waits.requireOff(host.loop(), "an admin's operation");
    if (Thread.currentThread().isInterrupted()) {
      throw interrupted("interrupted before the operation began");
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    Consumer<Result> end = result::complete;
    operations.add(end);
    var unused = result.whenComplete((answer, cancelled) -> operations.remove(end));
    host.loop().execute(() -> cancelWith(result, exchange.apply(end)));
    return result;
  }

  /** Or a delete that its caller has given up could be carried out long afterwards. */
  private void cancelWith(CompletableFuture<Result> result, Runnable cancel) {
    var unused =
        result.exceptionally(
            cancelled -> {
              host.loop().execute(cancel);
              return null;
            });
  }
}
