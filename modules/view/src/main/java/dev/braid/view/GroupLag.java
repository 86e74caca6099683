package dev.braid.view;

import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.NodeReport.OfCursor;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfSlice;
import dev.braid.protocol.model.NodeReport.OfWorker;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * How far behind a group is, lane by lane. Sealed lanes that it has finished are left out.
 *
 * @param deadLetters its dead-letter policy, in words; or null
 */
public record GroupLag(
    Total group,
    List<InLane> lanes,
    List<WorkerRow> workers,
    List<StuckMessage> stuck,
    List<ParkedRow> parked,
    String deadLetters) {
  /**
   * The lag is at least this much, and may be more if any lane is unanswered: its leader did not
   * answer or has yet to adopt the group, or the directory does not know its children.
   */
  public record Total(
      String topic,
      String name,
      boolean strict,
      Long maxLagMillis,
      boolean overtaken,
      int workers,
      long lagMessages,
      double lagSeconds,
      int unansweredLanes,
      boolean passesStuck) {

    public static String table(List<Total> groups) {
      return new Table<>(groups)
          .left("GROUP", Total::name)
          .left("TOPIC", Total::topic)
          .left(
              "ORDER",
              group ->
                  (group.strict ? "strict" : "relaxed") + (group.passesStuck ? ", passing" : ""))
          .right("WORKERS", Total::workers)
          .right(
              "LAG",
              group ->
                  Units.number(group.lagMessages) + (group.unansweredLanes > 0 ? " or more" : ""))
          .right("BEHIND", group -> group.overtaken ? "overtaken" : Units.seconds(group.lagSeconds))
          .left(
              "LIMIT",
              group -> group.maxLagMillis == null ? null : Units.duration(group.maxLagMillis))
          .toString();
    }
  }

  /** The group's place in one lane. */
  public record InLane(
      long lane,
      boolean sealed,
      long lagMessages,
      double lagSeconds,
      List<Long> waitingFor,
      int slices,
      List<String> workers) {}

  /** One worker. */
  public record WorkerRow(
      String id, String name, boolean taking, boolean failing, double busy, long slices) {}

  public static GroupLag of(Snapshot now, TopicInfo topic, GroupInfo group) {
    List<InLane> lanes = new ArrayList<>();
    List<OfSlice> slices = new ArrayList<>();
    List<StuckMessage> stuck = new ArrayList<>();
    Set<Long> withKnownChildren =
        now.view.seals().stream().flatMap(it -> it.parents().stream()).collect(Collectors.toSet());
    int unanswered = 0;
    for (long id : now.laneIdsOf(topic)) {
      Optional<OfLane> lane = now.activity(id);
      boolean known =
          lane.filter(it -> !it.sealed() || withKnownChildren.contains(id))
              .filter(it -> group.isOvertaken() || hasCursor(it, group))
              .isPresent();
      unanswered += known ? 0 : 1;
      for (OfCursor cursor : lane.map(OfLane::cursors).orElse(List.of())) {
        boolean finished =
            lane.get().sealed()
                && cursor.lagMessages() == 0
                && cursor.lagMillis() == 0
                && cursor.waitingFor().isEmpty();
        if (cursor.group() == group.id() && !finished) {
          lanes.add(inLane(lane.get(), cursor));
          slices.addAll(cursor.slices());
        }
        if (cursor.group() == group.id()) {
          cursor.stuck().forEach(it -> stuck.add(StuckMessage.of(lane.get(), it)));
        }
      }
    }
    List<WorkerRow> workers = workers(now, group, slices);
    Total total =
        new Total(
            topic.name(),
            group.name(),
            group.settings().strict(),
            group.hold().isLimited() ? group.hold().maxLagMillis() : null,
            group.isOvertaken(),
            workers.size(),
            lanes.stream().mapToLong(InLane::lagMessages).sum(),
            lanes.stream().mapToDouble(InLane::lagSeconds).max().orElse(0),
            unanswered,
            group.passesStuck());
    String policy = group.deadLetters().map(it -> describe(now, it)).orElse(null);
    return new GroupLag(total, lanes, workers, stuck, ParkedRows.of(now, topic, group), policy);
  }

  private static boolean hasCursor(OfLane lane, GroupInfo group) {
    return lane.cursors().stream().anyMatch(cursor -> cursor.group() == group.id());
  }

  private static String describe(Snapshot now, DeadLetterPolicy policy) {
    String topic =
        now.view.topics().stream()
            .filter(it -> it.id() == policy.topic())
            .map(TopicInfo::name)
            .findAny()
            .orElse("a hidden topic");
    return "Dead letters go to "
        + topic
        + (policy.attempts() == DeadLetterPolicy.MANUAL
            ? ", at an operator's command."
            : " after " + policy.attempts() + " counted attempts.");
  }

  public static List<Total> totals(Snapshot now, List<TopicInfo> topics) {
    return topics.stream()
        .flatMap(topic -> now.groupsOf(topic).map(group -> of(now, topic, group).group))
        .toList();
  }

  /** The same, less the lanes in which the group has caught up. */
  public GroupLag behind() {
    return new GroupLag(
        group,
        lanes.stream().filter(lane -> lane.lagMessages > 0 || !lane.waitingFor.isEmpty()).toList(),
        workers,
        stuck,
        parked,
        deadLetters);
  }

  public String text() {
    Table<InLane> laneTable =
        new Table<>(lanes)
            .right("LANE", InLane::lane)
            .left("STATE", lane -> lane.sealed ? "sealed" : "open")
            .right("LAG", lane -> Units.number(lane.lagMessages))
            .right("BEHIND", lane -> Units.seconds(lane.lagSeconds))
            .left("WAITS FOR", InLane::waitingFor)
            .right("SLICES", InLane::slices)
            .left(
                "WORKERS",
                lane -> lane.workers.size() > 2 ? lane.workers.size() + " workers" : lane.workers);
    Table<WorkerRow> workerTable =
        new Table<>(workers)
            .left("WORKER", WorkerRow::id)
            .left(
                "STATE",
                worker -> worker.failing ? "failing" : worker.taking ? "taking" : "not taking")
            .right("BUSY", worker -> Units.percent(worker.busy))
            .right("SLICES", WorkerRow::slices)
            .left("NAME", WorkerRow::name);
    return Total.table(List.of(group))
        + "\n"
        + laneTable
        + (workers.isEmpty() ? "" : "\n" + workerTable)
        + (stuck.isEmpty() ? "" : "\n" + StuckMessage.table(stuck))
        + (parked.isEmpty() ? "" : "\n" + ParkedRow.table(parked))
        + (deadLetters == null ? "" : "\n" + deadLetters + "\n");
  }

  private static InLane inLane(OfLane lane, OfCursor cursor) {
    return new InLane(
        lane.lane(),
        lane.sealed(),
        cursor.lagMessages(),
        cursor.lagMillis() / 1e3,
        cursor.waitingFor(),
        cursor.slices().size(),
        cursor.slices().stream()
            .map(OfSlice::worker)
            .filter(worker -> worker != 0)
            .distinct()
            .map(Long::toHexString)
            .toList());
  }

  /** A worker is connected to every node, and each reports it. */
  private static List<WorkerRow> workers(Snapshot now, GroupInfo group, List<OfSlice> slices) {
    Map<Long, OfWorker> byId = new TreeMap<>();
    now.reports.stream()
        .flatMap(report -> report.workers().stream())
        .filter(worker -> worker.group() == group.id())
        .forEach(worker -> byId.putIfAbsent(worker.worker(), worker));
    return byId.values().stream()
        .map(
            worker ->
                new WorkerRow(
                    Long.toHexString(worker.worker()),
                    worker.name(),
                    worker.taking(),
                    worker.health() == HandlerHealth.FAILING,
                    worker.busy(),
                    slices.stream().filter(slice -> slice.worker() == worker.worker()).count()))
        .toList();
  }
}
