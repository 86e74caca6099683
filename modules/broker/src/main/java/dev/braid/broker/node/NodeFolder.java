package dev.braid.broker.node;

import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.FormerVoters;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.recovery.FormerVoterWatch;
import dev.braid.log.store.SmallFile;
import dev.braid.log.store.SmallFileScrubber;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The files that are a node's own, and no replica's: its metadata, its cluster's ID, and the {@link
 * FormerVoters}.
 */
final class NodeFolder implements FormerVoterWatch.Store {
  private static final String FORMER_VOTERS_FILE = "former-voters";

  private record OnDisk(
      Optional<MetadataFile.Found<SavedMetadata>> found,
      Optional<Long> declaredId,
      boolean idHasItsCopy,
      FormerVoters formerVoters) {}

  private final NodeContext node;
  private final Folder folder;
  private final SmallFileScrubber scrubber;
  final DiskProbe probe;

  /** What the {@link ClusterIdFile} says; or 0. */
  private volatile long declaredId;

  /**
   * That of the saved metadata, which is how a node remembers its cluster's; or 0 if no sound file
   * has it.
   */
  private int savedFormat;

  private FormerVoters formerVoters = FormerVoters.NONE;

  /** Those that are under way. */
  private int saves;

  NodeFolder(NodeContext node) {
    this.node = node;
    this.folder = node.disk().open(SavedMetadata.FOLDER);
    this.probe = new DiskProbe(node, folder);
    this.scrubber =
        new SmallFileScrubber(
            "node " + node.id(), folder, node.loop(), node.settings().log(), node.marks());
    scrubber.watch(SavedMetadata.FILE, () -> savedFormat != 0, () -> savedFormat = 0);
    scrubber.watch(
        FORMER_VOTERS_FILE,
        () -> saves == 0 && !formerVoters.equals(FormerVoters.NONE),
        () -> save(formerVoters));
    for (String file : ClusterIdFile.FILES) {
      scrubber.watch(file, () -> saves == 0 && declaredId != 0, this::saveId);
    }
  }

  void tick() {
    probe.tick();
    scrubber.tick();
  }

  long declaredId() {
    return declaredId;
  }

  private void saveId() {
    new ClusterIdFile(declaredId).write(folder);
    sync(() -> {});
  }

  private void sync(Runnable done) {
    saves++;
    folder.sync(
        () -> {
          saves--;
          done.run();
        });
  }

  private static WrongFolderException unknownRestore() {
    return new WrongFolderException(
        "the file node/cluster is damaged or unreadable, and has no sound copy. It held the ID of a"
            + " restore. If this node has run since that restore, delete node/cluster and"
            + " node/cluster-copy. If not, run 'braid cluster restore' on this folder again, with"
            + " the --id that any other folders were given");
  }

  void read(Consumer<Optional<SavedMetadata>> done) {
    folder.read(
        files ->
            new OnDisk(
                SavedMetadata.find(files),
                ClusterIdFile.read(files),
                ClusterIdFile.hasItsCopy(files),
                readFormerVoters(files)),
        onDisk -> {
          declaredId = onDisk.declaredId.orElseThrow(NodeFolder::unknownRestore);
          if (!onDisk.idHasItsCopy) {
            saveId();
          }
          formerVoters = onDisk.formerVoters;
          node.peers().fence().keepClusterId(declaredId);
          savedFormat = onDisk.found.map(MetadataFile.Found::format).orElse(0);
          node.format().raiseTo(savedFormat);
          done.accept(onDisk.found.map(MetadataFile.Found::value));
        });
  }

  private static FormerVoters readFormerVoters(Files files) {
    return SmallFile.read(files, FORMER_VOTERS_FILE, it -> SmallFile.decode(FormerVoters.CODEC, it))
        .orElse(FormerVoters.NONE);
  }

  @Override
  public FormerVoters formerVoters() {
    return formerVoters;
  }

  void discardDraft() {
    SmallFile.discardDraft(folder, SavedMetadata.FILE);
  }

  /** If not, it must be saved again, so that a release without that format stops on this folder. */
  boolean isInClusterFormat() {
    return savedFormat == node.format().get();
  }

  @Override
  public void save(FormerVoters latest) {
    formerVoters = latest;
    SmallFile.discardDraft(folder, FORMER_VOTERS_FILE);
    SmallFile.replace(folder, FORMER_VOTERS_FILE, SmallFile.encode(FormerVoters.CODEC, latest));
    sync(() -> {});
  }

  void save(SavedMetadata saved, Runnable done) {
    ClusterMetadata metadata = node.metadata();
    if (metadata.clusterId() != metadata.founding().clusterId()
        && metadata.clusterId() != declaredId) {
      declaredId = metadata.clusterId();
      new ClusterIdFile(declaredId).write(folder);
    }
    savedFormat = node.format().get();
    saved.write(folder, savedFormat);
    sync(done);
  }
}
