package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of a node's replicas. One that holds another history of its log is set aside: no
 * replica is opened on it, and health names it until an operator has taken it away.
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
   * @param displacedAt the version at which its earlier folder had to be set aside; or 0
   */
  record Name(int log, long generation, long displacedAt) {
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

    String text() {
      return "log-" + log + "-" + generation + (displacedAt == 0 ? "" : "-" + displacedAt);
    }
  }

  private final NodeContext node;
  private final Set<String> setAside = new TreeSet<>();
  private final Set<Name> unsaved = new HashSet<>();

  ReplicaFolders(NodeContext node) {
    this.node = node;
  }

  /** Those to open, earlier generations first. */
  List<Name> inUse() {
    List<String> all = node.disk().folders();
    setAside.retainAll(all);
    return all.stream()
        .filter(name -> !setAside.contains(name))
        .flatMap(name -> Name.parse(name).stream())
        .sorted(Comparator.comparingLong(Name::generation))
        .toList();
  }

  void setAside(Name folder) {
    LOG.error("{}", describe(folder.text()));
    node.marks().hit("node.replica_set_aside");
    setAside.add(folder.text());
    unsaved.add(folder);
  }

  /** They are saved with the metadata. */
  List<String> allSetAside() {
    return List.copyOf(setAside);
  }

  void load(List<String> saved) {
    setAside.addAll(saved);
  }

  void onSaved(List<String> saved) {
    unsaved.removeIf(it -> saved.contains(it.text()));
  }

  boolean hasUnsaved() {
    return !unsaved.isEmpty();
  }

  /** Of a log's two folders, a restart deletes the earlier unless it is known to be set aside. */
  boolean mayCreate(int log) {
    return unsaved.stream().noneMatch(it -> it.log == log);
  }

  /** The metadata may list a replica again, once it has taken changes back from another node. */
  void onOpened(Name folder) {
    setAside.remove(folder.text());
  }

  Stream<NodeReport.Notice> notices() {
    if (!setAside.isEmpty()) {
      setAside.retainAll(node.disk().folders());
      unsaved.removeIf(it -> !setAside.contains(it.text()));
    }
    return setAside.stream().map(it -> new NodeReport.Notice(hasMessages(it), describe(it)));
  }

  public static boolean hasMessages(String folder) {
    return Name.parse(folder).orElseThrow().log != Ids.CONTROLLER_LOG;
  }

  private String describe(String folder) {
    return "node %d has set aside its folder %s, since two disks of that log went back. "
            .formatted(node.id(), folder)
        + (hasMessages(folder)
            ? "It may hold messages that the log lacks: move it into an empty folder, and run"
                + " 'braid node export' on that"
            : "It holds no messages, and may be deleted");
  }
}
