package dev.braid.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A topic's lineage. As text it is a tree, with a merged lane under the last of its parents. */
public record LaneTree(List<LaneRow> lanes, List<SealRow> seals) {
  private static final int SHOWN_KEY_LENGTH = 64;

  /** One seal. */
  public record SealRow(
      Seal.Kind kind,
      List<Long> parents,
      List<Long> children,
      List<String> keys,
      String reason,
      String time) {}

  /** A line of the tree, and what the lines below it begin with. */
  private record Line(LaneRow lane, String branch, String stem) {
    Line over(LaneRow child, boolean last) {
      return new Line(child, stem + (last ? "`- " : "|- "), stem + (last ? "   " : "|  "));
    }

    /**
     * As near the margin as the branches above allow, so that each sale does not indent the next.
     */
    Line mergedInto(LaneRow child) {
      String margin = stem.isBlank() ? "" : stem.stripTrailing() + "  ";
      return new Line(child, margin + "=> ", margin + "   ");
    }
  }

  public static LaneTree of(Snapshot now, TopicInfo topic) {
    return new LaneTree(
        now.lanesOf(topic).stream().map(lane -> LaneRow.of(now, topic, lane)).toList(),
        now.view.seals().stream()
            .filter(seal -> seal.children().getFirst().topic() == topic.id())
            .map(
                seal ->
                    new SealRow(
                        seal.kind(),
                        seal.parents(),
                        seal.children().stream().map(LaneInfo::id).toList(),
                        now.keysOf(seal),
                        seal.reason(),
                        Instant.ofEpochSecond(Era.timeOfDay(seal.timeMillis()) / 1_000).toString()))
            .toList());
  }

  public String text() {
    Map<Long, SealRow> endOf = new HashMap<>();
    seals.forEach(seal -> seal.parents.forEach(parent -> endOf.put(parent, seal)));
    return new Table<>(lines(endOf))
        .left("LANE", line -> line.branch + line.lane.lane())
        .left("FROM", line -> line.lane.start())
        .left("OWNS", line -> line.lane.owns())
        .right("LEADER", line -> line.lane.leader())
        .right("MESSAGES", line -> Units.number(line.lane.messages()))
        .right(
            "MSG/S",
            line ->
                endOf.containsKey(line.lane.lane())
                    ? ""
                    : Units.number(line.lane.messagesPerSecond()))
        .left("STATE", line -> state(endOf.get(line.lane.lane())))
        .toString();
  }

  private List<Line> lines(Map<Long, SealRow> endOf) {
    Map<Long, LaneRow> byId = lanes.stream().collect(Collectors.toMap(LaneRow::lane, row -> row));
    Deque<Line> waiting = new ArrayDeque<>();
    // After a rollback, a lane's parent may be listed with another history's seal.
    lanes.stream()
        .filter(
            lane ->
                lane.parents().stream()
                    .filter(byId::containsKey)
                    .map(endOf::get)
                    .noneMatch(seal -> seal != null && seal.children.contains(lane.lane())))
        .sorted(Comparator.comparing(LaneRow::start))
        .forEach(root -> waiting.add(new Line(root, "", "")));

    Set<Long> unshown = new HashSet<>(byId.keySet());
    List<Line> lines = new ArrayList<>();
    while (!waiting.isEmpty()) {
      Line line = waiting.pop();
      lines.add(line);
      unshown.remove(line.lane.lane());
      SealRow seal = endOf.get(line.lane.lane());
      if (seal == null || seal.parents.stream().anyMatch(unshown::contains)) {
        continue;
      }
      List<LaneRow> children =
          seal.children.stream().map(byId::get).filter(Objects::nonNull).toList();
      for (LaneRow child : children.reversed()) {
        boolean last = child.equals(children.getLast());
        waiting.push(
            seal.kind == Seal.Kind.MERGE ? line.mergedInto(child) : line.over(child, last));
      }
    }
    return lines;
  }

  private static String state(SealRow seal) {
    if (seal == null) {
      return "open";
    }
    String what =
        switch (seal.kind) {
          case SPLIT -> "split " + seal.children.size() + " ways";
          case MOVE -> "moved";
          case MERGE -> "merged into " + seal.children.getFirst();
        };
    return what + " at " + seal.time + ": " + explain(seal.keys, seal.reason);
  }

  /** A seal's reason, after the keys that it was for. */
  static String explain(List<String> keys, String reason) {
    return keys.stream()
        .map(key -> "key '" + Printable.of(key.getBytes(UTF_8), SHOWN_KEY_LENGTH) + "', ")
        .collect(Collectors.joining("", "", reason));
  }
}
