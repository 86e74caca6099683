package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The workers that report to this node, by group. Each of its loops has one, which hears every
 * status, so a new leader already knows them.
 */
public final class WorkerRegistry {
  private static final int NO_GROUP = 0;

  private record Name(int topic, String group) {}

  final Lateness lateness;
  private final LogContext node;
  private final long startedAt;
  private final Casualties casualties = new Casualties();

  /** Only one of a node's does. */
  private final boolean answers;

  private final Function<Integer, GroupMembers> newTeam;

  /** By name, and then by first ID: a deleted group's workers may outlast it. */
  private final Map<Name, Map<Integer, GroupMembers>> groups = new LinkedHashMap<>();

  public WorkerRegistry(LogContext node, boolean answers) {
    this.answers = answers;
    this.node = node;
    this.startedAt = node.nanos();
    this.lateness = new Lateness(node.loop());
    this.newTeam = _ -> new GroupMembers(node.loop(), lateness);
  }

  /** Whether a log of this age may have gone back as this node started, and forgotten a lease. */
  boolean mayHaveLostLeases(long logUptimeMillis) {
    return hasJustStarted() && (node.nanos() - startedAt) / Clock.MILLISECOND < logUptimeMillis;
  }

  private boolean hasJustStarted() {
    return node.nanos() - startedAt - lateness.excusedNanos() < Limits.LEASE_WAIT_NANOS;
  }

  /** A worker is in a call under a grant that nobody leases to it. */
  public void onCall(Request.Status joined, long grant) {
    for (GroupMembers members :
        groups.getOrDefault(new Name(joined.topic(), joined.group()), Map.of()).values()) {
      if (members.member(joined.worker()) != null) {
        members.earlierCalls.onCall(grant, hasJustStarted());
      }
    }
  }

  public GroupMembers members(GroupInfo group) {
    return members(new Name(group.topic(), group.name()), group.firstId());
  }

  private GroupMembers members(Name name, int firstId) {
    return groups.computeIfAbsent(name, _ -> new TreeMap<>()).computeIfAbsent(firstId, newTeam);
  }

  /** Notes it, and answers it. */
  public void onStatus(Client client, Request.Status status) {
    Optional<GroupInfo> named = node.metadata().group(status.topic(), status.group());
    int claimed = status.groupFirstId();
    Optional<GroupInfo> group =
        named.filter(
            it ->
                !it.isOvertaken()
                    && (claimed == it.firstId() || claimed == Request.Status.ANY_GROUP));
    GroupMembers members =
        group.map(this::members).or(() -> teamToLeave(status, named.isPresent())).orElse(null);
    if (members != null) {
      Member member = members.hear(client, status, node.metadata().nodes().size());
      member.hungOn.forEach(this::tellFollowers);
      if (answers && group.isPresent() && member.client() == client) {
        member.guide().answer(node, status, members.sizeSeenBy(member));
      }
    }
    if (answers && group.isEmpty()) {
      client.send(new Reply.NoSuchGroup());
    }
  }

  /** For a worker whose group is gone. One that takes the name must wait for its calls to end. */
  private Optional<GroupMembers> teamToLeave(Request.Status status, boolean isNameTaken) {
    Name name = new Name(status.topic(), status.group());
    Optional<GroupMembers> known =
        groups.getOrDefault(name, Map.of()).values().stream()
            .filter(it -> it.member(status.worker()) != null)
            .findAny();
    return known.isEmpty()
            && status.oldestGroup() != 0
            && (isNameTaken || groups.containsKey(name) || isDeparting(name))
        ? Optional.of(members(name, NO_GROUP))
        : known;
  }

  private boolean isDeparting(Name name) {
    return node.metadata().departures().stream()
        .anyMatch(it -> it.topic() == name.topic && it.group().equals(name.group));
  }

  /** Whether a worker that has not failed is still at work for an earlier group of this name. */
  boolean isAtWorkBefore(GroupInfo group) {
    return isAtWorkBefore(new Name(group.topic(), group.name()), group.id());
  }

  /** The same for a group that has been dropped, whether or not another has its name yet. */
  boolean isAtWorkFor(ClusterMetadata.Departure departure) {
    int successor =
        node.metadata()
            .group(departure.topic(), departure.group())
            .map(GroupInfo::id)
            .orElse(Integer.MAX_VALUE);
    return isAtWorkBefore(new Name(departure.topic(), departure.group()), successor);
  }

  private boolean isAtWorkBefore(Name name, int group) {
    return groups.getOrDefault(name, Map.of()).values().stream()
        .anyMatch(members -> members.isAtWorkBefore(group));
  }

  /** At each of the worker's statuses, since a follower may have restarted. */
  private void tellFollowers(int log, PeerMessage.Hung hung) {
    node.metadata()
        .log(log)
        .filter(it -> it.leader() == node.id())
        .ifPresent(
            it ->
                it.replicas().stream()
                    .filter(replica -> replica.node() != node.id())
                    .forEach(replica -> node.peers().send(replica.node(), hung)));
  }

  public void onHung(PeerMessage.Hung hung) {
    GroupMembers members = members(hung.group());
    if (members.isConnected(hung.worker())) {
      members.member(hung.worker()).hungOn.put(Ids.logOf(hung.lane()), hung);
    } else {
      casualties.add(hung, node.nanos());
    }
  }

  /** Of a worker that has gone. This node may be the next leader too. */
  void tell(PeerMessage.Hung hung) {
    onHung(hung);
    tellFollowers(Ids.logOf(hung.lane()), hung);
  }

  List<Casualties.News> hungIn(int log) {
    Stream<Casualties.News> ofMembers =
        groups.values().stream()
            .flatMap(it -> it.values().stream())
            .flatMap(members -> members.members().stream())
            .map(member -> member.hungOn.get(log))
            .filter(Objects::nonNull)
            .map(hung -> new Casualties.News(hung, node.nanos()));
    return Stream.concat(
            ofMembers, casualties.all().stream().filter(it -> Ids.logOf(it.hung().lane()) == log))
        .toList();
  }

  public void tick(long clientWaitNanos) {
    lateness.tick(clientWaitNanos);
    casualties.tick(node.nanos());
    forgetDeletedGroups();
  }

  private void forgetDeletedGroups() {
    groups.forEach(
        (name, byFirstId) ->
            byFirstId
                .entrySet()
                .removeIf(it -> it.getValue().members().isEmpty() && isDeleted(name, it.getKey())));
    groups.values().removeIf(Map::isEmpty);
  }

  private boolean isDeleted(Name name, int firstId) {
    return node.metadata()
        .group(name.topic, name.group)
        .filter(it -> it.firstId() == firstId)
        .isEmpty();
  }

  public List<NodeReport.OfWorker> report() {
    List<NodeReport.OfWorker> workers = new ArrayList<>();
    for (GroupInfo group : node.metadata().groups()) {
      for (Member member : members(group).members()) {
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
