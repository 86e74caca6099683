package dev.braid.broker.lane;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides which topics share a compacted segment. Small topics are packed together (next fit, by
 * increasing size), and a large one is alone. So removing a topic later rewrites at most {@code
 * sharedBytes} of the others.
 */
record TopicGroups(Lanes lanes, long sharedBytes) {
  /** Divides retained runs into groups, and returns a test for membership of each. */
  List<Predicate<IndexFile.Row>> of(List<IndexFile.Row> retained) {
    Map<Integer, Long> bytesByTopic = new TreeMap<>();
    retained.forEach(row -> bytesByTopic.merge(topicOf(row), (long) row.recordBytes(), Long::sum));
    List<Set<Integer>> groups = new ArrayList<>();
    long filled = 0;
    for (var topic :
        bytesByTopic.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
      if (groups.isEmpty() || filled + topic.getValue() > sharedBytes) {
        groups.add(new HashSet<>());
        filled = 0;
      }
      groups.getLast().add(topic.getKey());
      filled += topic.getValue();
    }
    return groups.stream().map(this::membership).toList();
  }

  private Predicate<IndexFile.Row> membership(Set<Integer> topics) {
    return row -> topics.contains(topicOf(row));
  }

  private int topicOf(IndexFile.Row row) {
    return requireNonNull(lanes.get(row.lane())).info().topic();
  }
}
