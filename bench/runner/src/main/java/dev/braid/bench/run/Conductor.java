package dev.braid.bench.run;

import dev.braid.bench.check.Backlog;
import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Noise;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.Plan;
import dev.braid.bench.load.RunClock;
import dev.braid.bench.load.Status;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Leads a run: readies the cluster, lets the faults loose, and says when each phase is over. */
final class Conductor implements AutoCloseable {
  private static final long TICK = 500 * Time.MILLISECOND;
  private static final long DRAIN = 120 * Time.SECOND;
  private static final long REREAD = 1_800 * Time.SECOND;

  /** How long nothing must arrive, once exactly as much has been delivered as was acknowledged. */
  private static final long SHORT_SILENCE = 1_500 * Time.MILLISECOND;

  /**
   * The same when counts cannot tell, for redeliveries or retention: more than a failover and a
   * lease.
   */
  private static final long LONG_SILENCE = 10 * Time.SECOND;

  private final Workload workload;
  private final Setup setup;
  private final Target target;
  private final Watcher watcher;
  private final Peers peers;
  private final List<String> problems = new CopyOnWriteArrayList<>();
  private final Brokers brokers;
  private final Control control;
  private volatile Nemesis nemesis;
  private Observer observer;
  private Plan plan;
  private Agents agents;
  private RunClock clock;
  private Status status = Status.NONE;

  private Double brokerCpuSeconds;
  private Long packets;
  private Long diskBytes;
  private Long peakBytes;
  private long drainedAt;
  private Map<String, Long> firstCounts;
  private CompletableFuture<Map<String, Long>> measuredCounts;
  private Timeline.Counts counts;

  /** Null unless some machine has asked to stop. */
  private Timeline.Stop stop;

  Conductor(
      Workload workload,
      Setup setup,
      Target target,
      Workspace workspace,
      Peers peers,
      Watcher watcher) {
    this.workload = workload;
    this.setup = setup;
    this.target = target;
    this.peers = peers;
    this.watcher = watcher;
    brokers =
        setup.outside() != null
            ? new OutsideBrokers(setup.outside(), peers)
            : new Fleet(
                workspace,
                target.servers(workload, workspace.root()),
                workload.cluster().brokers(),
                workload.seed(),
                this::onLogLine);
    if (brokers instanceof OutsideBrokers outside
        && workload.faults().stream().anyMatch(fault -> fault.trigger() != null)) {
      outside.watch(workspace, this::onLogLine);
    }
    control = target.control(brokers.endpoint());
  }

  private void onLogLine(String line) {
    if (nemesis != null) {
      Sealing.parse(line).ifPresent(nemesis::onSealing);
    }
  }

  Plan prepare() {
    watcher.announce(
        "forming a cluster of " + workload.cluster().brokers() + " " + target.name() + " brokers");
    CompletableFuture<Void> prepared =
        CompletableFuture.runAsync(
            () -> control.prepare(workload), task -> Thread.ofPlatform().daemon().start(task));
    while (!prepared.isDone()) {
      brokers
          .reviveCrashed()
          .forEach(words -> prepared.completeExceptionally(new IllegalStateException(words)));
      Time.sleep(50 * Time.MILLISECOND);
    }
    prepared.join();
    brokers.console().ifPresent(url -> watcher.announce("watch it in the console: " + url));
    observer = new Observer(control);
    List<Span> lanes =
        observer.latest().lineage().roots().stream().map(Lineage.Lane::range).toList();
    plan = Plan.of(workload, target, brokers.endpoint(), lanes, peers.count());
    observer.watch(plan.hotKeys());
    watcher.announce("connecting " + workload.producers().count() + " producers");
    return plan;
  }

  /** Returns when the producers are due to stop. */
  void conduct(Agents started, RunClock runClock) {
    agents = started;
    clock = runClock;
    firstCounts = control.counts();

    nemesis = new Nemesis(plan, clock, brokers, agents, observer, problems);
    if (workload.hasFault(Fault.Action.ROLLBACK)) {
      at(-Math.min(2, workload.warmupSeconds() / 4), brokers::backUp);
    }
    Double splittingFrom = workload.topic().splittingFromSeconds();
    if (splittingFrom != null && splittingFrom < workload.durationSeconds() + Time.seconds(DRAIN)) {
      at(splittingFrom, control::startSplitting);
    }
    if (setup.chaos()) {
      Thread.ofPlatform()
          .name("chaos")
          .daemon()
          .start(
              () -> new Chaos(workload, nemesis, observer, clock).run().ifPresent(problems::add));
    } else {
      workload.faults().forEach(nemesis::arm);
    }
    watchUntil("warm-up", 0);
    CompletableFuture<Map<String, Long>> countsBefore = countSoon();
    Double before = brokers.cpuSeconds();
    Long packetsBefore = brokers.areLocal() ? NoiseProbe.loopbackPackets() : null;
    watchUntil("running", Time.ofSeconds(workload.durationSeconds()));
    brokerCpuSeconds = before == null ? null : brokers.cpuSeconds() - before;
    packets = packetsBefore == null ? null : NoiseProbe.loopbackPackets() - packetsBefore;
    measuredCounts = countsBefore.thenCombine(countSoon(), Conductor::increase);
  }

  private CompletableFuture<Map<String, Long>> countSoon() {
    if (stop != null) {
      // The cluster may be down, and the producers go on until this returns.
      return CompletableFuture.completedFuture(control.counts());
    }
    return CompletableFuture.supplyAsync(
        () -> {
          var _ = observer.look();
          return control.counts();
        },
        Thread::startVirtualThread);
  }

  static Map<String, Long> increase(Map<String, Long> before, Map<String, Long> after) {
    Map<String, Long> increase = new TreeMap<>(after);
    increase.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
    increase.values().removeIf(count -> count <= 0);
    return increase;
  }

  private void at(double seconds, Runnable task) {
    nemesis.inBackground(
        () -> {
          clock.sleepUntil(Time.ofSeconds(seconds));
          task.run();
        });
  }

  private void watchUntil(String phase, long end) {
    while (clock.now() < end && stop == null) {
      clock.sleepUntil(Math.min(end, clock.now() + TICK));
      watch(phase);
    }
  }

  private void watch(String phase) {
    agents.requireAlive();
    List<Run.Progress> all = peers.gather("status", Run.Progress.class);
    if (all.stream().anyMatch(Run.Progress::wantsToStop)) {
      stop = new Timeline.Stop(clock.now(), phase.equals(Watcher.Moment.REREADING));
      watcher.announce("stopping early, to judge the history so far");
      return;
    }
    brokers
        .reviveCrashed()
        .forEach(words -> problems.add("at " + Time.show(clock.now()) + ", " + words));
    status = all.stream().map(Run.Progress::status).reduce(Status.NONE, Status::plus);
    watcher.show(
        new Watcher.Moment(plan, phase, clock.now(), status, observer.latest(), nemesis.strikes()));
  }

  /** Waits for every answer, and for every group to have read everything. False if stopped. */
  boolean drain() {
    List<Integer> groups = IntStream.range(0, workload.groups().size()).boxed().toList();
    boolean mayExpire =
        workload.topic().retentionSeconds() != null
            && workload.groups().stream().anyMatch(group -> group.startAtSeconds() != null);
    long lastBacklog = Backlog.of(workload).stream().mapToLong(Backlog::until).max().orElse(0);
    awaitSilence(
        "draining",
        groups,
        Math.max(clock.now(), lastBacklog) + DRAIN,
        () ->
            status.sending() == 0
                && status.settled() == status.sent()
                && nemesis.underWay() == 0
                && clock.now() > lastBacklog
                && (mayExpire || hasAllBeenDelivered(groups)));
    for (Fault fault : nemesis.disarm()) {
      if (mustStrikeAll()) {
        problems.add("a trigger never fired: " + fault.trigger());
      }
    }
    drainedAt = clock.now();
    for (Fault fault : workload.faults()) {
      if (stop == null
          && fault.atSeconds() != null
          && Time.ofSeconds(fault.atSeconds()) > drainedAt) {
        problems.add("the run was over before its fault at " + fault.atSeconds() + " s");
      }
    }
    Long onAllDisks = brokers.diskBytes();
    diskBytes = onAllDisks == null ? null : onAllDisks / observer.latest().replicas();
    peakBytes = brokers.peakBytes();
    counts =
        new Timeline.Counts(
            measuredCounts.join(), increase(firstCounts, control.counts()), observer.traces(clock));
    return stop == null;
  }

  private boolean mustStrikeAll() {
    return !setup.chaos() && stop == null;
  }

  /** Waits for a fresh group to have read the whole topic again. */
  long reread() {
    List<Integer> group = List.of(workload.groups().size());
    long began = clock.now();
    awaitSilence(
        Watcher.Moment.REREADING,
        group,
        began + REREAD,
        () -> hasAllBeenDelivered(group) || clock.now() > began + 2 * LONG_SILENCE);
    if (stop == null) {
      var _ = observer.look();
    }
    return clock.now();
  }

  private boolean hasAllBeenDelivered(List<Integer> groups) {
    return groups.stream().allMatch(group -> status.deliveredTo(group) >= status.acked());
  }

  private void awaitSilence(
      String phase, List<Integer> groups, long deadline, BooleanSupplier due) {
    for (long heard = clock.now(); clock.now() < deadline && stop == null; ) {
      Status before = status;
      watchUntil(phase, clock.now() + TICK);
      if (groups.stream().anyMatch(group -> status.deliveredTo(group) != before.deliveredTo(group))
          || !due.getAsBoolean()) {
        heard = clock.now();
      }
      boolean exact =
          groups.stream().allMatch(group -> status.deliveredTo(group) == status.acked());
      long silence = exact ? SHORT_SILENCE : observer.latest().hasUnread() ? DRAIN : LONG_SILENCE;
      if (clock.now() - heard >= silence) {
        return;
      }
    }
  }

  Timeline timeline(List<Run.Ending> endings, long rereadEndedAt, List<String> notes) {
    Status total = endings.stream().map(Run.Ending::status).reduce(Status.NONE, Status::plus);
    if (total.faults() < nemesis.clientFaults() && mustStrikeAll()) {
      problems.add(
          "of "
              + nemesis.clientFaults()
              + " faults on clients, only "
              + total.faults()
              + " were carried out");
    }
    Map<Integer, Noise> noise = new TreeMap<>();
    endings.forEach(
        ending -> ending.noise().forEach(it -> noise.merge(it.second(), it, Noise::worst)));
    Optional<Clients.Routing> routing = Optional.ofNullable(total.routing());
    Timeline.Totals totals =
        new Timeline.Totals(
            total.sent(),
            total.ackedBytes(),
            routing.map(Clients.Routing::mapFetches).orElse(null),
            routing.map(Clients.Routing::redirects).orElse(null),
            brokerCpuSeconds,
            endings.stream().mapToDouble(Run.Ending::cpuSeconds).sum(),
            packets,
            diskBytes,
            peakBytes);
    return new Timeline(
        workload,
        target.name(),
        target.salts(),
        plan.keys(),
        observer.lineage(clock),
        observer.neighbours(),
        nemesis.strikes(),
        nemesis.outages(),
        drainedAt,
        rereadEndedAt,
        endings.stream().mapToLong(Run.Ending::clockError).max().orElse(0),
        totals,
        List.copyOf(noise.values()),
        notes,
        List.copyOf(problems),
        counts,
        stop);
  }

  @Override
  public void close() {
    if (observer != null) {
      observer.close();
    }
    control.close();
  }
}
