package dev.braid.bench.workload;

import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Fault.Aim;
import dev.braid.bench.workload.Fault.Trigger;
import dev.braid.bench.workload.Fault.Victim;
import dev.braid.bench.workload.Workload.Group;
import dev.braid.bench.workload.Workload.Handler;
import dev.braid.bench.workload.Workload.Layout;
import dev.braid.bench.workload.Workload.Pause;
import dev.braid.bench.workload.Workload.Producers;
import dev.braid.bench.workload.Workload.Surge;
import dev.braid.bench.workload.Workload.Topic;
import dev.braid.bench.workload.Workload.Traffic;
import dev.braid.protocol.Limits;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads a workload file. Whatever is wrong with it is a {@link WorkloadException} naming the line.
 */
public final class WorkloadFile {
  private static final int MOST = 10_000_000;

  /** A key's limit, less room for the suffix that {@code beside} adds. */
  private static final int KEY_BYTES = 1_000;

  /** The report's numeric fields, which {@code expect} may bound. */
  private static final Pattern FIGURES =
      Pattern.compile(
          "violations\\.(lost|phantom|reordered|gaps|stored_twice|changed_id|child_before_parent|unowned_ranges|handled_at_once)"
              + "|classes\\.(hot|lane_mates|largest|new_neighbours|others|excused)\\.(ack|delivery)"
              + "\\.(count|(p50|p99|p999|max|worst_second_p99)_ms|over_50ms_share)"
              + "|lanes\\.(start|peak|end|splits|merges|seals|deepest)"
              + "|sent|acked|failed|delivered|redelivered|map_fetches|redirects|quiet_seconds_over_50ms|packets_per_message"
              + "|(quiet_worst_second_p99|quiet_sale_p99|longest_ack_wait|generator_lag_p99|clock_error)_ms"
              + "|(hot_recovered|backlog_drain|caught_up)_s|(broker|client)_cpu_s_per_million"
              + "|disk_bytes_per_payload_byte|broker_rss_peak_mb");

  private WorkloadFile() {}

  public static Workload read(Path file) {
    try {
      return parse(file.toString(), Files.readString(file));
    } catch (IOException e) {
      throw new WorkloadException(
          file + ": " + (Files.exists(file) ? "cannot be read: " + e : "no such file"));
    }
  }

  public static Workload parse(String file, String text) {
    Yaml root = Yaml.parse(file, text);
    Yaml cluster = root.get("cluster").required();
    Yaml topic = root.get("topic");
    double duration = positive(root.get("duration_s"));
    List<Group> groups = groups(root.get("groups"));
    Workload workload =
        new Workload(
            Path.of(file).getFileName().toString().replaceFirst("\\.ya?ml$", ""),
            root.get("seed").wholeNumber(),
            root.get("warmup_s").number(),
            duration,
            new Layout(
                cluster.get("brokers").integer(1, 1_000),
                cluster.get("lanes").integer(1, 100_000),
                cluster.get("zones").integer(1, 1_000),
                cluster.get("tls").isTrue()),
            new Topic(
                topic.get("splitting_from_s").numberOrNull(),
                topic.get("retention_s").isGiven() ? positive(topic.get("retention_s")) : null),
            producers(root.get("producers").required()),
            traffic(root.get("traffic").required()),
            surges(root.get("surges")),
            groups,
            root.get("faults").list().stream().map(fault -> fault(fault, groups)).toList(),
            expectations("", root.get("expect")));
    root.rejectUnknownFields();
    return workload;
  }

  private static double positive(Yaml value) {
    if (value.number() == 0) {
      throw value.error("must be more than 0");
    }
    return value.number();
  }

  private static Producers producers(Yaml producers) {
    int count = producers.get("count").integer(1, MOST);
    Yaml sleepers = producers.get("sleepers");
    return new Producers(
        count,
        sleepers.get("count").isGiven() ? sleepers.get("count").integer(0, count - 1) : 0,
        sleepers.get("wake_at_s").numberOrZero(),
        producers.get("restarts_per_s").numberOrZero());
  }

  private static Traffic traffic(Yaml traffic) {
    Yaml payload = traffic.get("payload_bytes").required();
    int median = payload.get("median").integer(1, 1 << 20);
    Yaml events = traffic.get("events_per_order").required();
    if (events.list().size() != 2) {
      throw events.error("must be [fewest, most]");
    }
    int fewest = events.list().getFirst().integer(1, MOST);
    return new Traffic(
        traffic.get("rate").number(),
        traffic.get("keys").integer(1, MOST),
        traffic.get("zipf").number(),
        median,
        payload.get("p99").integer(median, 1 << 20),
        payload.get("json").isTrue(),
        fewest,
        events.list().getLast().integer(fewest, MOST),
        traffic.get("order_span_ms").number());
  }

  private static List<Surge> surges(Yaml list) {
    List<String> keys = list.list().stream().map(surge -> surge.get("key").text()).toList();
    List<Surge> surges = new ArrayList<>();
    Map<String, String> besides = new HashMap<>();
    for (Yaml surge : list.list()) {
      String key = surge.get("key").text();
      if (key.getBytes(StandardCharsets.UTF_8).length > KEY_BYTES) {
        throw surge.get("key").error("must be at most " + KEY_BYTES + " bytes");
      }
      Yaml beside = surge.get("beside");
      if (beside.isGiven() && (beside.text().equals(key) || !keys.contains(beside.text()))) {
        throw beside.error("must be another surge's key");
      } else if (beside.isGiven()
          && besides.putIfAbsent(key, beside.text()) == null
          && Stream.iterate(beside.text(), Objects::nonNull, besides::get).anyMatch(key::equals)) {
        throw beside.error("goes round in a circle");
      }
      Yaml announced = surge.get("announced_ways");
      if (announced.isGiven() && beside.isGiven()) {
        throw announced.error("cannot go with beside, which renames the key");
      }
      Yaml share = surge.get("single_order_share");
      if (share.numberOrZero() > 1) {
        throw share.error("must be from 0 to 1");
      }
      surges.add(
          new Surge(
              key,
              surge.get("base_rate").numberOrZero(),
              surge.get("at_s").number(),
              surge.get("ramp_s").numberOrZero(),
              surge.get("rate").number(),
              surge.get("hold_s").number(),
              surge.get("decay_s").numberOrZero(),
              beside.isGiven() ? beside.text() : null,
              share.numberOrZero(),
              announced.isGiven() ? announced.integer(2, Limits.SPLIT_WAYS) : 0));
    }
    return surges;
  }

  private static List<Group> groups(Yaml list) {
    List<Group> groups = new ArrayList<>();
    for (Yaml group : list.required().list()) {
      Yaml name = group.get("name");
      if (groups.stream().anyMatch(other -> other.name().equals(name.text()))) {
        throw name.error("is that of an earlier group");
      } else if (name.text().equals(Group.REREAD)) {
        throw name.error("is that of the runner's own group");
      }
      List<Pause> pauses =
          group.get("pauses").list().stream()
              .map(pause -> new Pause(pause.get("at_s").number(), positive(pause.get("for_s"))))
              .toList();
      groups.add(
          new Group(
              name.text(),
              group.get("workers").integer(1, 100_000),
              handler(group),
              group.get("start_at_s").numberOrNull(),
              pauses));
    }
    return groups;
  }

  private static Handler handler(Yaml group) {
    return new Handler(
        group.get("cost_us").number(),
        group.get("call_ms").numberOrZero(),
        oneOrMore(group.get("batch")),
        oneOrMore(group.get("concurrency")));
  }

  private static int oneOrMore(Yaml count) {
    return count.isGiven() ? count.integer(1, 100_000) : 1;
  }

  private static Fault fault(Yaml fault, List<Group> groups) {
    Yaml at = fault.get("at_s");
    Yaml on = fault.get("on");
    if (at.isGiven() == on.isGiven()) {
      throw fault.error("each need either 'at_s' or 'on'");
    }
    Yaml word = fault.get("do");
    Action action =
        Stream.of(Action.values())
            .filter(candidate -> candidate.word().equals(word.text()))
            .findFirst()
            .orElseThrow(
                () ->
                    word.error(
                        "must be one of " + Stream.of(Action.values()).map(Action::word).toList()));
    if (action == Action.SLOW_CALL) {
      fault.get("for_s").required();
    }
    return new Fault(
        at.numberOrNull(),
        on.isGiven() ? trigger(on, fault.get("nth")) : null,
        action,
        aim(fault.get("target"), action, groups),
        fault.get("for_s").numberOrNull());
  }

  private static Trigger trigger(Yaml on, Yaml nth) {
    String[] parts = on.text().split(":", 2);
    if (!on.text().matches("(split|merge):.+")) {
      throw on.error("must be split:KEY or merge:KEY");
    }
    return new Trigger(
        parts[0].equals("merge"), parts[1], nth.isGiven() ? nth.integer(1, MOST) : 1);
  }

  private static Aim aim(Yaml target, Action action, List<Group> groups) {
    if (action == Action.ADD_BROKER) {
      if (target.isGiven()) {
        throw target.error("does not go with add-broker");
      }
      return new Aim(Victim.NOBODY, null);
    }
    if (!target.text().matches("(leader|follower|worker):.+|controller|random|zone|all|producer")) {
      throw target.error(
          "must be leader:KEY, follower:KEY, controller, random, zone, all, worker:GROUP or"
              + " producer");
    }
    String[] parts = target.text().split(":", 2);
    Aim aim =
        new Aim(
            Victim.valueOf(parts[0].toUpperCase(Locale.ROOT)), parts.length > 1 ? parts[1] : null);
    if (aim.victim() == Victim.PRODUCER && action != Action.KILL) {
      throw target.error("is a producer, which can only be killed");
    } else if (action == Action.SLOW_CALL && aim.victim() != Victim.WORKER) {
      throw target.error("must be worker:GROUP for slow-call");
    } else if (aim.victim() == Victim.WORKER
        && !List.of(Action.KILL, Action.PAUSE, Action.SLOW_CALL).contains(action)) {
      throw target.error("is a worker, which can only be killed or paused, or given a slow-call");
    } else if (aim.victim() == Victim.WORKER
        && groups.stream().noneMatch(group -> group.name().equals(aim.name()))) {
      throw target.error("names no group of this file");
    }
    return aim;
  }

  /** Takes both {@code lanes.end: 44} and {@code lanes: { end: 44 }}. */
  private static Map<String, Double> expectations(String prefix, Yaml mapping) {
    Map<String, Double> bounds = new LinkedHashMap<>();
    for (String field : mapping.fieldNames()) {
      Yaml value = mapping.get(field);
      if (value.isMapping()) {
        bounds.putAll(expectations(prefix + field + ".", value));
      } else if (FIGURES.matcher(prefix + field).matches()) {
        bounds.put(prefix + field, value.number());
      } else {
        throw value.error("is not a figure of the report");
      }
    }
    return bounds;
  }
}
