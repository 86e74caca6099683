package dev.braid.server.export;

import dev.braid.broker.export.Export;
import dev.braid.broker.export.Findings;
import dev.braid.broker.export.StoppedFolder;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.broker.recovery.ReplicaFolders;
import dev.braid.protocol.model.Delivery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/** An {@link Export} from real folders, in which no node can start meanwhile. */
public final class FolderExport {
  /** As in {@link Findings}. */
  public record Report(List<String> missing, List<String> unproven, List<String> notes) {}

  private FolderExport() {}

  public static Report run(
      List<Path> paths, String topic, boolean salvages, boolean vouches, Consumer<Delivery> out)
      throws IOException {
    List<FileChannel> locks = new ArrayList<>();
    try {
      for (Path path : paths) {
        Path lock = path.resolve(".lock");
        if (Files.exists(lock)) {
          locks.add(FileChannel.open(lock));
          share(locks.getLast(), path);
        }
      }
      Findings found =
          Export.run(
              paths.stream().map(FolderExport::open).toList(),
              topic,
              new Export.Options(salvages, vouches),
              out);
      return new Report(found.missing(), found.unproven(), found.notes());
    } finally {
      for (FileChannel lock : locks) {
        lock.close();
      }
    }
  }

  private static void share(FileChannel lock, Path path) throws IOException {
    try {
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new IllegalStateException("a node is using " + path + ": stop it first");
      }
    } catch (OverlappingFileLockException heldAlready) {
      // The folder was named twice.
    }
  }

  private static StoppedFolder open(Path path) {
    if (!Files.isDirectory(path)) {
      throw new IllegalArgumentException("there is no folder " + path);
    }
    StoppedFolder folder = new StoppedFolder(path.toString(), new TreeMap<>());
    new ReadOnlyFiles(path)
        .list().stream()
            .filter(ReplicaFolders.NAME.asMatchPredicate().or(SavedMetadata.FOLDER::equals))
            .forEach(name -> folder.folders().put(name, new ReadOnlyFiles(path.resolve(name))));
    if (folder.folders().isEmpty()) {
      throw new IllegalArgumentException(
          path + " is not a node's data folder, which holds 'node' and folders such as 'log-1-12'");
    }
    return folder;
  }
}
