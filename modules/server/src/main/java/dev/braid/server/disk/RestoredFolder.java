package dev.braid.server.disk;

import dev.braid.broker.node.ClusterIdFile;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.protocol.port.Folder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A stopped node's data folder, locked while it is given the ID of a restored cluster. */
final class RestoredFolder implements AutoCloseable {
  private final Path path;
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final FileDisk disk;
  private final Folder folder;

  /**
   * What a folder says of its cluster.
   *
   * @param running the ID under which the node last ran
   * @param declared the ID under which it will next start, or 0 if no restore has been declared
   */
  record Identity(int node, long founding, long running, long declared) {
    boolean hasRunAs(long id) {
      return running == id;
    }

    /** Whether a restore has been declared, and the node has not started since. */
    boolean isPending() {
      return declared != 0 && declared != running;
    }
  }

  /** Fails if a node runs on the folder, or if none ever has. */
  RestoredFolder(Path path) throws IOException {
    if (!Files.isDirectory(path.resolve(SavedMetadata.FOLDER))) {
      throw new IllegalArgumentException(
          path
              + " is not a node's data folder, or you may not read it."
              + " An empty one needs no ID: its node learns that from its seeds");
    }
    this.path = path;
    this.disk = FileDisk.open(path, 0, Runnable::run, failure::completeExceptionally);
    this.folder = disk.open(SavedMetadata.FOLDER);
  }

  Identity identity() {
    Optional<SavedMetadata> saved = await(done -> folder.read(SavedMetadata::read, done));
    long declared =
        this.<Optional<Long>>await(done -> folder.read(ClusterIdFile::read, done)).orElse(0L);
    return saved
        .map(
            it ->
                new Identity(
                    it.owner(),
                    it.image().founding().clusterId(),
                    it.image().view().clusterId(),
                    declared))
        .filter(it -> it.founding != 0)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    path
                        + " is damaged, or its node never joined a cluster: copy the backup"
                        + " again, or start that node on an empty folder"));
  }

  /** Returns once the ID is durable. */
  void declare(long id) throws IOException {
    new ClusterIdFile(id).write(folder);
    var _ = await(done -> folder.sync(() -> done.accept(id)));
    giveFilesToOwner();
  }

  /** Root may declare the restore, and a node that could not read the files would not start. */
  private void giveFilesToOwner() throws IOException {
    Path parent = path.resolve(SavedMetadata.FOLDER);
    UserPrincipal owner = Files.getOwner(parent);
    List<Path> written = new ArrayList<>(List.of(path.resolve(DataFolder.LOCK)));
    ClusterIdFile.FILES.forEach(name -> written.add(parent.resolve(name)));
    for (Path file : written) {
      var view =
          Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS);
      if (!view.getOwner().equals(owner)) {
        view.setOwner(owner);
      }
    }
  }

  private <T> T await(Consumer<Consumer<T>> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    task.accept(result::complete);
    CompletableFuture.anyOf(result, failure).join();
    return result.join();
  }

  @Override
  public void close() throws IOException {
    disk.close();
  }
}
