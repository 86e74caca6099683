package dev.braid.console.metrics;

import dev.braid.protocol.model.NodeReport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What has happened since the node started, from the broker's marks. Those that alerts rest on have
 * names of their own and start at 0, since Prometheus cannot see the first rise of a new series.
 */
final class Counters {
  private final Map<String, Long> unnamed = new TreeMap<>();
  private final PrometheusMeterRegistry registry;

  Counters(NodeReport report, PrometheusMeterRegistry registry) {
    report.counts().forEach(count -> unnamed.put(count.name(), count.value()));
    this.registry = registry;
  }

  void register() {
    saveTimes();
    name("intake.saved_bytes", "saved.bytes", "Bytes of messages that were saved.");
    name("intake.duplicate", "duplicate.appends", "Retries of messages that were saved already.");
    name("intake.redirected", "redirected.appends", "Appends sent on from a sealed lane.");
    name("intake.pushed_back", "pushed.back.appends", "Appends refused for now, to be retried.");
    name("intake.over_quota", "over.quota.appends", "Appends refused for their topic's quota.");
    name(
        "intake.too_many_producers",
        "refused.producer.appends",
        "Appends refused for their topic's limit on deduplication state.");
    name(
        "named.too_many",
        "refused.name.appends",
        "Appends refused for their principal's limit on named producers.");
    name(
        "named.conflict",
        "conflicting.appends",
        "Named producers' numbers that were reused or skipped.");
    name("named.doubtful", "doubtful.appends", "Named producers' rows that may be second copies.");
    name("intake.bad_stamp", "expired.appends", "Appends stamped too far from their log's clock.");

    name("group.skipped", "skipped.messages", "Stuck messages that an operator skipped.");
    name(
        "group.parked",
        "parkings",
        "Stuck messages that were dead-lettered, parking their sub-keys.");
    name("log.elected", "elections", "Elections that this node has won.");
    name("log.file_repaired", "repairs", "Damaged files that were fetched again from a peer.");
    name("node.connection_refused", "refused.connections", "Connections ended for a fault.");
    name("access.no_seat", "over.limit.connections", "Connections that found the node full.");
    for (String kind : List.of("split", "move", "merge")) {
      name("seal." + kind, "seals", "Seals that this node has made.", "kind", kind);
    }
    for (String mark :
        List.of("log.file_damaged", "log.damage_in_tail", "log.damage_at_recovery")) {
      name(mark, "disk.damage", "Failed checksums.");
    }
    for (String mark : List.copyOf(unnamed.keySet())) {
      if (mark.startsWith(NodeReport.Count.FRAMES)) {
        String[] parts = mark.split("\\.", -1);
        name(
            mark,
            "frames",
            "Frames, by path and kind. Kinds may change.",
            "path",
            parts[1],
            "kind",
            parts[2]);
      } else if (mark.startsWith(NodeReport.Count.TRACES)) {
        trace(mark);
      } else {
        name(mark, "events", "The broker's rarer branches, which may change.", "event", mark);
      }
    }
  }

  private void name(String mark, String name, String help, String... tags) {
    Counter.builder("braid." + name)
        .description(help)
        .tags(tags)
        .register(registry)
        .increment(take(mark));
  }

  private void trace(String mark) {
    String[] parts = mark.split("\\.", -1);
    String[] tags = {"keys", parts[1], "from_ms", parts[2]};
    if (parts[3].equals("count")) {
      name(mark, "traced.messages", "Sampled messages, by their time from send to handled.", tags);
    } else {
      Counter.builder("braid.traced.seconds")
          .description("The time that those messages spent in each stage.")
          .tags(tags)
          .tag("stage", parts[3])
          .register(registry)
          .increment(take(mark) / 1e6);
    }
  }

  /** Micrometer's timers cannot be handed buckets that were counted elsewhere. */
  private void saveTimes() {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    IntStream.rangeClosed(0, NodeReport.Count.LAST_BUCKET)
        .forEach(
            bucket ->
                buckets.bucket(
                    bucket == NodeReport.Count.LAST_BUCKET
                        ? Double.POSITIVE_INFINITY
                        : NodeReport.Count.BUCKET_MILLIS.get(bucket) / 1e3,
                    (long) take("intake.save." + bucket)));
    HistogramSnapshot histogram =
        HistogramSnapshot.builder()
            .name("braid_save_duration_seconds")
            .help("From a message's arrival at its leader to its acknowledgement.")
            .unit(Unit.SECONDS)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets.build())
                    .sum(take("intake.save.micros") / 1e6)
                    .build())
            .build();
    registry.getPrometheusRegistry().register(() -> histogram);
  }

  private double take(String mark) {
    return Objects.requireNonNullElse(unnamed.remove(mark), 0L).doubleValue();
  }
}
