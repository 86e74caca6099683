package dev.braid.broker.group;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The workers that report to this node, by group. It belongs to the node and not to a leader, so a
 * new leader already knows them.
 */
public final class WorkerRegistry {
  /** Workers go by their group's name, which a seek does not change. */
  private record Name(int topic, String group) {}

  private final NodeContext node;
  private final Map<Name, GroupMembers> groups = new LinkedHashMap<>();

  public WorkerRegistry(NodeContext node) {
    this.node = node;
  }

  GroupMembers membersOf(GroupInfo group) {
    return membersOf(new Name(group.topic(), group.name()));
  }

  private GroupMembers membersOf(Name name) {
    return groups.computeIfAbsent(name, _ -> new GroupMembers(node.loop()));
  }

  /**
   * Returns an estimate of the group's size; or empty if the node knows of no such group, or
   * retention has overtaken it.
   */
  public OptionalInt onStatus(ReplyTarget connection, Request.Status status) {
    Optional<GroupInfo> group = node.metadata().group(status.topic(), status.group());
    boolean current = group.filter(it -> !it.isOvertaken()).isPresent();
    // A group that takes the name later must wait for calls that are still under way.
    if (!current
        && (status.oldestGroup() == 0
            || (group.isEmpty() && !node.metadata().isDeparting(status.topic(), status.group())))) {
      return OptionalInt.empty();
    }
    GroupMembers members = membersOf(new Name(status.topic(), status.group()));
    members.onStatus(connection, status);
    return current ? OptionalInt.of(members.sizeSeenBy(status.worker())) : OptionalInt.empty();
  }

  /** The topics with a worker that says that it is at work for a group that passes this test. */
  Stream<Integer> topicsAtWorkFor(IntPredicate groupId) {
    return groups.entrySet().stream()
        .filter(it -> it.getValue().oldestGroupAtWork().stream().anyMatch(groupId))
        .map(it -> it.getKey().topic());
  }

  /** Forgets deleted groups, once their workers have gone. */
  public void prune() {
    Set<Name> existing =
        node.metadata().groups().stream()
            .map(group -> new Name(group.topic(), group.name()))
            .collect(Collectors.toSet());
    groups
        .entrySet()
        .removeIf(it -> !existing.contains(it.getKey()) && it.getValue().discardIfEmpty());
  }

  public List<NodeReport.OfWorker> report() {
    List<NodeReport.OfWorker> workers = new ArrayList<>();
    for (GroupInfo group : node.metadata().groups()) {
      for (Member member : membersOf(group).all()) {
        Request.Status status = member.status();
        if (member.connection().isOpen()) {
          workers.add(
              new NodeReport.OfWorker(
                  group.id(),
                  member.id(),
                  status.name(),
                  member.isLive(node.nanos()),
                  status.health(),
                  status.busy(),
                  status.costNanos()));
        }
      }
    }
    return workers;
  }
}
