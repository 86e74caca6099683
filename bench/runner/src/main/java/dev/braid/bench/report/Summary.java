package dev.braid.bench.report;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.bench.check.KeyClass;
import dev.braid.bench.check.Violation;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A report as a short table, for a terminal. */
public final class Summary {
  private static final String ROW = "%-25s %10s %8s %8s %8s %8s %10s%n";

  private static final int COMMONEST_FRAMES = 8;

  private Summary() {}

  public static String of(Report report) {
    StringBuilder text =
        new StringBuilder(
            fill(
                report,
                "{workload} on {target}, seed {seed}: {sent} sent, {acked} acknowledged,"
                    + " {delivered} delivered, {redelivered} again\n\n"));
    text.append(ROW.formatted("latency, ms", "count", "p50", "p99", "p99.9", "max", "worst p99"));
    for (KeyClass keyClass : KeyClass.values()) {
      for (String measure : List.of("ack", "delivery")) {
        String prefix = "classes." + keyClass.field() + "." + measure + ".";
        if (report.figure(prefix + "count").longValue() > 0) {
          text.append(
              ROW.formatted(
                  Stream.concat(
                          Stream.of(keyClass.field() + " " + measure),
                          Stream.of(
                                  "count",
                                  "p50_ms",
                                  "p99_ms",
                                  "p999_ms",
                                  "max_ms",
                                  "worst_second_p99_ms")
                              .map(field -> show(report.figure(prefix + field))))
                      .toArray()));
        }
      }
    }
    text.append(
        fill(
            report,
            """

            other keys' p99: {quiet_median_second_p99_ms} ms in a typical second, {quiet_worst_second_p99_ms} ms in the worst, {quiet_sale_p99_ms} ms over the sale, {quiet_seconds_over_50ms} seconds over 50 ms
            longest wait for an ack {longest_ack_wait_ms} ms, or {longest_write_ms} with the warm-up and outages; generator lag p99 {generator_lag_p99_ms} ms
            hot key recovered in {hot_recovered_s} s; backlog drained in {backlog_drain_s} s, caught up in {caught_up_s} s, with workers {busy_in_backlog_percent}% busy; clock error {clock_error_ms} ms
            lanes {lanes.start} -> {lanes.peak} -> {lanes.end}: {lanes.splits} splits, {lanes.deepest} deep, {lanes.merges} merges, {lanes.seals} seals; {redirects} redirects, {map_fetches} map fetches
            CPU s per million: brokers {broker_cpu_s_per_million}, clients {client_cpu_s_per_million}; {packets_per_message} packets a message; disk per payload byte {disk_bytes_per_payload_byte}; broker RSS {broker_rss_peak_mb} MB
            noise in its worst second: {noise.stolen_cpu_percent.worst_second}% of CPU stolen, scheduling delay {noise.scheduling_delay_ms.worst_second} ms, fsync {noise.fsync_ms.worst_second} ms
            """));
    text.append(frames(report)).append('\n');
    for (String list : List.of("notes", "misses", "problems", "explanations")) {
      report.figure(list).forEach(line -> text.append("  ").append(line.asText()).append('\n'));
    }
    return text.append(verdict(report)).append('\n').toString();
  }

  private static String frames(Report report) {
    if (report.figure("frames_per_message").isNull()) {
      return "";
    }
    double messages = (double) report.measuredMessages();
    return report.figure("frames").properties().stream()
        .limit(COMMONEST_FRAMES)
        .map(it -> it.getKey() + " " + show(it.getValue().longValue() / messages))
        .collect(
            Collectors.joining(
                ", ", fill(report, "{frames_per_message} frames a message: "), "\n"));
  }

  private static String withoutViolations(Report report) {
    return report.figure("stopped_at_s").isNull()
        ? "safe"
        : fill(
            report,
            "STOPPED at {stopped_at_s} s, with no violation so far and {not_reread} messages not"
                + " reread");
  }

  static String verdict(Report report) {
    String violations =
        Stream.of(Violation.values())
            .map(Violation::field)
            .filter(field -> report.figure("violations." + field).longValue() > 0)
            .map(field -> report.figure("violations." + field) + " " + field)
            .collect(Collectors.joining(", "));
    return "%s, %s, %d faults%s"
        .formatted(
            violations.isEmpty() ? withoutViolations(report) : "NOT SAFE (" + violations + ")",
            timeliness(report),
            report.figure("faults").size(),
            report.figure("problems").isEmpty() ? "" : ", WITH PROBLEMS");
  }

  private static String timeliness(Report report) {
    if (report.figure("timely").booleanValue()) {
      return "latency bounds met" + (report.figure("stopped_at_s").isNull() ? "" : " so far");
    }
    return report.isBrief() ? "latency bounds missed" : "a write waited over 5 s";
  }

  private static String fill(Report report, String template) {
    return Pattern.compile("\\{(.+?)}")
        .matcher(template)
        .replaceAll(field -> Matcher.quoteReplacement(show(report.figure(field.group(1)))));
  }

  private static String show(JsonNode value) {
    if (value.isNull()) {
      return "-";
    } else if (value.isDouble()) {
      return show(value.doubleValue());
    }
    return value.isNumber() ? String.format(Locale.ROOT, "%,d", value.longValue()) : value.asText();
  }

  private static String show(double number) {
    if (Double.isInfinite(number)) {
      return "never";
    } else if (Math.abs(number) < 10) {
      return String.format(Locale.ROOT, "%.2f", number);
    }
    return String.format(Locale.ROOT, number < 1_000 ? "%.1f" : "%,.0f", number);
  }
}
