package dev.braid.bench.run;

import dev.braid.bench.check.CatchUps;
import dev.braid.bench.check.Checker;
import dev.braid.bench.check.Tally;
import dev.braid.bench.driver.Target;
import dev.braid.bench.driver.Targets;
import dev.braid.bench.history.History;
import dev.braid.bench.history.Noise;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.Instruction;
import dev.braid.bench.load.Plan;
import dev.braid.bench.load.RunClock;
import dev.braid.bench.load.Status;
import dev.braid.bench.report.Report;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * One machine's part in running a workload, from an empty folder to a checked report. Every machine
 * goes through the same steps; where one must decide, the first does, through its {@link
 * Conductor}.
 */
public final class Run {
  /** Time for every machine to hear of the start. */
  private static final long NOTICE = 700 * Time.MILLISECOND;

  /** What a machine knows at the end, beyond its history. */
  record Ending(Status status, double cpuSeconds, long clockError, List<Noise> noise) {}

  /** What a machine says of itself during the run. */
  record Progress(Status status, boolean wantsToStop) {}

  private final Workload workload;
  private final Setup setup;
  private final Watcher watcher;
  private final Target target;
  private final List<String> notes = new ArrayList<>();

  public Run(Workload asked, Setup setup, Watcher watcher) {
    this.setup = setup;
    this.watcher = watcher;
    target = Targets.find(setup.target());
    workload = target.fit(asked, notes);
    if (setup.outside() != null && workload.cluster().tls() && System.getenv("BENCH_TLS") == null) {
      throw new WorkloadException(
          "for TLS to a cluster that it did not start, the run needs BENCH_TLS=FOLDER, as made by"
              + " 'braid credentials'");
    }
    for (Fault fault : setup.outside() == null ? List.<Fault>of() : workload.faults()) {
      if (fault.trigger() != null && setup.outside().faultProgram() == null) {
        throw new WorkloadException(
            "to see the seals of a cluster that it did not start, the run needs --fault-program");
      } else if (!fault.aim().victim().isClient() && setup.outside().faultProgram() == null) {
        throw new WorkloadException(
            "to "
                + fault.action().word()
                + " brokers of a cluster that it did not start, the run needs --fault-program");
      }
    }
  }

  /** A signal ends it at once. */
  public Optional<Report> execute() throws IOException {
    return execute(new EarlyStop(false));
  }

  /** Returns the report on the first machine, and nothing on the others. */
  public Optional<Report> execute(EarlyStop stop) throws IOException {
    Setup.Outside outside = setup.outside();
    try (Workspace workspace =
            new Workspace(setup.data(), setup.history(), setup.jvmFlags(), stop);
        Peers peers =
            outside == null
                ? new Peers(List.of(), 0)
                : new Peers(outside.peers(), outside.share())) {
      try {
        return playAndCheck(workspace, peers, stop);
      } catch (IOException | RuntimeException e) {
        peers.fail(e);
        throw e;
      }
    }
  }

  private Optional<Report> playAndCheck(Workspace workspace, Peers peers, EarlyStop stop)
      throws IOException {
    Timeline timeline;
    try (Conductor conductor =
        peers.leads() ? new Conductor(workload, setup, target, workspace, peers, watcher) : null) {
      timeline = play(workspace, peers, conductor, stop);
    }
    peers.post("finished", () -> true); // The hosts of bench/spread may stop their brokers.
    workspace.stopProcesses();
    timeline.save(workspace.history());
    watcher.announce("checking " + timeline.totals().sent() + " messages");
    return check(timeline, new History(List.of(workspace.history())), peers);
  }

  private Timeline play(Workspace workspace, Peers peers, Conductor conductor, EarlyStop stop)
      throws IOException {
    Plan plan = peers.decide("plan", Plan.class, () -> conductor.prepare());
    Agents agents = new Agents(workspace, plan, peers.share(), peers.count());
    agents.awaitConnected();
    Peers.Offset offset = peers.measureOffset();
    peers.post("status", () -> new Progress(agents.status(), stop.isAsked()));
    RunClock clock =
        new RunClock(
            peers.decide("origin", Long.class, () -> chooseOrigin(peers)) - offset.nanos());
    stop.arm();
    agents.tell(Instruction.of(Instruction.Verb.START, clock.origin()));
    List<Noise> noise =
        NoiseProbe.start(workspace, clock, workload.durationSeconds(), peers.ownAndNext());
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<Double> cpuSeconds =
        CompletableFuture.supplyAsync(
            () -> measureCpu(agents, clock, over), Thread::startVirtualThread);
    if (peers.leads()) {
      byte[] schedule = HostSchedule.of(workload, clock).getBytes(StandardCharsets.UTF_8);
      peers.postBytes("schedule", () -> schedule);
      conductor.conduct(agents, clock);
    }
    if (peers.decide("drained", Boolean.class, () -> conductor.drain())) {
      agents.tell(Instruction.of(Instruction.Verb.REREAD, 0));
    }
    over.complete(null);
    double cpu = cpuSeconds.join();
    long rereadEndedAt = peers.decide("reread", Long.class, () -> conductor.reread());

    Status status = agents.finish();
    Peers.Offset later = peers.measureOffset();
    long clockError =
        Math.max(offset.error(), Math.abs(later.nanos() - offset.nanos()) + later.error());
    Ending ending = new Ending(status, cpu, clockError, List.copyOf(noise));
    peers.post("ending", () -> ending);
    return peers.decide(
        "timeline",
        Timeline.class,
        () -> conductor.timeline(peers.gather("ending", Ending.class), rereadEndedAt, notes));
  }

  private long chooseOrigin(Peers peers) {
    // Each machine posts its status once its clients are connected.
    peers.gather("status", Progress.class);
    Instant start = setup.outside() == null ? null : setup.outside().start();
    long wait = start == null ? NOTICE : Duration.between(Instant.now(), start).toNanos();
    if (wait < NOTICE) {
      throw new WorkloadException(
          "the start time, " + start + ", had passed before all clients were connected");
    }
    return System.nanoTime() + wait + Time.ofSeconds(workload.warmupSeconds());
  }

  private double measureCpu(Agents agents, RunClock clock, CompletableFuture<Void> over) {
    LongConsumer await =
        time ->
            over.copy().completeOnTimeout(null, time - clock.now(), TimeUnit.NANOSECONDS).join();
    await.accept(0);
    double before = agents.cpuSeconds();
    await.accept(Time.ofSeconds(workload.durationSeconds()));
    return agents.cpuSeconds() - before;
  }

  /** Each machine checks its share of the sub-keys, so that no history is ever in one place. */
  private static Optional<Report> check(Timeline timeline, History history, Peers peers) {
    IntStream.range(0, History.SHARDS)
        .forEach(shard -> peers.postBytes("shard-" + shard, () -> history.shard(shard)));
    IntPredicate ours = shard -> shard % peers.count() == peers.share();
    IntFunction<List<byte[]>> shards = shard -> peers.gatherBytes("shard-" + shard);
    CatchUps.Part survey = Checker.surveyShards(timeline, ours, shards);
    peers.post("survey", () -> survey);
    CatchUps catchUps = new CatchUps(timeline, peers.gather("survey", CatchUps.Part.class));
    Tally.Part part = Checker.checkShards(timeline, catchUps, ours, shards);
    peers.post("tally", () -> part);
    if (!peers.leads()) {
      peers.decide("over", Boolean.class, () -> true);
      return Optional.empty();
    }
    List<Tally.Part> parts = peers.gather("tally", Tally.Part.class);
    peers.post("over", () -> true);
    peers.linger();
    return Optional.of(new Report(timeline, Checker.conclude(timeline, catchUps, parts)));
  }
}
