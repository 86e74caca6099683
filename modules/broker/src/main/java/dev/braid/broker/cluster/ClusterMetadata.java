package dev.braid.broker.cluster;

import dev.braid.log.Arbitration;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Nodes, logs, topics, groups and lineage. It is the controller's state, and each node has a copy
 * that follows behind.
 */
public final class ClusterMetadata {
  /** A group that was deleted at this version, and whose workers may still hold leases. */
  public record Departure(int topic, String group, long version) {
    public boolean isOf(GroupInfo other) {
      return topic == other.topic() && group.equals(other.name());
    }
  }

  /**
   * A new group or a longer retention, made at this version, that the topic's logs are not yet
   * known to have adopted. Until they have, they may drop messages that it would keep.
   *
   * @param group {@link #RETENTION} if it is not a group
   */
  public record Unconfirmed(int topic, int group, long version) {
    public static final int RETENTION = 0;
  }

  /**
   * The disk that may act as a node, since this version.
   *
   * @param version {@link #RETIRED} once the node has been drained, and is no longer listed
   */
  public record Admission(int node, long incarnation, long version) {
    static final long RETIRED = 0;
  }

  /** The whole of a directory, but for its {@link Arbitrations}, which follow it in each format. */
  public record Image(
      Change.Founded founding,
      long catalogVersion,
      int lastId,
      long lastLaneNumber,
      long fenceVersion,
      List<Admission> admissions,
      List<Departure> departures,
      List<Unconfirmed> unconfirmed,
      ClusterView view) {
    public static final Codec<Image> CODEC = Codec.of(Image.class);
  }

  private final Map<Integer, NodeStatus> nodes = new TreeMap<>();
  private final Map<Integer, Admission> admissions = new TreeMap<>();
  private final Map<Integer, LogInfo> logs = new TreeMap<>();
  private final Map<Integer, TopicInfo> topics = new TreeMap<>();
  private final Map<Integer, GroupInfo> groups = new TreeMap<>();
  private final Lineage lineage = new Lineage();
  private final Arbitrations arbitrations = new Arbitrations();
  private final Routing routing = new Routing(this);
  private final List<Departure> departures = new ArrayList<>();
  private final List<Unconfirmed> unconfirmed = new ArrayList<>();
  private final RecentChanges recent = new RecentChanges();
  private final History history = new History();
  private final LastChanges lastChanges = new LastChanges();
  private final ClusterFormat format = new ClusterFormat();
  private Change.Founded founding = new Change.Founded(0, 0, 0);
  private long version;
  private long catalogVersion;
  private final TopicVersions topicVersions = new TopicVersions();
  private long nodesVersion;
  private long fenceVersion;
  private int lastId;
  private long lastLaneNumber = -1;
  private LongSupplier restoredId = () -> 0;
  private final Copies<ClusterMetadata> copies = new Copies<>();

  public Copies<ClusterMetadata> copies() {
    return copies;
  }

  private void passOn(Consumer<ClusterMetadata> change) {
    long restored = restoredId.getAsLong();
    copies.follow(change.andThen(it -> it.takeRestoredIdFrom(() -> restored)));
  }

  /** The ID of a restored cluster is in no log: each node has it from its folder or its seeds. */
  public void takeRestoredIdFrom(LongSupplier source) {
    restoredId = source;
  }

  public void restore(
      Image image,
      List<History.Point> terms,
      List<Arbitration> arbitrated,
      List<LastChanges.Image> last) {
    passOn(it -> it.restore(image, terms, arbitrated, last));
    history.restore(terms);
    lastChanges.restore(last, image.view.version(), history.at(image.catalogVersion));
    arbitrations.restore(arbitrated);
    restore(image);
  }

  private void restore(Image image) {
    Stream.of(nodes, admissions, logs, topics, groups).forEach(Map::clear);
    recent.clear();
    image.admissions.forEach(admission -> admissions.put(admission.node, admission));
    fenceVersion = image.fenceVersion;
    departures.clear();
    departures.addAll(image.departures);
    unconfirmed.clear();
    unconfirmed.addAll(image.unconfirmed);
    ClusterView view = image.view;
    view.nodes().forEach(node -> nodes.put(node.id(), node));
    view.logs().forEach(log -> logs.put(log.id(), log));
    view.topics().forEach(topic -> topics.put(topic.id(), topic));
    view.groups().forEach(group -> groups.put(group.id(), group));
    lineage.restore(view);
    founding = image.founding;
    version = view.version();
    nodesVersion = version;
    catalogVersion = image.catalogVersion;
    topicVersions.onAnyMayHaveChanged(catalogVersion);
    lastId = image.lastId;
    lastLaneNumber = image.lastLaneNumber;
  }

  public Image image() {
    return new Image(
        founding,
        catalogVersion,
        lastId,
        lastLaneNumber,
        fenceVersion,
        List.copyOf(admissions.values()),
        departures(),
        unconfirmed(),
        view());
  }

  /** It is in no image: the file or frame that holds one is in this format. */
  public ClusterFormat format() {
    return format;
  }

  public History history() {
    return history;
  }

  public LastChanges lastChanges() {
    return lastChanges;
  }

  public History.Point point() {
    return history.at(version);
  }

  /**
   * Since then only terms, leaders, arbitrations, and which nodes are up and where, have changed.
   */
  public History.Point lastingPoint() {
    return history.at(lastChanges.lasting());
  }

  /** As {@link History#lacks}, but an empty directory can follow any history. */
  public boolean lacks(History.Point point) {
    return version > 0 && history.lacks(point);
  }

  /** Whether this metadata has been at that point. */
  public boolean hasPassed(History.Point point) {
    return point.version() <= version && history.at(point.version()).equals(point);
  }

  /** Whether it has the changes up to that point: as its own, or as ones that it recovered. */
  public boolean knows(History.Point point) {
    return hasPassed(point)
        || !history.remembers(point.version())
        || lastChanges.recovered().stream()
            .anyMatch(it -> it.nonce() == point.nonce() && it.version() >= point.version());
  }

  public History.Point catalogPoint() {
    return history.at(catalogVersion);
  }

  public ClusterView view() {
    return new ClusterView(
        clusterId(),
        version,
        List.copyOf(nodes()),
        List.copyOf(logs()),
        List.copyOf(topics()),
        List.copyOf(groups()),
        List.copyOf(lineage.lanes()),
        lineage.seals());
  }

  /**
   * Whether a leader's report of its log or lanes says something new. False for any other kind of
   * change.
   */
  public boolean isNews(Change change) {
    return switch (change) {
      case Change.LogLed led ->
          log(led.log()).filter(log -> LeaderReports.isNews(led, log)).isPresent();
      case Change.Arbitrated it ->
          log(it.log()).filter(log -> arbitrations.isNews(log, it.request())).isPresent();
      case Change.NodeAdmitted it ->
          admissions.containsKey(it.node()) && it.incarnation() > incarnationOf(it.node());
      case Change.LanesSealed sealed -> lineage.maySeal(sealed.seal());
      case Change.LaneRetired retired -> lineage.sealOf(retired.lane()).isPresent();
      case Change.GroupOvertaken(int id, long limit) ->
          groups.containsKey(id) && groups.get(id).hold().equals(new RetentionHold(limit, false));
      case Change.GroupOverLimit report -> isNews(report.overtaken()) && isCurrent(report);
      case Change.FolderRefused it -> lastChanges.oldFolders().isNews(it);
      case Change.FolderSettled it -> lastChanges.oldFolders().isNews(it);
      case Change.RepeatsFound it -> lastChanges.oldFolders().isNews(it);
      default -> false;
    };
  }

  private boolean isCurrent(Change.GroupOverLimit report) {
    TopicInfo topic = topics.get(groups.get(report.overtaken().group()).topic());
    return log(report.log()).filter(log -> log.term() == report.term()).isPresent()
        && !topic.settings().keepsMoreThan(report.settings());
  }

  public void apply(Change change) {
    passOn(it -> it.apply(change));
    version++;
    recent.add(change);
    lastChanges.note(change, this, version);
    switch (change) {
      case Change.Founded founded -> founding = founded;
      case Change.FormatRaised raised -> format.raiseTo(raised.format());
      case Change.Recovered recovered -> restore(recovered.image());
      case Change.TermBegun begun -> history.onTermBegun(version, begun.nonce());
      case Change.NodeChanged changed -> {
        nodes.put(changed.node().id(), changed.node());
        nodesVersion = version;
      }
      case Change.NodeAdmitted(int node, long incarnation) -> {
        if (incarnation > incarnationOf(node)) {
          Admission replaced = admissions.put(node, new Admission(node, incarnation, version));
          fenceVersion = replaced == null ? fenceVersion : version;
        }
      }
      case Change.NodeRemoved removed -> remove(removed.node());
      case Change.LogPlaced placed ->
          logs.merge(
              placed.log(),
              LogInfo.founding(placed.log(), placed.wanted()),
              (old, afresh) -> old.term() == 0 ? afresh : old.withWanted(placed.wanted()));
      case Change.LogLed led when isNews(led) ->
          logs.put(led.log(), LeaderReports.asLed(logs.get(led.log()), led, version));
      case Change.LanesSealed sealed when isNews(sealed) -> lineage.seal(sealed.seal());
      case Change.LaneRetired retired when isNews(retired) -> lineage.retire(retired.lane());
      case Change.Arbitrated it -> arbitrations.apply(logs.get(it.log()), it.request());
      case Change.LeasesEnded ended -> departures.remove(ended.departure());
      case Change.Confirmed confirmed -> unconfirmed.remove(confirmed.change());
      case Change.GroupOvertaken overtaken when isNews(overtaken) -> changeCatalog(change);
      case Change.GroupOverLimit report when isNews(report) -> changeCatalog(report.overtaken());
      case Change.LogLed _,
          Change.ControllerRestarted _,
          Change.LogsHeard _,
          Change.FolderRefused _,
          Change.FolderSettled _,
          Change.RepeatsFound _,
          Change.GroupOverLimit _,
          Change.LanesSealed _,
          Change.LaneRetired _,
          Change.GroupOvertaken _ -> {}
      default -> changeCatalog(change);
    }
  }

  private void remove(int node) {
    boolean drained = node(node).filter(NodeStatus::draining).isPresent();
    admissions.computeIfPresent(
        node, (_, it) -> drained ? new Admission(node, it.incarnation, Admission.RETIRED) : null);
    nodes.remove(node);
    nodesVersion = version;
  }

  /** Whether the node is unlisted, and was drained on that disk. */
  public boolean isRetired(int node, long incarnation) {
    return !nodes.containsKey(node)
        && new Admission(node, incarnation, Admission.RETIRED).equals(admissions.get(node));
  }

  private void changeCatalog(Change change) {
    catalogVersion = version;
    topicVersions.note(change, groups, version);
    switch (change) {
      case Change.TopicChanged(TopicInfo topic, List<LaneInfo> starting) -> {
        TopicInfo old = topics.put(topic.id(), topic);
        if (old != null && topic.settings().keepsMoreThan(old.settings())) {
          awaitLogs(topic.id(), Unconfirmed.RETENTION);
        }
        starting.forEach(lineage::add);
        starting.forEach(
            lane -> lastLaneNumber = Math.max(lastLaneNumber, Ids.numberOf(lane.id())));
        lastId = Math.max(lastId, topic.id());
      }
      case Change.TopicCreated(TopicInfo topic, StartingLanes lanes) ->
          changeCatalog(new Change.TopicChanged(topic, lanes.lanesOf(topic)));
      case Change.TopicDeleted(int topic) -> {
        topics.remove(topic);

        groups.values().removeIf(group -> group.topic() == topic);
        unconfirmed.removeIf(it -> it.topic == topic);
        lineage.deleteTopic(topic);
      }
      case Change.GroupCreated(GroupInfo group) -> {
        groups.put(group.id(), group);
        lastId = group.id();
        awaitLogs(group.topic(), group.id());
      }
      case Change.GroupAltered(GroupInfo group) -> groups.put(group.id(), group);
      case Change.GroupOvertaken(int id, long limit) ->
          groups.put(id, groups.get(id).withHold(limit, true));
      case Change.GroupDeleted(int id) -> {
        GroupInfo group = groups.remove(id);
        unconfirmed.removeIf(it -> it.group == id);
        departures.removeIf(earlier -> earlier.isOf(group));
        departures.add(new Departure(group.topic(), group.name(), version));
      }
      default -> throw new AssertionError(change);
    }
  }

  private void awaitLogs(int topic, int group) {
    unconfirmed(topic, group).ifPresent(unconfirmed::remove);
    unconfirmed.add(new Unconfirmed(topic, group, version));
  }

  /** The changes since an earlier version, if they are still remembered. */
  public Optional<List<Change>> changesSince(long earlier) {
    return recent.last(version - earlier);
  }

  public long version() {
    return version;
  }

  /** The version at which topics or groups last changed. */
  public long catalogVersion() {
    return catalogVersion;
  }

  /** Every catalog from this version up to the present one has the same topic and its groups. */
  public long topicVersion(int topic) {
    return topics.containsKey(topic) ? topicVersions.of(topic) : catalogVersion;
  }

  public long nodesVersion() {
    return nodesVersion;
  }

  /** The version at which a node's disk was last replaced by another. */
  public long fenceVersion() {
    return fenceVersion;
  }

  /** 0 if none has been admitted. */
  public long incarnationOf(int node) {
    Admission admission = admissions.get(node);
    return admission == null ? 0 : admission.incarnation;
  }

  /** The nodes whose disks were admitted after that version. */
  public List<Integer> admittedSince(long earlier) {
    return admissions.values().stream()
        .filter(it -> it.version > earlier)
        .map(Admission::node)
        .toList();
  }

  /** 0 until the cluster has been founded. */
  public long clusterId() {
    long restored = restoredId.getAsLong();
    return RestoredIds.isOf(founding.clusterId(), restored) ? restored : founding.clusterId();
  }

  public Change.Founded founding() {
    return founding;
  }

  /** The highest ID of any topic or group so far. */
  public int lastId() {
    return lastId;
  }

  public long lastLaneNumber() {
    return lastLaneNumber;
  }

  public Collection<NodeStatus> nodes() {
    return nodes.values();
  }

  public Optional<NodeStatus> node(int id) {
    return Optional.ofNullable(nodes.get(id));
  }

  public Collection<LogInfo> logs() {
    return logs.values();
  }

  /** All but the controller's. */
  public List<LogInfo> logsOfLanes() {
    return logs.values().stream().filter(log -> log.id() != Ids.CONTROLLER_LOG).toList();
  }

  public Optional<LogInfo> log(int id) {
    return Optional.ofNullable(logs.get(id));
  }

  public boolean hasReplicasOn(int node) {
    return logs().stream()
        .flatMap(log -> log.replicas().stream())
        .anyMatch(it -> it.node() == node);
  }

  public Collection<TopicInfo> topics() {
    return topics.values();
  }

  public Optional<TopicInfo> topic(int id) {
    return Optional.ofNullable(topics.get(id));
  }

  public Optional<TopicInfo> topic(String name) {
    return topics.values().stream().filter(topic -> topic.name().equals(name)).findAny();
  }

  public Collection<GroupInfo> groups() {
    return groups.values();
  }

  public Optional<GroupInfo> group(int topic, String name) {
    return groups.values().stream()
        .filter(group -> group.topic() == topic && group.name().equals(name))
        .findAny();
  }

  public List<Departure> departures() {
    return List.copyOf(departures);
  }

  public List<Unconfirmed> unconfirmed() {
    return List.copyOf(unconfirmed);
  }

  public Optional<Unconfirmed> unconfirmed(int topic, int group) {
    return unconfirmed.stream().filter(it -> it.topic == topic && it.group == group).findAny();
  }

  /** Whether the group is known here, and no earlier one of its name may still be at work. */
  public boolean mayStart(GroupInfo group) {
    return groups.containsKey(group.id()) && departures.stream().noneMatch(it -> it.isOf(group));
  }

  public Arbitrations arbitrations() {
    return arbitrations;
  }

  public Lineage lineage() {
    return lineage;
  }

  public Routing routing() {
    return routing;
  }
}
