package dev.braid.bench.load;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Span;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What every process of a run is told. The work is divided by the workload and the target, and
 * never by the machine, so that a seed gives the same traffic everywhere.
 *
 * @param keys every key, the hot ones first
 * @param generators threads, dealt out to the generator processes in turn
 * @param crews processes of workers
 */
public record Plan(
    Workload workload,
    String target,
    Endpoint endpoint,
    List<String> keys,
    int generators,
    int generatorProcesses,
    int crews) {
  /** Of the 20,000 files that a process may open. */
  private static final int SOCKETS_PER_PROCESS = 16_000;

  /** A producer in a larger cluster relays, and so holds fewer. */
  private static final int SOCKETS_PER_PRODUCER = 32;

  private static final int SENDS_PER_PROCESS = 100_000;

  private static final int DELIVERIES_PER_PROCESS = 150_000;
  private static final int WORKERS_PER_PROCESS = 200;

  /** Plans for a topic that starts with these lanes, and for this many machines. */
  public static Plan of(
      Workload workload, Target target, Endpoint endpoint, List<Span> lanes, int machines) {
    long brokers = workload.cluster().brokers() + 2L;
    int workers = workload.groups().stream().mapToInt(Workload.Group::workers).sum();
    double needed =
        Math.max(
            workload.peakRate() / SENDS_PER_PROCESS,
            (double) workload.producers().count()
                * Math.min(brokers, SOCKETS_PER_PRODUCER)
                / SOCKETS_PER_PROCESS);
    double crews =
        Math.max(
            workload.peakRate() * workload.groups().size() / DELIVERIES_PER_PROCESS,
            Math.max(
                (double) workers / WORKERS_PER_PROCESS,
                (double) workers * brokers / SOCKETS_PER_PROCESS));
    int awake = workload.producers().count() - workload.producers().sleepers();
    int processes = Math.min(awake, roundUp(needed, machines));
    int generators =
        Math.min(awake, roundUp(workload.peakRate() / target.sendsPerThread(), processes));
    return new Plan(
        workload,
        target.name(),
        endpoint,
        keys(workload, lanes),
        generators,
        processes,
        roundUp(crews, machines));
  }

  private static int roundUp(double count, int multiple) {
    return multiple * Math.max(1, (int) Math.ceil(count / multiple));
  }

  private static List<String> keys(Workload workload, List<Span> lanes) {
    List<String> keys = new ArrayList<>();
    workload.hotKeys().forEach(key -> keys.add(rename(workload, key, lanes)));
    for (int rank = 0;
        keys.size() < workload.hotKeys().size() + workload.traffic().keys();
        rank++) {
      if (!workload.hotKeys().contains("merchant-" + rank)) {
        keys.add("merchant-" + rank);
      }
    }
    return keys;
  }

  /** Tries suffixes until the key starts in the lane of the one that it should be beside. */
  private static String rename(Workload workload, String key, List<Span> lanes) {
    Optional<String> beside =
        workload.surges().stream()
            .filter(surge -> surge.key().equals(key))
            .map(Workload.Surge::beside)
            .filter(Objects::nonNull)
            .findFirst();
    if (beside.isEmpty()) {
      return key;
    }
    long position = Positions.startOf(rename(workload, beside.get(), lanes));
    Span lane = lanes.stream().filter(range -> range.contains(position)).findFirst().orElseThrow();
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> key + "-" + suffix)
        .filter(name -> lane.contains(Positions.startOf(name)))
        .findFirst()
        .orElseThrow();
  }

  /** What a key of the workload file is called in this run. */
  public String keyFor(String name) {
    int index = workload.hotKeys().indexOf(name);
    return index < 0 ? name : keys.get(index);
  }

  public List<String> hotKeys() {
    return keys.subList(0, workload.hotKeys().size());
  }

  /** How many of a total fall to one generator. */
  int shareOf(int total, int generator) {
    return (total + generators - 1 - generator) / generators;
  }

  public static String workerName(int worker) {
    return "worker-" + worker;
  }
}
