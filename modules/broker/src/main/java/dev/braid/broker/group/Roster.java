package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * The workers that report to this node, by group. It is the node's, so a new leader already knows
 * them.
 */
public final class Roster {
  /** A team goes by its group's name, which a seek does not change. */
  private record Name(int topic, String group) {}

  private final NodeContext node;
  private final Map<Name, Team> teams = new LinkedHashMap<>();

  public Roster(NodeContext node) {
    this.node = node;
  }

  public Team team(GroupInfo group) {
    return teams.computeIfAbsent(
        new Name(group.topic(), group.name()), name -> new Team(node.loop()));
  }

  /** False if the node knows of no such group, or retention has overtaken it. */
  public boolean hear(Client client, Request.Status status) {
    Optional<GroupInfo> group =
        node.directory().group(status.topic(), status.group()).filter(it -> !it.isOvertaken());
    Team team = group.map(this::team).orElse(teams.get(new Name(status.topic(), status.group())));
    // A group that takes the name later must wait for calls that are still under way.
    if (group.isPresent() || (team != null && status.oldestGroup() != 0)) {
      team.hear(client, status).hungOn.forEach(this::tellFollowers);
    }
    return group.isPresent();
  }

  /** At each of the worker's statuses, since a follower may have restarted. */
  private void tellFollowers(int log, PeerMessage.Hung hung) {
    node.directory()
        .log(log)
        .filter(it -> it.leader() == node.id())
        .ifPresent(
            it ->
                it.replicas().stream()
                    .filter(replica -> replica.node() != node.id())
                    .forEach(replica -> node.peers().send(replica.node(), hung)));
  }

  public void onHung(PeerMessage.Hung hung) {
    Member member = team(hung.group()).member(hung.worker());
    if (member != null) {
      member.hungOn.put(Ids.logOf(hung.lane()), hung);
    }
  }

  List<PeerMessage.Hung> hungIn(int log) {
    return teams.values().stream()
        .flatMap(team -> team.members().stream())
        .map(member -> member.hungOn.get(log))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Forgets groups that have been deleted. */
  public void prune() {
    teams
        .entrySet()
        .removeIf(
            team ->
                team.getValue().members().isEmpty()
                    && node.directory().group(team.getKey().topic, team.getKey().group).isEmpty());
  }

  public List<NodeReport.OfWorker> report() {
    List<NodeReport.OfWorker> workers = new ArrayList<>();
    for (GroupInfo group : node.directory().groups()) {
      for (Member member : team(group).members()) {
        Request.Status status = member.status();
        if (member.client().isOpen()) {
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
