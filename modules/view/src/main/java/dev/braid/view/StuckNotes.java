package dev.braid.view;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeReport.OfCursor;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What health says of stuck messages: each group's worst, and the commands that end its wait. */
final class StuckNotes {
  private static final Comparator<StuckMessage> BY_HARM =
      Comparator.comparing(StuckMessage::holdsUpChildren).thenComparing(StuckMessage::seconds);

  private static final String HOLDS_UP_LANES = "has whole lanes that wait for a stuck message";

  private interface StuckGroup {
    void accept(TopicInfo topic, GroupInfo group, List<StuckMessage> all);
  }

  private StuckNotes() {}

  /** Those groups in which whole lanes wait, and will until an operator acts or the cause ends. */
  static List<String> problems(Snapshot now) {
    List<String> problems = new ArrayList<>();
    forEachGroup(
        now,
        (topic, group, all) -> {
          if (!group.passesStuck() && all.stream().anyMatch(StuckMessage::holdsUpChildren)) {
            problems.add(
                "group %s of topic %s %s".formatted(group.name(), topic.name(), HOLDS_UP_LANES));
          }
        });
    return problems;
  }

  static boolean isOfAGroup(String problem) {
    return problem.endsWith(HOLDS_UP_LANES);
  }

  static List<String> of(Snapshot now) {
    List<String> notes = new ArrayList<>();
    forEachGroup(now, (topic, group, all) -> describe(topic, group, all, notes));
    return notes;
  }

  private static void forEachGroup(Snapshot now, StuckGroup action) {
    Map<Integer, List<StuckMessage>> byGroup = new HashMap<>();
    for (OfLane lane : now.activities()) {
      for (OfCursor cursor : lane.cursors()) {
        for (NodeReport.OfStuck stuck : cursor.stuck()) {
          byGroup
              .computeIfAbsent(cursor.group(), group -> new ArrayList<>())
              .add(StuckMessage.of(lane, stuck));
        }
      }
    }
    for (TopicInfo topic : now.topics(null)) {
      now.groupsOf(topic)
          .filter(group -> byGroup.containsKey(group.id()))
          .forEach(group -> action.accept(topic, group, byGroup.get(group.id())));
    }
  }

  private static void describe(
      TopicInfo topic, GroupInfo group, List<StuckMessage> all, List<String> notes) {
    StuckMessage worst = Collections.max(all, BY_HARM);
    String names = topic.name() + " " + group.name();
    notes.add(
        Table.printable(
            "Group %s of topic %s is stuck on message %s (key %s, sub-key %s): %s"
                .formatted(
                    group.name(),
                    topic.name(),
                    worst.id(),
                    worst.key(),
                    worst.subKey(),
                    worst.error())));
    if (all.size() > 1) {
      notes.add("  To list all " + all.size() + " stuck messages: braid group describe " + names);
    }
    if (worst.holdsUpChildren() && !group.passesStuck()) {
      notes.add("  Every key in the children of lane " + worst.lane() + " waits for it.");
      notes.add("  To free the other sub-keys, and skip nothing: braid group pass " + names);
    }
    if (group.deadLetters().isPresent()) {
      notes.add("  To park its sub-key: braid group dead-letter " + names + " " + worst.id());
    }
    notes.add("  To drop it for good: braid group skip " + names + " " + worst.id());
  }
}
