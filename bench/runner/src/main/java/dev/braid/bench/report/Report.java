package dev.braid.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.bench.check.Backlog;
import dev.braid.bench.check.KeyClass;
import dev.braid.bench.check.Latencies;
import dev.braid.bench.check.Tally;
import dev.braid.bench.check.Tally.Count;
import dev.braid.bench.check.Tally.Pardon;
import dev.braid.bench.check.Violation;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Noise;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** The figures and the verdict of a run. {@code bench/README.md} defines each field. */
public final class Report {
  static final double QUIET_MILLIS = 50;
  private static final double BRIEF_MILLIS = 5_000;
  private static final double KEPT_UP_MILLIS = 5;

  private final Timeline timeline;
  private final Tally tally;
  private final Windows windows;
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final List<String> problems;
  private final List<String> misses = new ArrayList<>();

  public Report(Timeline timeline, Tally tally) {
    this.timeline = timeline;
    this.tally = tally;
    windows = new Windows(tally);
    problems = new ArrayList<>(timeline.problems());
    if (tally.count(Count.SENT) != timeline.totals().sent()) {
      problems.add(
          timeline.totals().sent()
              + " messages were sent, but the history has the outcome of "
              + tally.count(Count.SENT));
    }
    json.put("workload", timeline.workload().name())
        .put("target", timeline.target())
        .put("seed", timeline.workload().seed());
    // The verdicts come first for the reader, and are filled in last.
    json.putNull("passed").putNull("safe").putNull("brief").putNull("timely");
    addViolations();
    addLatencies();
    put(json, "busy_in_backlog_percent", BusyShare.percent(timeline.workload(), tally.handled()));
    addCounts();
    addLanes();
    addCosts();
    addNoise();
    addVerdict();
    Traffic.add(json, timeline.counts(), tally.count(Count.SENT_AFTER_WARM_UP));
    addSeconds();
    ArrayNode stages = json.putArray("stages");
    Stages.addPeriods(stages, "other", timeline);
    Stages.addPeriods(stages, "split", timeline);
    ArrayNode worst = json.putArray("worst_seconds");
    Stages.add(worst, "other", windows.quietP99BySecond(), timeline.counts().traces());
    Stages.add(worst, "split", windows.p99BySecond(KeyClass.HOT, true), timeline.counts().traces());
  }

  private void addSeconds() {
    put(
        json,
        "first_surge_s",
        timeline.workload().surges().stream()
            .map(Workload.Surge::atSeconds)
            .min(Double::compare)
            .orElse(null));
    Map<Integer, Double> quiet = windows.quietP99BySecond();
    Map<Integer, Double> hot = windows.p99BySecond(KeyClass.HOT, false);
    ArrayNode seconds = json.putArray("seconds");
    windows
        .sentBySecond()
        .forEach(
            (second, sent) -> {
              ObjectNode row =
                  seconds.addObject().put("at_s", second).put("sent", sent.longValue());
              put(row, "quiet_p99_ms", quiet.get(second));
              put(row, "hot_p99_ms", hot.get(second));
            });
  }

  private void addViolations() {
    ObjectNode counts = json.putObject("violations");
    Stream.of(Violation.values()).forEach(kind -> counts.put(kind.field(), tally.violations(kind)));
    boolean none = Stream.of(Violation.values()).allMatch(kind -> tally.violations(kind) == 0);
    Timeline.Stop stop = timeline.stop();
    json.put("safe", none && stop != null ? null : Boolean.valueOf(none));
    put(json, "stopped_at_s", stop == null ? null : Time.seconds(stop.at()));
    json.put("not_reread", tally.count(Count.NOT_REREAD));
  }

  private void addLatencies() {
    Collection<Double> quiet = windows.quietP99BySecond().values();
    put(json, "quiet_worst_second_p99_ms", quiet.stream().max(Double::compare).orElse(null));
    put(
        json,
        "quiet_median_second_p99_ms",
        quiet.stream().sorted().skip(quiet.size() / 2).findFirst().orElse(null));
    put(
        json,
        "quiet_sale_p99_ms",
        windows.quietP99During(timeline.workload().surges()).orElse(null));
    json.put("quiet_seconds_over_50ms", quiet.stream().filter(p99 -> p99 >= QUIET_MILLIS).count());
    put(json, "longest_write_ms", longestWaitMillis(Pardon.NONE));
    put(json, "longest_write_outside_sales_ms", longestWaitMillis(Pardon.SALES));
    put(json, "longest_ack_wait_ms", longestWaitMillis(Pardon.MAJORITY_DOWN));
    put(json, "longest_wait_outside_outages_ms", longestWaitMillis(Pardon.OUTAGES));
    Workload workload = timeline.workload();
    put(
        json,
        "hot_recovered_s",
        workload.surges().stream()
            .map(surge -> windows.recoverySeconds(surge, workload.hotKeys().indexOf(surge.key())))
            .max(Double::compare)
            .orElse(null));
    put(
        json,
        "backlog_drain_s",
        Backlog.of(workload).stream()
            .map(backlog -> seconds(tally.drainedAt(backlog), backlog.until()))
            .max(Double::compare)
            .orElse(null));
    put(
        json,
        "caught_up_s",
        Backlog.of(workload).stream()
            .map(backlog -> seconds(tally.excusedUntil(backlog), backlog.until()))
            .max(Double::compare)
            .orElse(null));
    ObjectNode classes = json.putObject("classes");
    for (KeyClass keyClass : KeyClass.values()) {
      ObjectNode both = classes.putObject(keyClass.field());
      addDistribution(both.putObject("ack"), keyClass, false);
      addDistribution(both.putObject("delivery"), keyClass, true);
    }
  }

  private static double seconds(long until, long from) {
    return until == Time.NEVER ? Double.POSITIVE_INFINITY : Time.seconds(until - from);
  }

  private double longestWaitMillis(Pardon pardon) {
    return seconds(tally.longestWait(pardon).nanos(), 0) * 1e3;
  }

  private static double seconds(Timeline.Outage outage) {
    return seconds(outage.time().end(), outage.time().start());
  }

  private void addDistribution(ObjectNode into, KeyClass keyClass, boolean delivery) {
    Latencies all = windows.overall(keyClass, delivery);
    into.put("count", all.count());
    put(into, "p50_ms", quantile(all, 0.5));
    put(into, "p99_ms", quantile(all, 0.99));
    put(into, "p999_ms", quantile(all, 0.999));
    put(into, "max_ms", quantile(all, 1));
    put(into, "worst_second_p99_ms", windows.worstP99(keyClass, delivery).orElse(null));
    into.put("over_50ms_share", all.count() == 0 ? null : Double.valueOf(all.shareOverLimit()));
  }

  private static Double quantile(Latencies latencies, double quantile) {
    return latencies.count() == 0 ? null : latencies.quantileMillis(quantile);
  }

  private void addCounts() {
    for (Count count :
        List.of(Count.SENT, Count.ACKED, Count.FAILED, Count.DELIVERED, Count.REDELIVERED)) {
      json.put(count.name().toLowerCase(Locale.ROOT), tally.count(count));
    }
    put(json, "generator_lag_p99_ms", quantile(tally.lag(), 0.99));
    put(json, "clock_error_ms", Time.seconds(timeline.clockError()) * 1e3);
    json.put("producers", timeline.workload().producers().count());
    json.put("map_fetches", timeline.totals().mapFetches())
        .put("redirects", timeline.totals().redirects());
  }

  private void addLanes() {
    List<Seal> seals = seals();
    Map<Long, Lineage.Lane> lanes = timeline.lineage().byId();
    List<Integer> open = openLanes();
    json.putObject("lanes")
        .put("start", open.getFirst())
        .put("peak", Collections.max(open))
        .put("end", open.getLast())
        .put("splits", seals.stream().filter(Seal::isSplit).count())
        .put("merges", seals.stream().filter(Seal::isMerge).count())
        .put("seals", seals.size())
        .put(
            "deepest",
            seals.stream()
                .flatMap(seal -> seal.children().stream())
                .map(lanes::get)
                .filter(Objects::nonNull)
                .mapToInt(Lineage.Lane::depth)
                .max()
                .orElse(0));
  }

  /** Those of the run itself, without any that came during the reread. */
  List<Seal> seals() {
    return timeline.lineage().seals().stream()
        .filter(seal -> seal.at() <= timeline.drainedAt())
        .toList();
  }

  /** How many lanes were open at the start, and after each of {@link #seals}. */
  List<Integer> openLanes() {
    List<Integer> open = new ArrayList<>(List.of(timeline.lineage().roots().size()));
    seals()
        .forEach(seal -> open.add(open.getLast() + seal.children().size() - seal.parents().size()));
    return open;
  }

  private void addCosts() {
    Timeline.Totals totals = timeline.totals();
    double millions = tally.count(Count.SENT_AFTER_WARM_UP) / 1e6;
    put(json, "broker_cpu_s_per_million", ratio(totals.brokerCpuSeconds(), millions));
    put(json, "client_cpu_s_per_million", ratio(totals.clientCpuSeconds(), millions));
    put(
        json,
        "disk_bytes_per_payload_byte",
        timeline.workload().topic().retentionSeconds() != null
            ? null
            : ratio(totals.diskBytes(), (double) totals.ackedBytes()));
    put(json, "broker_rss_peak_mb", ratio(totals.brokerPeakBytes(), 1 << 20));
    put(json, "packets_per_message", ratio(totals.packets(), millions * 1e6));
  }

  private void addNoise() {
    ObjectNode noise = json.putObject("noise");
    addNoise(noise.putObject("stolen_cpu_percent"), second -> 100 * second.stolenShare());
    addNoise(noise.putObject("scheduling_delay_ms"), Noise::schedulingMillis);
    addNoise(noise.putObject("fsync_ms"), Noise::fsyncMillis);
    addNoise(noise.putObject("echo_ms"), Noise::echoMillis);
  }

  private void addNoise(ObjectNode into, ToDoubleFunction<Noise> figure) {
    DoubleSummaryStatistics seconds =
        timeline.noise().stream().mapToDouble(figure).summaryStatistics();
    put(into, "worst_second", seconds.getCount() == 0 ? null : seconds.getMax());
    put(into, "mean", seconds.getCount() == 0 ? null : seconds.getAverage());
  }

  static Double ratio(Number amount, double per) {
    return amount == null || per == 0 ? null : amount.doubleValue() / per;
  }

  private void addVerdict() {
    boolean timely = require("longest_ack_wait_ms", value -> value <= BRIEF_MILLIS, "at most 5000");
    json.put("brief", timely);
    timely &= require("quiet_worst_second_p99_ms", value -> value < QUIET_MILLIS, "under 50");
    timely &=
        require(
            "generator_lag_p99_ms",
            value -> value < KEPT_UP_MILLIS,
            "under 5, or the generator has not kept up");
    timeline
        .workload()
        .expect()
        .forEach(
            (field, bound) ->
                require(
                    field,
                    value -> value <= bound,
                    "at most " + bound + ", by the workload's expect"));
    json.put("timely", timely).put("passed", isSound() && misses.isEmpty());
    misses.forEach(json.putArray("misses")::add);
    problems.forEach(json.putArray("problems")::add);
    explanations().forEach(json.putArray("explanations")::add);
    notes().forEach(json.putArray("notes")::add);
    addFaults();
  }

  /** With whatever explains a long wait. */
  private List<String> notes() {
    List<String> notes = new ArrayList<>(timeline.notes());
    timeline.outages().stream()
        .max(Comparator.comparingDouble(Report::seconds))
        .ifPresent(
            it ->
                notes.add(
                    "the longest outage, from %s for %s: %s"
                        .formatted(
                            Time.show(it.time().start()),
                            Time.show(it.time().overlap(0, timeline.drainedAt())),
                            it.what())));
    Pardon pardon =
        longestWaitMillis(Pardon.OUTAGES) > BRIEF_MILLIS ? Pardon.OUTAGES : Pardon.MAJORITY_DOWN;
    if (longestWaitMillis(pardon) > BRIEF_MILLIS) {
      notes.add("the longest wait was of " + tally.longestWait(pardon).explanation());
    }
    return notes;
  }

  private void addFaults() {
    ArrayNode outages = json.putArray("outages");
    for (Timeline.Outage outage : timeline.outages()) {
      ObjectNode entry = outages.addObject().put("what", outage.what());
      put(entry, "at_s", Time.seconds(outage.time().start()));
      put(entry, "for_s", seconds(outage));
    }
    ArrayNode faults = json.putArray("faults");
    timeline
        .strikes()
        .forEach(
            strike ->
                put(
                    faults.addObject().put("what", strike.what()),
                    "at_s",
                    Time.seconds(strike.at())));
  }

  private boolean require(String field, Predicate<Double> bound, String wanted) {
    JsonNode value = figure(field);
    boolean met = value.isNull() || bound.test(value.doubleValue());
    if (!met) {
      misses.add(field + " is " + value.asText() + "; it should be " + wanted);
    }
    return met;
  }

  static void put(ObjectNode into, String field, Double value) {
    into.put(
        field,
        value == null || value.isInfinite()
            ? value
            : Double.valueOf(Math.round(value * 1e3) / 1e3));
  }

  /** A field, by its dotted name. */
  public JsonNode figure(String field) {
    return json.requiredAt("/" + field.replace('.', '/'));
  }

  /** Safe, with nothing else gone wrong, though perhaps slow. */
  public boolean isSound() {
    return figure("safe").booleanValue() && problems.isEmpty();
  }

  /** Whether promise 5 held. A replica that has restarted is not down, even while it waits. */
  public boolean isBrief() {
    return figure("brief").booleanValue();
  }

  /** Sound, timely, and within what the workload expects. */
  public boolean hasPassed() {
    return figure("passed").booleanValue();
  }

  /** The first few violations of each kind, with the messages concerned. */
  public List<String> explanations() {
    return Stream.of(Violation.values())
        .flatMap(kind -> tally.examples(kind).stream().map(text -> kind.field() + ": " + text))
        .toList();
  }

  /** JSON has no infinity, but its parsers read this number as that. */
  public String toJson() {
    return json.toPrettyString().replace("\"Infinity\"", "1e999") + "\n";
  }

  long measuredMessages() {
    return tally.count(Count.SENT_AFTER_WARM_UP);
  }

  Timeline timeline() {
    return timeline;
  }

  Windows windows() {
    return windows;
  }
}
