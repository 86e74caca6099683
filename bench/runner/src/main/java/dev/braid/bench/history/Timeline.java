package dev.braid.bench.history;

import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * All of a history but the messages: what was run, and what the cluster did and suffered.
 *
 * @param salted whether the target places messages by {@link Positions#salted}
 * @param keys every key, the workload's hot keys first and in its order
 * @param neighbours the ranges that shared a broker or a worker with a hot key's children
 * @param outages in order, and never overlapping
 * @param drainedAt when the groups had finished; the reread came after
 * @param clockError the most by which any machine's clock differed from the first's
 * @param noise for each second after the warm-up, the worst that any machine saw
 * @param notes what a reader of the report should know
 * @param problems whatever fails the run, beyond what the messages show
 * @param stop null unless the run was stopped early
 */
public record Timeline(
    Workload workload,
    String target,
    boolean salted,
    List<String> keys,
    Lineage lineage,
    Set<Span> neighbours,
    List<Strike> strikes,
    List<Outage> outages,
    long drainedAt,
    long rereadEndedAt,
    long clockError,
    Totals totals,
    List<Noise> noise,
    List<String> notes,
    List<String> problems,
    Counts counts,
    Stop stop) {
  private static final String FILE = "timeline.json";

  public Timeline {
    counts = Objects.requireNonNullElse(counts, new Counts(Map.of(), Map.of(), List.of()));
  }

  /**
   * The sums of the brokers' counters, by name.
   *
   * @param measured from the end of the warm-up until the producers stop
   * @param whole from the first send until the drain ends
   * @param traces those of sampled messages, from each look at the brokers to the next
   */
  public record Counts(Map<String, Long> measured, Map<String, Long> whole, List<Rise> traces) {
    public Counts {
      traces = Objects.requireNonNullElse(traces, List.of());
    }
  }

  /** By how much counters rose between two times. */
  public record Rise(long from, long to, Map<String, Long> counts) {}

  /** When a run was stopped, and whether its groups had finished by then. Its reread had not. */
  public record Stop(long at, boolean drained) {}

  /**
   * A fault, as it happened.
   *
   * @param everything whether it was a fault on {@code all}
   * @param logs those that its victims led
   * @param lanes those, open or undrained, that its victims led or worked on
   * @param worker null unless the victim was a worker
   */
  public record Strike(
      String what,
      long at,
      long undoneAt,
      boolean everything,
      Set<Integer> logs,
      Set<Long> lanes,
      StruckWorker worker) {
    public Strike undone(long now) {
      return new Strike(what, at, now, everything, logs, lanes, worker);
    }
  }

  /** A worker's number, and what was done to it. */
  public record StruckWorker(int number, Action action) {}

  /**
   * A time in which some logs had no majority.
   *
   * @param felled those of the logs that had most of their replicas under a fault. The rest were
   *     waiting for a node to start, or for a restarted replica to be trusted
   * @param waiting the nodes that had restarted, and needed to hear from one that was down
   */
  public record Outage(
      Span time, Set<Integer> logs, Set<Integer> felled, Set<Integer> down, Set<Integer> waiting) {
    public Outage endedAt(long now) {
      return new Outage(new Span(time.start(), now), logs, felled, down, waiting);
    }

    public String what() {
      return "logs %s had no majority: nodes %s were down%s"
          .formatted(
              logs, down, waiting.isEmpty() ? "" : ", and " + waiting + " had restarted meanwhile");
    }
  }

  /**
   * What the processes counted. Null stands for what this target or this kind of run cannot tell.
   *
   * @param brokerCpuSeconds like {@code clientCpuSeconds}, from the end of the warm-up until the
   *     producers stop
   * @param packets sent on the loopback interface in the same time; null on several machines
   * @param diskBytes of one replica
   */
  public record Totals(
      long sent,
      long ackedBytes,
      Long mapFetches,
      Long redirects,
      Double brokerCpuSeconds,
      double clientCpuSeconds,
      Long packets,
      Long diskBytes,
      Long brokerPeakBytes) {}

  /** The index that the final reread has among the groups. */
  public int rereadGroup() {
    return workload.groups().size();
  }

  /** Whether a group had the time to read everything. */
  public boolean hasFinished(int group) {
    return stop == null || (stop.drained && group != rereadGroup());
  }

  /** Whether a send was still waiting for its answer when the run was stopped. */
  public boolean wasCutShort(Send send) {
    return stop != null && !send.isAcked() && send.settled() >= stop.at;
  }

  /** Whether one sighting came before another for certain, given how far clocks may differ. */
  public boolean isSurelyBefore(Sighting earlier, Sighting later) {
    return earlier.at() + (earlier.worker() == later.worker() ? 0 : 2 * clockError) < later.at();
  }

  public void save(Path folder) throws IOException {
    Files.writeString(folder.resolve(FILE), Json.write(this));
  }

  /** Each machine of a run keeps the same one. */
  public static Timeline load(List<Path> folders) throws IOException {
    Set<Timeline> runs = new HashSet<>();
    for (Path folder : folders) {
      try (Stream<Path> found = Files.find(folder, 3, (path, _) -> path.endsWith(FILE))) {
        for (Path file : found.toList()) {
          runs.add(Json.read(Files.readString(file), Timeline.class));
        }
      }
    }
    if (runs.isEmpty()) {
      throw new IOException(
          "no " + FILE + " in " + folders + ": not the history of a finished run");
    } else if (runs.size() > 1) {
      throw new IOException(folders + " hold " + runs.size() + " runs: check one at a time");
    }
    return runs.iterator().next();
  }
}
