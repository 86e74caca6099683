package dev.braid.gateway.kafka;

import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.port.Clock;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;

/** A group's members, under one of Kafka's two protocols. It does no I/O of its own. */
abstract sealed class Membership<M extends Membership.Member> permits ClassicGroup, ConsumerGroup {
  static final int MOST_MEMBERS = 2_048;

  /** Of a member's ID, its instance's, its client's, or an assignor's name. */
  static final int NAME_CHARACTERS = 200;

  private static final int MEMBER_BYTES = 2 << 10;
  private static final int ITEM_BYTES = 160;

  /** All that it needs of its node. */
  interface Context {
    long nanos();

    String newId();

    /** Null if the topic has no copy. */
    Shape shapeOf(String topic);

    /** Ends once this roster or a later one is in every partition, and never if that fails. */
    CompletableFuture<Void> save(Roster roster);

    /** Ends once every roster so far is. */
    CompletableFuture<Void> saved();
  }

  record Shape(Uuid id, int partitions) {}

  /** Its other topics' partitions are free. One of these that has no holder is nobody's. */
  record Roster(Set<String> topics, Map<TopicPartition, PartitionHolder.Member> holders) {
    static final Roster EMPTY = new Roster(Set.of(), Map.of());
  }

  /** Who is speaking. The instance is empty unless it is a static member. */
  record Speaker(String id, String instance, int epoch) {
    Speaker {
      instance = Objects.requireNonNullElse(instance, "");
    }
  }

  /** What any member has. */
  static class Member {
    final String id;
    final String instance;
    final String client;
    Set<String> topics = Set.of();
    int sessionMillis;
    int rebalanceMillis;
    long heardAt;

    /** Each with the epoch in which it came. */
    final Map<TopicPartition, Integer> held = new HashMap<>();

    Member(String id, String instance, String client) {
      this.id = id;
      this.instance = instance;
      this.client = client;
    }

    /** The store adds the principal and the count. */
    PartitionHolder.Member stored(boolean classic, String protocol, int epoch) {
      return new PartitionHolder.Member(
          "", id, instance, client, classic, protocol, epoch, sessionMillis, rebalanceMillis, 0);
    }

    boolean isSilentAt(long now) {
      return now - heardAt > sessionMillis * Clock.MILLISECOND;
    }

    long bytes() {
      return bytesOf(topics, held.size());
    }
  }

  final Context context;

  /** The oldest is first. */
  final Map<String, M> members = new LinkedHashMap<>();

  /** The classic generation, or the latest epoch that any member was given. */
  int epoch;

  /** The assignor's name. */
  String protocol = "";

  Membership(Context context, int epoch) {
    this.context = context;
    this.epoch = epoch;
  }

  abstract M newMember(String id, String instance, String client);

  /** Ends sessions and waits. */
  abstract void tick();

  abstract Errors mayCommit(Speaker speaker, Collection<TopicPartition> partitions);

  /** By Kafka's name for it. */
  abstract String state();

  boolean isEmpty() {
    return members.isEmpty();
  }

  long bytes() {
    return members.values().stream().mapToLong(Member::bytes).sum();
  }

  Set<String> topics() {
    Set<String> all = new TreeSet<>();
    members.values().forEach(it -> all.addAll(it.topics));
    return all;
  }

  /**
   * Takes on the last coordinator's members. Each has a whole session in which to find this one.
   *
   * @param isWhole false if the last coordinator's last write reached only some of the logs
   */
  void recover(Roster roster, boolean isWhole) {
    roster
        .holders()
        .forEach(
            (partition, stored) -> {
              M member =
                  members.computeIfAbsent(
                      stored.id(), id -> newMember(id, stored.instance(), stored.client()));
              member.topics = roster.topics();
              member.sessionMillis = stored.sessionMillis();
              member.rebalanceMillis = stored.rebalanceMillis();
              member.heardAt = context.nanos();
              member.held.put(partition, stored.epoch());
              epoch = Math.max(epoch, stored.epoch());
              protocol = stored.protocol();
            });
  }

  /** Null if there is none. */
  M withInstance(String instance) {
    return instance.isEmpty()
        ? null
        : members.values().stream()
            .filter(it -> it.instance.equals(instance))
            .findAny()
            .orElse(null);
  }

  Errors identify(Speaker speaker) {
    M member = members.get(speaker.id());
    if (member != null
        && (speaker.instance().isEmpty() || speaker.instance().equals(member.instance))) {
      return Errors.NONE;
    }
    return withInstance(speaker.instance()) == null
        ? Errors.UNKNOWN_MEMBER_ID
        : Errors.FENCED_INSTANCE_ID;
  }

  List<M> all() {
    return List.copyOf(members.values());
  }

  /** A member's share of the heap, roughly. */
  static long bytesOf(Set<String> topics, int partitions) {
    return MEMBER_BYTES + ITEM_BYTES * (partitions + 3L * topics.size());
  }

  static String shortened(String client) {
    String name = Objects.requireNonNullElse(client, "");
    return name.substring(0, Math.min(name.length(), NAME_CHARACTERS / 2));
  }
}
