package dev.braid.broker.node;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.FormerVoters;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The files that are a node's own, and no replica's: its metadata, its cluster's ID, and the {@link
 * FormerVoters}.
 */
final class NodeFolder {
  private static final String FORMER_VOTERS_FILE = "former-voters";

  private record OnDisk(
      Optional<MetadataFile.Found<SavedMetadata>> found,
      long declaredId,
      FormerVoters formerVoters) {}

  private final NodeContext node;
  private final Folder folder;

  /** What the {@link ClusterIdFile} says; or 0. */
  private long declaredId;

  /** That of the saved metadata, which is how a node remembers its cluster's; or 0. */
  private int savedFormat;

  private FormerVoters formerVoters = FormerVoters.NONE;

  NodeFolder(NodeContext node) {
    this.node = node;
    this.folder = node.disk().open(SavedMetadata.FOLDER);
  }

  void read(Consumer<Optional<SavedMetadata>> done) {
    folder.read(
        files ->
            new OnDisk(
                SavedMetadata.find(files), ClusterIdFile.read(files), readFormerVoters(files)),
        onDisk -> {
          declaredId = onDisk.declaredId;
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

  FormerVoters formerVoters() {
    return formerVoters;
  }

  void discardDraft() {
    SmallFile.discardDraft(folder, SavedMetadata.FILE);
  }

  /** If not, it must be saved again, so that a release without that format stops on this folder. */
  boolean isInClusterFormat() {
    return savedFormat == node.format().get();
  }

  void save(FormerVoters latest) {
    formerVoters = latest;
    SmallFile.discardDraft(folder, FORMER_VOTERS_FILE);
    SmallFile.replace(folder, FORMER_VOTERS_FILE, SmallFile.encode(FormerVoters.CODEC, latest));
    folder.sync(() -> {});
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
    folder.sync(done);
  }
}
