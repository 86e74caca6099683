package dev.braid.gateway.kafka;

import dev.braid.gateway.kafka.ConsumerGroup.Subscriber;
import dev.braid.gateway.kafka.Membership.Shape;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/** Gives the members of a {@link ConsumerGroup} their targets, as Kafka's two assignors would. */
final class Assignors {
  /** Spreads each topic evenly, and moves as few partitions as that allows. */
  static final String UNIFORM = "uniform";

  /** Gives a member the same partitions of topics that have the same count and members. */
  static final String RANGE = "range";

  private Assignors() {}

  static void assign(String assignor, List<Subscriber> members, Map<String, Shape> shapes) {
    Map<Subscriber, Map<String, List<Integer>>> before = new HashMap<>();
    for (Subscriber member : members) {
      before.put(member, ConsumerGroup.byTopic(member.target));
      member.target = new HashSet<>();
    }
    shapes.forEach(
        (topic, shape) -> {
          List<Subscriber> readers =
              members.stream().filter(it -> it.topics.contains(topic)).toList();
          if (assignor.equals(RANGE)) {
            inRanges(topic, shape.partitions(), readers);
          } else {
            Map<Subscriber, List<Integer>> had = new HashMap<>();
            readers.forEach(it -> had.put(it, before.get(it).getOrDefault(topic, List.of())));
            evenly(topic, shape.partitions(), readers, had);
          }
        });
  }

  private static void inRanges(String topic, int partitions, List<Subscriber> readers) {
    List<Subscriber> sorted =
        readers.stream()
            .sorted(Comparator.comparing((Subscriber it) -> it.instance).thenComparing(it -> it.id))
            .toList();
    for (int i = 0; i < partitions; i++) {
      sorted.get(i * sorted.size() / partitions).target.add(new TopicPartition(topic, i));
    }
  }

  /**
   * What does not divide goes to those with the least of other topics, and then the most of this.
   */
  private static void evenly(
      String topic, int partitions, List<Subscriber> readers, Map<Subscriber, List<Integer>> had) {
    List<Subscriber> sorted =
        readers.stream()
            .sorted(
                Comparator.comparing((Subscriber it) -> it.target.size())
                    .thenComparing(it -> -had.get(it).size()))
            .toList();
    Deque<Subscriber> vacancies = new ArrayDeque<>();
    Set<Integer> kept = new HashSet<>();
    for (int i = 0; i < sorted.size(); i++) {
      Subscriber member = sorted.get(i);
      int share = partitions / sorted.size() + (i < partitions % sorted.size() ? 1 : 0);
      for (int partition : had.get(member)) {
        if (share > 0 && kept.add(partition)) {
          member.target.add(new TopicPartition(topic, partition));
          share--;
        }
      }
      for (; share > 0; share--) {
        vacancies.add(member);
      }
    }
    for (int i = 0; i < partitions; i++) {
      if (!kept.contains(i)) {
        vacancies.remove().target.add(new TopicPartition(topic, i));
      }
    }
  }
}
