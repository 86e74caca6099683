package dev.braid.bench.workload;

import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * A whole run: cluster, traffic, consumers and faults. Times are seconds from the end of the
 * warm-up, and rates are messages a second. See {@code bench/workloads.md}.
 *
 * @param expect upper bounds on report fields, by dotted name
 */
public record Workload(
    String name,
    long seed,
    double warmupSeconds,
    double durationSeconds,
    Layout cluster,
    Topic topic,
    Producers producers,
    Traffic traffic,
    List<Surge> surges,
    List<Group> groups,
    List<Fault> faults,
    Map<String, Double> expect) {

  /** The cluster at the start. {@code tls} turns on TLS and access rules for every connection. */
  public record Layout(int brokers, int lanes, int zones, boolean tls) {
    /** Nodes are numbered from 1, and dealt out to the zones in turn. */
    public int zoneOf(int node) {
      return (node - 1) % zones;
    }
  }

  /** Either field is null where the broker's default stands. */
  public record Topic(Double splittingFromSeconds, Double retentionSeconds) {}

  /** {@code count} includes the sleepers. */
  public record Producers(
      int count, int sleepers, double wakeAtSeconds, double restartsPerSecond) {}

  /** What is sent all through the run, and the shape of every message. */
  public record Traffic(
      double rate,
      int keys,
      double zipf,
      int medianBytes,
      int p99Bytes,
      boolean json,
      int fewestEvents,
      int mostEvents,
      double orderSpanMillis) {
    Traffic times(double factor) {
      return new Traffic(
          rate * factor,
          keys,
          zipf,
          medianBytes,
          p99Bytes,
          json,
          fewestEvents,
          mostEvents,
          orderSpanMillis);
    }
  }

  /** Extra traffic on one key. */
  public record Surge(
      String key,
      double baseRate,
      double atSeconds,
      double rampSeconds,
      double rate,
      double holdSeconds,
      double decaySeconds,
      String beside,
      double singleOrderShare,
      int announcedWays) {
    public double holdFromSeconds() {
      return atSeconds + rampSeconds;
    }

    public double holdUntilSeconds() {
      return holdFromSeconds() + holdSeconds;
    }

    public double endSeconds() {
      return holdUntilSeconds() + decaySeconds;
    }

    public double rateAt(double seconds) {
      if (seconds < atSeconds || seconds >= endSeconds()) {
        return baseRate;
      } else if (seconds < holdFromSeconds()) {
        return baseRate + (rate - baseRate) * (seconds - atSeconds) / rampSeconds;
      } else if (seconds <= holdUntilSeconds()) {
        return rate;
      }
      return baseRate + (rate - baseRate) * (endSeconds() - seconds) / decaySeconds;
    }

    Surge times(double factor) {
      return new Surge(
          key,
          baseRate * factor,
          atSeconds,
          rampSeconds,
          rate * factor,
          holdSeconds,
          decaySeconds,
          beside,
          singleOrderShare,
          announcedWays);
    }
  }

  /** A consumer group. {@code startAtSeconds} is null unless it joins late. */
  public record Group(
      String name, int workers, Handler handler, Double startAtSeconds, List<Pause> pauses) {
    /** The name of the runner's own group, which reads everything again at the end. */
    public static final String REREAD = "final-reread";
  }

  /**
   * How a group's workers handle messages.
   *
   * @param costMicros the time that a call takes for each message in it
   * @param callMillis the time that a call takes besides, whatever its size
   * @param batch the most messages in one call
   * @param concurrency the most calls that one worker has under way
   */
  public record Handler(double costMicros, double callMillis, int batch, int concurrency) {
    /** One message a call, and one call at a time. */
    public static Handler plain(double costMicros) {
      return new Handler(costMicros, 0, 1, 1);
    }
  }

  /** A time in which a group is connected, but takes nothing. */
  public record Pause(double atSeconds, double forSeconds) {
    public double endSeconds() {
      return atSeconds + forSeconds;
    }
  }

  /** The surges' keys, each once, as the file spells them. */
  public List<String> hotKeys() {
    return surges.stream().map(Surge::key).distinct().toList();
  }

  /** The highest total rate that is ever offered. */
  public double peakRate() {
    return traffic.rate()
        + surges.stream()
            .flatMapToDouble(
                surge ->
                    DoubleStream.of(-1, surge.holdFromSeconds(), surge.holdUntilSeconds() - 1e-6))
            .map(at -> surges.stream().mapToDouble(surge -> surge.rateAt(at)).sum())
            .max()
            .orElse(0);
  }

  public boolean hasFault(Fault.Action action) {
    return faults.stream().anyMatch(fault -> fault.action() == action);
  }

  public Workload withSeed(long value) {
    return new Workload(
        name,
        value,
        warmupSeconds,
        durationSeconds,
        cluster,
        topic,
        producers,
        traffic,
        surges,
        groups,
        faults,
        expect);
  }

  public Workload with(Producers otherProducers, List<Fault> otherFaults) {
    return new Workload(
        name,
        seed,
        warmupSeconds,
        durationSeconds,
        cluster,
        topic,
        otherProducers,
        traffic,
        surges,
        groups,
        otherFaults,
        expect);
  }

  /** The same, with every rate multiplied. */
  public Workload times(double factor) {
    return new Workload(
        name,
        seed,
        warmupSeconds,
        durationSeconds,
        cluster,
        topic,
        producers,
        traffic.times(factor),
        surges.stream().map(surge -> surge.times(factor)).toList(),
        groups,
        faults,
        expect);
  }
}
