package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of a node's replicas. One that holds another history of its log is set aside: no
 * replica is opened on it, its messages are copied into the log, and health names it until it is
 * gone.
 */
public final class ReplicaFolders {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolders.class);

  /**
   * The name of a replica's folder: the parts of a {@link Name}, of which the last may be left out.
   */
  public static final Pattern NAME = Pattern.compile("log-(\\d{1,4})-(\\d{1,18})(?:-(\\d{1,18}))?");

  /**
   * Which replica a folder holds.
   *
   * @param displacedAt the version at which its earlier folder had to be set aside; or 0. It is one
   *     more for each that a {@link HistoryCheck} has failed since
   */
  public record Name(int log, long generation, long displacedAt) {
    static Optional<Name> parse(String text) {
      return Optional.of(NAME.matcher(text))
          .filter(Matcher::matches)
          .map(
              it ->
                  new Name(
                      Integer.parseInt(it.group(1)),
                      Long.parseLong(it.group(2)),
                      it.group(3) == null ? 0 : Long.parseLong(it.group(3))));
    }

    public String text() {
      return "log-" + log + "-" + generation + (displacedAt == 0 ? "" : "-" + displacedAt);
    }
  }

  private record OwnCluster(NodeContext node) implements CopyTarget {
    @Override
    public ClusterMetadata directory() {
      return node.metadata();
    }

    @Override
    public boolean hasTopic(int id) {
      return node.metadata().topic(id).isPresent();
    }

    @Override
    public boolean isMerged() {
      return true;
    }

    /** A replica that gave way had saved nothing. */
    @Override
    public boolean mayOnlyBeAheadOf(Name folder) {
      var replica = new ReplicaId(node.id(), folder.generation);
      return folder.displacedAt < node.metadata().lastChanges().displacedAt(folder.log, replica);
    }

    @Override
    public void send(PeerMessage.ToLeader question) {
      node.peers().sendToLeader(question);
    }
  }

  /** By then the replica has closed its files, and the log has got back its lost lanes. */
  private static final long SETTLE_NANOS = 5 * Clock.SECOND;

  private final NodeContext node;
  private final Map<String, HistoryCopier> copiers = new TreeMap<>();
  private long copyAt;
  private final Set<String> setAside = new TreeSet<>();
  private final Set<Name> unsaved = new HashSet<>();

  /** Their replicas may still be members. After a restart one is opened, and found out, again. */
  private final Set<Name> ofLostHistories = new HashSet<>();

  public ReplicaFolders(NodeContext node) {
    this.node = node;
  }

  /** Those to open, earlier generations first. */
  public List<Name> inUse() {
    List<String> all = node.disk().folders();
    setAside.retainAll(all);
    return all.stream()
        .filter(name -> !setAside.contains(name))
        .flatMap(name -> Name.parse(name).stream())
        .sorted(Comparator.comparingLong(Name::generation).thenComparingLong(Name::displacedAt))
        .toList();
  }

  /**
   * Asks the folders themselves, when no saved metadata lists them. Nothing then shows that the
   * earlier of a log's two folders may be deleted, so that is kept too.
   */
  public void findSetAside(Runnable then) {
    findSetAside(new ArrayDeque<>(inUse()), then);
  }

  private void findSetAside(ArrayDeque<Name> rest, Runnable then) {
    Name name = rest.poll();
    if (name == null) {
      then.run();
      return;
    }
    Folder folder = node.disk().open(name.text());
    folder.read(
        files -> files.list().contains(Recovery.SET_ASIDE_FILE),
        marked -> {
          folder.close(false);
          if (marked || rest.stream().anyMatch(later -> later.log == name.log)) {
            setAside.add(name.text());
          }
          findSetAside(rest, then);
        });
  }

  /** In case the saved metadata is lost. The file is empty, so that a full disk has room for it. */
  private void mark(String name) {
    Folder folder = node.disk().open(name);
    folder.write(Recovery.SET_ASIDE_FILE, 0, new byte[0]);
    folder.sync(
        () -> {
          if (!setAside.contains(name)) {
            folder.delete(Recovery.SET_ASIDE_FILE); // It has been opened again meanwhile.
          }
          folder.close(false);
        });
  }

  public void setAside(Name folder) {
    LOG.error("{}", describe(folder.text()));
    node.marks().hit("node.replica_set_aside");
    setAside.add(folder.text());
    unsaved.add(folder);
    mark(folder.text());
    copyAt = node.nanos() + SETTLE_NANOS;
  }

  public void neverReopen(Name folder) {
    ofLostHistories.add(folder);
  }

  public Name nameFor(int log, long generation, long displacedAt) {
    return new Name(
        log,
        generation,
        ofLostHistories.stream()
            .filter(it -> it.log == log && it.generation == generation)
            .mapToLong(it -> it.displacedAt + 1)
            .reduce(displacedAt, Math::max));
  }

  public static boolean isCopied(Files files) {
    return files.size(Recovery.COPIED_FILE) > 0;
  }

  /** Once a second. A copier skips the topics that the metadata lacks, so that must be current. */
  public void tick(boolean controllerAnswers) {
    if (!setAside.isEmpty() && node.nanos() >= copyAt) {
      forgetRemoved();
      for (String folder : setAside) {
        if (controllerAnswers
            && node.metadata().version() > 0
            && hasMessages(folder)
            && !copiers.containsKey(folder)) {
          copiers.put(
              folder,
              new HistoryCopier(node, Name.parse(folder).orElseThrow(), new OwnCluster(node)));
          copiers.get(folder).start();
        }
      }
    }
  }

  public void onAnswer(PeerMessage.CopierAnswer answer) {
    copiers.values().forEach(it -> it.onAnswer(answer));
  }

  private void forgetRemoved() {
    List<String> all = node.disk().folders();
    List.copyOf(setAside).stream().filter(it -> !all.contains(it)).forEach(this::forget);
  }

  private void forget(String folder) {
    setAside.remove(folder);
    unsaved.removeIf(it -> it.text().equals(folder));
    Optional.ofNullable(copiers.remove(folder)).ifPresent(it -> it.end(HistoryCopier.State.LEFT));
  }

  /** They are saved with the metadata. */
  public List<String> allSetAside() {
    return List.copyOf(setAside);
  }

  public void load(List<String> saved) {
    setAside.addAll(saved);
    if (!saved.isEmpty()) {
      // An earlier release marked none.
      node.disk().folders().stream().filter(saved::contains).forEach(this::mark);
    }
  }

  public void onSaved(List<String> saved) {
    unsaved.removeIf(it -> saved.contains(it.text()));
  }

  public boolean hasUnsaved() {
    return !unsaved.isEmpty();
  }

  /** Of a log's two folders, a restart deletes the earlier unless it is known to be set aside. */
  public boolean mayCreate(int log) {
    return unsaved.stream().noneMatch(it -> it.log == log);
  }

  /** The metadata may list a replica again, once it has taken changes back from another node. */
  public void onOpened(Name folder) {
    forget(folder.text());
  }

  public Stream<NodeReport.Notice> notices() {
    return setAside.stream().map(it -> new NodeReport.Notice(hasMessages(it), describe(it)));
  }

  public static boolean hasMessages(String folder) {
    return Name.parse(folder).orElseThrow().log != Ids.CONTROLLER_LOG;
  }

  private String describe(String folder) {
    return "node %d has set aside its folder %s, since two disks of that log went back. "
            .formatted(node.id(), folder)
        + (hasMessages(folder)
            ? adviceFor(copiers.get(folder))
            : "It holds no messages, and may be deleted");
  }

  private static String adviceFor(HistoryCopier copier) {
    return switch (copier == null ? HistoryCopier.State.COPYING : copier.state()) {
      case COPYING -> "The messages that the log lacks are being copied from it";
      case COPIED ->
          "The log has all its messages, but groups may have got them out of order, or again."
              + " Delete it once you have no use for 'braid node export' of it";
      case LEFT ->
          "It may hold messages that the log lacks: move it into an empty folder, and run 'braid"
              + " node export' on that";
    };
  }
}
