package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a directory remembers of its own past, so that a {@link Fork} can be judged. */
public final class LastChanges {
  private static final int MOST_RECOVERED = 1_024;

  /** The controller's first term begins as any restart does. */
  private static final long FOUNDING_RESTART = 2;

  private static final int CREATIONS_FORMAT = 5;

  record Creation(int topic, History.Point point) {}

  record Seen(int node, long version) {}

  /** A replica that reopened its log on an old copy, and had to give way at this version. */
  public record Displaced(int log, ReplicaId replica, long version) {}

  /** In each format it is a list of one, which earlier versions did not write. */
  public record Image(
      long lasting,
      long restarted,
      List<Seen> seen,
      @Since(3) boolean inDoubt,
      @Since(3) Optional<History.Point> idGiven,
      @Since(3) List<History.Point> recovered,
      @Since(4) List<Displaced> displaced,
      @Since(CREATIONS_FORMAT) List<Creation> creations,
      @Since(OldFolders.FORMAT) List<OldFolders.Image> oldFolders) {}

  private final Map<Integer, Long> seenAt = new TreeMap<>();
  private final Map<Integer, Creation> creations = new TreeMap<>();
  private final OldFolders oldFolders = new OldFolders();
  private long lasting;
  private long restarted;
  private boolean inDoubt;
  private History.Point idGiven = History.Point.START;

  /** The last point of each term of another history whose changes were recovered, newest first. */
  private List<History.Point> recovered = List.of();

  /** Newest first. */
  private List<Displaced> displaced = List.of();

  /** Call it before the change is applied to that directory. */
  void note(Change change, ClusterMetadata before, long version) {
    lasting = isLasting(change, before) ? version : lasting;
    idGiven = change.givesId() ? before.history().at(version) : idGiven;
    oldFolders.note(change, before, version);
    switch (change) {
      case Change.ControllerRestarted _ -> {
        restarted = version;
        inDoubt = true;
      }
      case Change.LogsHeard _ -> inDoubt = false;
      case Change.Recovered it -> {
        idGiven = it.idGiven();
        displaced =
            Stream.concat(it.displaced().stream(), displaced.stream())
                .limit(MOST_RECOVERED)
                .toList();
        recovered =
            Stream.concat(it.terms().stream(), recovered.stream()).limit(MOST_RECOVERED).toList();
      }
      case Change.NodeChanged it when it.node().up() -> seenAt.put(it.node().id(), version);
      case Change.NodeRemoved it -> seenAt.remove(it.node());
      case Change.TopicCreated it when before.format().get() >= CREATIONS_FORMAT ->
          creations.put(
              it.topic().id(), new Creation(it.topic().id(), before.history().at(version)));
      case Change.TopicDeleted(int topic) -> creations.remove(topic);
      default -> {}
    }
  }

  private static boolean isLasting(Change change, ClusterMetadata before) {
    return switch (change) {
      case Change.TermBegun _,
          Change.Arbitrated _,
          Change.LogsHeard _,
          Change.FolderRefused _,
          Change.FolderSettled _,
          Change.RepeatsFound _ ->
          false;
      case Change.NodeChanged(NodeStatus now) ->
          before.node(now.id()).filter(it -> it.draining() == now.draining()).isEmpty();
      case Change.LogLed led ->
          before
              .log(led.log())
              .filter(it -> it.term() > 0 && it.membersIndex() == led.membersIndex())
              .isEmpty();
      default -> true;
    };
  }

  /** That of the last change that the nodes would not simply report again if it were lost. */
  long lasting() {
    return lasting;
  }

  /** That of the last {@link Change.ControllerRestarted}; or 0. */
  public long restarted() {
    return restarted;
  }

  public boolean hasRestartedSinceFounding() {
    return restarted > FOUNDING_RESTART;
  }

  /** Whether a log may know of an ID that the controller has lost. It then gives out none. */
  public boolean isInDoubt() {
    return inDoubt;
  }

  /** Where the last ID of a topic or group was given out, in this history or a recovered one. */
  public History.Point idGiven() {
    return idGiven;
  }

  /** Empty for a topic that was created before format 5, or recovered. */
  public Optional<History.Point> creationOf(int topic) {
    return Optional.ofNullable(creations.get(topic)).map(Creation::point);
  }

  List<History.Point> recovered() {
    return recovered;
  }

  public OldFolders oldFolders() {
    return oldFolders;
  }

  public boolean hasRecovered() {
    return !recovered.isEmpty();
  }

  /** That at which the replica was last {@link Displaced}; or 0. */
  public long displacedAt(int log, ReplicaId replica) {
    for (Displaced it : displaced) {
      if (it.log == log && it.replica.equals(replica)) {
        return it.version;
      }
    }
    return 0;
  }

  /** A node whose metadata is older than this may speak for a {@link Displaced} replica. */
  public long lastDisplaced() {
    return displaced.isEmpty() ? 0 : displaced.getFirst().version;
  }

  /** That at which the node was last found to be up; or 0. */
  long seenAt(int node) {
    return seenAt.getOrDefault(node, 0L);
  }

  /** Whether the node has yet to be found up since the last {@link Change.ControllerRestarted}. */
  public boolean isUnseen(int node) {
    return seenAt(node) < restarted;
  }

  public List<Image> image() {
    var seen = seenAt.entrySet().stream().map(it -> new Seen(it.getKey(), it.getValue())).toList();
    return List.of(
        new Image(
            lasting,
            restarted,
            seen,
            inDoubt,
            Optional.of(idGiven),
            recovered,
            displaced,
            List.copyOf(creations.values()),
            oldFolders.image()));
  }

  /** Where an earlier release kept less, any change up to these may have been of the worst kind. */
  void restore(List<Image> images, long version, History.Point catalog) {
    Image image =
        images.isEmpty()
            ? new Image(
                version,
                0,
                List.of(),
                false,
                Optional.empty(),
                List.of(),
                List.of(),
                List.of(),
                List.of())
            : images.getFirst();
    lasting = image.lasting;
    restarted = image.restarted;
    inDoubt = image.inDoubt;
    idGiven = image.idGiven.orElse(catalog);
    recovered = image.recovered;
    displaced = image.displaced;
    oldFolders.restore(image.oldFolders);
    creations.clear();
    image.creations.forEach(it -> creations.put(it.topic, it));
    seenAt.clear();
    image.seen.forEach(it -> seenAt.put(it.node, it.version));
  }
}
