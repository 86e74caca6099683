package dev.braid.migration;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;

/**
 * A finished migration of a stopped cluster of 6f46935. See docs/upgrades.md.
 *
 * @param folders each node's new data folder
 */
public record Migration(List<String> folders, int topics, int groups, long messages) {
  /** Writes the new folders under {@code target}, which appears whole or not at all. */
  public static Migration run(List<Path> sources, Path target) throws IOException {
    if (Files.exists(target)) {
      throw new IllegalArgumentException(target + " exists already: name a new folder");
    }
    try (OldCluster cluster = new OldCluster();
        NewFolders folders = new NewFolders(target)) {
      for (Path source : sources) {
        cluster.add(source);
      }
      OldLog controller = cluster.log(Ids.CONTROLLER_LOG);
      OldDirectory old = new OldDirectory(controller.latest());
      old.wanted.keySet().stream().filter(cluster::hasEntriesOf).forEach(old.formed::add);
      Format2.Directory directory =
          old.convert(old.wanted.keySet().stream().map(id -> describe(id, old, cluster)).toList());
      if (directory.version() < cluster.savedVersion) {
        throw new IllegalStateException(
            "a node knows of changes that the controller's folders lack" + OldLog.REMEDY);
      }
      IntFunction<NewLog> newLog =
          id -> new NewLog(cluster.log(id), cluster.newMembers(id, old.wanted.get(id)), folders);
      newLog.apply(Ids.CONTROLLER_LOG).writeController(directory);
      long messages = 0;
      for (int log : old.formed) {
        if (log != Ids.CONTROLLER_LOG) {
          messages += newLog.apply(log).writeLanes(old.topics);
        }
      }
      for (int node : cluster.nodes.keySet()) {
        var saved = new Format2.Saved(node, Format2.INCARNATION, Format2.NONE, directory);
        folders.write(
            node, Path.of("node", "directory"), Format2.smallFile(Format2.Saved.class, saved));
      }
      folders.commit();
      return new Migration(
          cluster.nodes.keySet().stream()
              .map(it -> NewFolders.folderOf(it, target).toString())
              .toList(),
          directory.topics().size(),
          directory.groups().size(),
          messages);
    }
  }

  /** A move that was under way goes on. */
  private static LogInfo describe(int log, OldDirectory directory, OldCluster cluster) {
    List<ReplicaId> wanted = directory.wanted.get(log);
    if (!directory.formed.contains(log)) {
      return LogInfo.founding(log, wanted);
    }
    OldReplica latest = cluster.log(log).latest();
    List<ReplicaId> voters = cluster.newMembers(log, wanted).voters();
    return new LogInfo(
        log, wanted, voters, latest.members.index(), voters.getFirst().node(), latest.last.term());
  }
}
