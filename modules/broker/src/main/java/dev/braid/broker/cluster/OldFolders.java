package dev.braid.broker.cluster;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Folders that may have the only copies of messages, or could come to. Nothing but an operator can
 * deal with them, so they are part of the metadata, and health names each until it is settled. The
 * same goes for {@link Repeats}.
 */
public final class OldFolders {
  public static final int FORMAT = 6;
  private static final int MOST = 256;

  enum Kind {
    /** Its node has stopped, since the cluster has another history. */
    REFUSED,
    /** It takes itself for a voter of the controller. So far, a fellow voter can contradict it. */
    LEFT_BEHIND,
    /** The same, once all its fellows have left too. Together they could start a second cluster. */
    RETIRED
  }

  record Folder(Kind kind, int node, Address address, long incarnation, long version) {}

  /**
   * @param staying the voters that have yet to leave, of a controller that has begun to move
   */
  public record Image(List<Folder> folders, List<Integer> staying, List<Repeats.Row> repeats) {}

  private final List<Folder> folders = new ArrayList<>();
  private final List<Integer> staying = new ArrayList<>();
  private final Repeats repeats = new Repeats();

  /** Call it before the change is applied to that directory. */
  void note(Change change, ClusterMetadata before, long version) {
    if (before.format().get() < FORMAT) {
      return;
    }
    switch (change) {
      case Change.FolderRefused it when isNews(it) ->
          add(new Folder(Kind.REFUSED, it.node(), it.address(), it.incarnation(), version));
      case Change.FolderSettled it -> {
        folders.removeIf(settledBy(it));
        if (it.incarnation() == Change.FolderSettled.ANY) {
          repeats.dismiss(it.address());
        }
      }
      case Change.RepeatsFound it -> repeats.add(it, before.lineage());
      case Change.LogLed led when led.log() == Ids.CONTROLLER_LOG && before.isNews(led) ->
          votersIn(before)
              .filter(id -> led.voters().stream().noneMatch(it -> it.node() == id))
              .forEach(id -> onLeft(id, before, version));
      case Change.NodeAdmitted it when before.isNews(it) ->
          votersIn(before).filter(id -> id == it.node()).forEach(id -> onLeft(id, before, version));
      default -> {}
    }
  }

  private static Stream<Integer> votersIn(ClusterMetadata metadata) {
    return metadata.log(Ids.CONTROLLER_LOG).stream()
        .flatMap(log -> log.voters().stream())
        .map(ReplicaId::node);
  }

  private void onLeft(int voter, ClusterMetadata before, long version) {
    long disk = before.incarnationOf(voter);
    before
        .node(voter)
        .ifPresent(
            it -> add(new Folder(Kind.LEFT_BEHIND, voter, it.info().address(), disk, version)));
    if (staying.isEmpty()) {
      votersIn(before).forEach(staying::add);
    }
    staying.removeIf(it -> it == voter);
    if (staying.isEmpty()) {
      folders.replaceAll(
          it ->
              it.kind == Kind.LEFT_BEHIND
                  ? new Folder(Kind.RETIRED, it.node, it.address, it.incarnation, it.version)
                  : it);
    }
  }

  private void add(Folder folder) {
    folders.add(folder);
    if (folders.size() > MOST) {
      folders.removeFirst();
    }
  }

  boolean isNews(Change.FolderRefused change) {
    return folders.stream()
        .noneMatch(
            it ->
                it.kind == Kind.REFUSED
                    && it.address.equals(change.address())
                    && it.incarnation == change.incarnation());
  }

  public boolean isNews(Change.FolderSettled change) {
    return folders.stream().anyMatch(settledBy(change))
        || (change.incarnation() == Change.FolderSettled.ANY
            && repeats.areOpenAt(change.address()));
  }

  boolean isNews(Change.RepeatsFound change) {
    return repeats.isNews(change);
  }

  /** A refused folder may have been moved aside, so another disk in its place settles nothing. */
  private static Predicate<Folder> settledBy(Change.FolderSettled change) {
    return it ->
        it.address.equals(change.address())
            && (it.kind != Kind.REFUSED
                || change.incarnation() == Change.FolderSettled.ANY
                || change.incarnation() == it.incarnation);
  }

  /** Whether a node that the cluster accepts has saved all that is noted of its address. */
  public boolean isKnownTo(PeerMessage.Heartbeat heartbeat) {
    return !folders.isEmpty()
        && folders.stream()
            .filter(it -> it.address.equals(heartbeat.node().address()))
            .allMatch(it -> it.version <= heartbeat.savedVersion());
  }

  public Stream<NodeReport.Notice> notices() {
    return Stream.concat(
        folders.stream()
            .filter(it -> it.kind != Kind.LEFT_BEHIND)
            .map(it -> new NodeReport.Notice(true, describe(it)))
            .distinct(),
        repeats.notices());
  }

  private static String describe(Folder folder) {
    String problem =
        folder.kind == Kind.REFUSED
            ? "was refused, and its folder may have the only copy of some messages. Unless you"
                + " meant to drop them, run 'braid node export' on it"
            : "has a folder of a controller that has since left all its nodes, and such folders"
                + " can start a second cluster. Empty it, and delete its snapshots";
    return "node %d at %s %s. Then run 'braid node dismiss %s'"
        .formatted(folder.node, folder.address, problem, folder.address);
  }

  /** None if it has nothing to say, as in earlier formats. */
  List<Image> image() {
    return folders.isEmpty() && staying.isEmpty() && repeats.image().isEmpty()
        ? List.of()
        : List.of(new Image(List.copyOf(folders), List.copyOf(staying), repeats.image()));
  }

  void restore(List<Image> images) {
    folders.clear();
    staying.clear();
    repeats.restore(images.stream().flatMap(it -> it.repeats.stream()));
    for (Image image : images) {
      folders.addAll(image.folders);
      staying.addAll(image.staying);
    }
  }
}
