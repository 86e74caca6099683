package dev.braid.migration;

import dev.braid.log.Members;
import dev.braid.protocol.model.ReplicaId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The data folders of 6f46935, locked so that no node can start in them. Nothing is written there.
 */
final class OldCluster implements AutoCloseable {
  private static final Pattern REPLICA = Pattern.compile("log-(\\d{1,4})-(\\d{1,18})");

  final Map<Integer, Path> nodes = new TreeMap<>();
  private final List<OldReplica> replicas = new ArrayList<>();
  private final List<FileChannel> locks = new ArrayList<>();
  private long clusterId;

  /** The latest version of the metadata that any node has saved. */
  long savedVersion;

  void add(Path folder) throws IOException {
    Old.Saved saved =
        Old.read(folder.resolve("node", "directory"), Old.codecOf(Old.Saved.class))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        folder
                            + " has no sound node/directory of release 0.0.1. A later release's"
                            + " folder needs no migration"));
    Path twin = nodes.put(saved.node(), folder);
    if (clusterId != 0 && clusterId != saved.directory().clusterId()) {
      throw new IllegalArgumentException(folder + " is of another cluster than the first folder");
    } else if (twin != null) {
      throw new IllegalArgumentException(
          twin + " and " + folder + " are both node " + saved.node());
    }
    clusterId = saved.directory().clusterId();
    savedVersion = Math.max(savedVersion, saved.directory().version());
    lock(folder);
    try (Stream<Path> children = Files.list(folder)) {
      for (Path child : children.sorted().toList()) {
        addReplica(saved.node(), child);
      }
    }
  }

  private void lock(Path folder) throws IOException {
    if (Files.exists(folder.resolve(".lock"))) {
      locks.add(FileChannel.open(folder.resolve(".lock")));
      if (locks.getLast().tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new IllegalStateException("a node is using " + folder + ": stop the cluster first");
      }
    }
  }

  private void addReplica(int node, Path folder) throws IOException {
    Matcher name = REPLICA.matcher(folder.getFileName().toString());
    Optional<Old.Checkpoint> checkpoint =
        name.matches()
            ? Old.read(folder.resolve("checkpoint"), Old.codecOf(Old.Checkpoint.class))
            : Optional.empty();
    if (checkpoint.isPresent()) {
      var id = new ReplicaId(node, Long.parseLong(name.group(2)));
      replicas.add(new OldReplica(Integer.parseInt(name.group(1)), id, folder, checkpoint.get()));
    }
  }

  boolean hasEntriesOf(int log) {
    return replicas.stream().anyMatch(it -> it.log == log && it.last.index() > 0);
  }

  OldLog log(int id) {
    OldLog log = OldLog.of(id, replicas.stream().filter(it -> it.log == id).toList());
    requireFolders(id, log.latest().members.voters());
    return log;
  }

  /**
   * 6f46935 removed a voter before it promoted the next, and no later release can go on from
   * between the two. Every new voter gets the whole log, so the newcomer can vote at once.
   */
  Members newMembers(int log, List<ReplicaId> wanted) {
    Members old = log(log).latest().members;
    if (old.voters().size() >= wanted.size()) {
      return old;
    }
    List<ReplicaId> voters =
        Stream.concat(old.voters().stream(), wanted.stream())
            .distinct()
            .limit(wanted.size())
            .toList();
    requireFolders(log, voters);
    return new Members(old.index(), voters, List.of());
  }

  private void requireFolders(int log, List<ReplicaId> voters) {
    for (ReplicaId voter : voters) {
      if (!nodes.containsKey(voter.node())) {
        throw new IllegalStateException(
            "log " + log + " is also on node " + voter.node() + OldLog.REMEDY);
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (FileChannel lock : locks) {
      lock.close();
    }
  }
}
