package dev.braid.console.metrics;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.HotKey;
import dev.braid.protocol.model.NodeReport.OfCursor;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfQuota;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.OfStuck;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.QuotaUse;
import dev.braid.protocol.model.TopicInfo;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How things stand. A node speaks for the lanes that it leads, summed by topic and by group. Lanes
 * come and go without end, so they are never a label.
 */
final class Gauges {
  /** A key is a label only while it is this hot, and only a topic's hottest few are. */
  private static final double HOT_MESSAGES_PER_SECOND = 1_000;

  private static final int HOT_KEYS = 3;

  /** So many of a group's stuck messages get a series of their own. */
  private static final int STUCK_MESSAGES = 3;

  private final boolean ready;
  private final ClusterView view;
  private final NodeReport report;
  private final List<QuotaUse> quotas;
  private final MeterRegistry registry;

  Gauges(Vitals vitals, MeterRegistry registry) {
    this.ready = vitals.ready();
    this.view = vitals.view();
    this.report = vitals.report();
    this.quotas = vitals.quotas();
    this.registry = registry;
  }

  void register() {
    node();
    cluster();
    quotas.forEach(this::principal);
    report.replicas().forEach(this::replica);
    Map<Integer, List<OfLane>> lanes = report.lanes().stream().collect(groupingBy(OfLane::topic));
    for (TopicInfo topic : view.topics()) {
      List<OfLane> led = lanes.getOrDefault(topic.id(), List.of());
      if (!led.isEmpty()) {
        topic(topic, led);
        quotas(topic);
        view.groups().stream()
            .filter(group -> group.topic() == topic.id())
            .forEach(
                group -> group(Tags.of("topic", topic.name(), "group", group.name()), group, led));
      }
    }
  }

  private void principal(QuotaUse use) {
    Tags tags = Tags.of("principal", use.principal(), "resource", use.resource());
    gauge("quota.limit", tags, use.limit(), "A principal's quota, for the whole cluster.");
    gauge("quota.used", tags, use.used(), "What it has of that. A rate includes refused writes.");
  }

  private void node() {
    Tags node = Tags.of("node", Integer.toString(report.node()));
    gauge(
        "ready",
        node,
        ready ? 1 : 0,
        "1 if the node has joined, has caught up, and has a sound disk.");
    gauge("disk.free.bytes", Tags.empty(), report.freeDiskBytes(), "Free space under the data.");
    gauge(
        "disk.reserved.bytes",
        Tags.empty(),
        report.reservedDiskBytes(),
        "The free space below which no more messages are stored.");
    gauge(
        "clock.skew.seconds",
        Tags.empty(),
        report.clockSkewMillis() / 1e3,
        "How far the wall clock is ahead of the median of its peers'.");
    for (Role role : Role.values()) {
      long count = report.replicas().stream().filter(it -> it.role() == role).count();
      Tags tags = Tags.of("role", role.name().toLowerCase(Locale.ROOT));
      gauge("replicas", tags, count, "Replicas on this node.");
    }
  }

  private void cluster() {
    for (String state : List.of("up", "down", "draining")) {
      long count = view.nodes().stream().filter(node -> stateOf(node).equals(state)).count();
      gauge("cluster.nodes", Tags.of("state", state), count, "Nodes, as the controller last said.");
    }
    long unsettled = view.logs().stream().filter(log -> !log.isSettled()).count();
    gauge("cluster.logs", Tags.empty(), view.logs().size(), "Logs, with the controller's.");
    gauge("cluster.moving.logs", Tags.empty(), unsettled, "Logs that are changing replicas.");
  }

  private static String stateOf(NodeStatus node) {
    if (node.draining()) {
      return "draining";
    }
    return node.up() ? "up" : "down";
  }

  private void replica(OfReplica replica) {
    Tags log = Tags.of("log", Integer.toString(replica.log()));
    boolean leads = replica.role() == Role.LEADER;
    gauge("log.leader", log, leads ? 1 : 0, "1 if this replica leads its log.");
    gauge("log.stored.bytes", log, replica.storedBytes(), "The size of this replica.");
    if (leads) {
      int wanted = view.log(replica.log()).map(it -> it.wanted().size()).orElse(0);
      gauge("log.in.sync.replicas", log, replica.inSync().size(), "Replicas that keep up.");
      gauge("log.wanted.replicas", log, wanted, "Replicas that the log should have.");
    }
  }

  private void topic(TopicInfo topic, List<OfLane> led) {
    Tags tags = Tags.of("topic", topic.name());
    List<OfLane> open = led.stream().filter(lane -> !lane.sealed()).toList();
    double rate = open.stream().mapToDouble(OfLane::messagesPerSecond).sum();
    double heat = open.stream().mapToDouble(OfLane::heat).max().orElse(0);
    gauge("topic.open.lanes", tags, open.size(), "Open lanes that this node leads.");
    gauge("topic.offered.rate", tags, rate, "Messages offered to them in the last second.");
    gauge("topic.heat.ratio", tags, heat, "The hottest one's share of what a lane can take.");
    open.stream()
        .flatMap(lane -> lane.hotKeys().stream())
        .collect(groupingBy(HotKey::key, summingDouble(HotKey::messagesPerSecond)))
        .entrySet()
        .stream()
        .filter(key -> key.getValue() >= HOT_MESSAGES_PER_SECOND)
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(HOT_KEYS)
        .forEach(key -> hotKey(tags.and("key", key.getKey()), key.getValue()));
  }

  private void quotas(TopicInfo topic) {
    Tags tags = Tags.of("topic", topic.name());
    List<OfQuota> logs = report.quotas().stream().filter(it -> it.topic() == topic.id()).toList();
    long stored = logs.stream().mapToLong(OfQuota::storedBytes).sum();
    double disk =
        logs.stream()
            .mapToDouble(it -> (double) it.storedBytes() / Math.max(1, it.quotaBytes()))
            .max()
            .orElse(0);
    double heap =
        logs.stream()
            .mapToDouble(
                it -> (double) it.deduplicationBytes() / Math.max(1, it.deduplicationLimit()))
            .max()
            .orElse(0);
    gauge("topic.stored.bytes", tags, stored, "Its messages, in the logs that this node leads.");
    gauge("topic.quota.ratio", tags, disk, "The share of its quota used, in the fullest of them.");
    gauge(
        "topic.deduplication.ratio", tags, heap, "The same, of its limit on deduplication state.");
  }

  private void hotKey(Tags tags, double rate) {
    gauge("key.offered.rate", tags, rate, "A hot key's messages in the last second.");
  }

  private void group(Tags tags, GroupInfo group, List<OfLane> led) {
    List<OfCursor> all = cursors(group, led.stream());
    List<OfCursor> inParents = cursors(group, led.stream().filter(OfLane::sealed));
    long oldest = all.stream().mapToLong(OfCursor::lagMillis).max().orElse(0);
    long waiting = all.stream().filter(cursor -> !cursor.waitingFor().isEmpty()).count();
    long workers = report.workers().stream().filter(it -> it.group() == group.id()).count();
    gauge("group.lag.messages", tags, lag(all), "Messages that the group has yet to handle.");
    gauge("group.lag.seconds", tags, oldest / 1e3, "The age of the oldest of them.");
    gauge("group.parent.lag.messages", tags, lag(inParents), "Those that are in sealed lanes.");
    gauge("group.waiting.lanes", tags, waiting, "Lanes that wait for a parent to be finished.");
    gauge("group.workers", tags, workers, "Workers that are connected to this node.");
    gauge(
        "group.lag.limit.ratio",
        tags,
        (double) oldest / group.hold().maxLagMillis(),
        "Its lag as a share of its limit; about 0 if it has none.");
    gauge(
        "group.overtaken",
        tags,
        group.isOvertaken() ? 1 : 0,
        "1 if retention has overtaken it, and it is stopped.");
    failures(tags, group, all, inParents);
  }

  private void failures(Tags tags, GroupInfo group, List<OfCursor> all, List<OfCursor> inParents) {
    long failing =
        report.workers().stream()
            .filter(it -> it.group() == group.id() && it.health() == HandlerHealth.FAILING)
            .count();
    long parked = all.stream().mapToLong(cursor -> cursor.parked().size()).sum();
    gauge("group.failing.workers", tags, failing, "Workers that throw on every new message.");
    gauge("group.stuck.messages", tags, stuck(all).count(), "Messages that keep failing.");
    gauge(
        "group.parent.stuck.messages",
        tags,
        stuck(inParents).filter(it -> !it.passed()).count(),
        "Those that hold up the children of sealed lanes.");
    gauge("group.parked.sub.keys", tags, parked, "Sub-keys that go to the dead-letter topic.");
    stuck(all)
        .sorted(Comparator.comparingLong(OfStuck::millis).reversed())
        .limit(STUCK_MESSAGES)
        .forEach(it -> stuckMessage(tags, it));
  }

  /** Only the exception's class is a label, since its message may differ at each attempt. */
  private void stuckMessage(Tags group, OfStuck stuck) {
    Failure failure = stuck.failure();
    Tags tags =
        group
            .and("id", failure.id().toString())
            .and("key", failure.subKey().key())
            .and("sub_key", failure.subKey().subKey())
            .and("offset", Long.toString(failure.offset()))
            .and("exception", Failure.kindOf(failure.error()));
    gauge("group.stuck.seconds", tags, stuck.millis() / 1e3, "How long a message has been stuck.");
  }

  private static Stream<OfStuck> stuck(List<OfCursor> cursors) {
    return cursors.stream().flatMap(cursor -> cursor.stuck().stream());
  }

  private static List<OfCursor> cursors(GroupInfo group, Stream<OfLane> lanes) {
    return lanes
        .flatMap(lane -> lane.cursors().stream())
        .filter(cursor -> cursor.group() == group.id())
        .toList();
  }

  private static long lag(List<OfCursor> cursors) {
    return cursors.stream().mapToLong(OfCursor::lagMessages).sum();
  }

  private void gauge(String name, Tags tags, Number value, String help) {
    Gauge.builder("braid." + name, () -> value).tags(tags).description(help).register(registry);
  }
}
