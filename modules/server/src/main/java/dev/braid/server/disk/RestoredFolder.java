package dev.braid.server.disk;

import dev.braid.broker.node.ClusterIdFile;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Codec;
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
import java.util.stream.Stream;

/** A stopped node's data folder, locked while it is given the ID of a restored cluster. */
final class RestoredFolder implements AutoCloseable {
  /** The IDs that it has been restored from. Only this command reads them. */
  private static final String FORMER_FILE = "former-clusters";

  private static final Codec<Former> FORMER = Codec.of(Former.class);

  private record Former(List<Long> ids) {}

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
  record Identity(int node, long founding, long running, long declared, List<Long> former) {
    boolean hasLeft(long id) {
      return running != id && (founding == id || former.contains(id));
    }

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
                    declared,
                    former()))
        .filter(it -> it.founding != 0)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    path
                        + " is damaged, or its node never joined a cluster: copy the backup"
                        + " again, or start that node on an empty folder"));
  }

  private List<Long> former() {
    Optional<Former> former =
        await(
            done ->
                folder.read(
                    files -> SmallFile.read(files, FORMER_FILE, it -> SmallFile.decode(FORMER, it)),
                    done));
    return former.map(Former::ids).orElse(List.of());
  }

  /** Returns once the ID is durable. */
  void declare(long id) throws IOException {
    List<Long> ids =
        Stream.concat(former().stream(), Stream.of(identity().running)).distinct().toList();
    SmallFile.discardDraft(folder, FORMER_FILE);
    SmallFile.replace(folder, FORMER_FILE, SmallFile.encode(FORMER, new Former(ids)));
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
    written.add(parent.resolve(FORMER_FILE));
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
