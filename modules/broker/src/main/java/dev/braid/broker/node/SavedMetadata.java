package dev.braid.broker.node;

import dev.braid.broker.WrongFolderException;
import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Fork;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.LastChanges;
import dev.braid.log.Arbitration;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.AddedLater;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Since;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.List;
import java.util.Optional;

/**
 * A node's copy of the metadata, as it is on disk.
 *
 * @param node its ID, which 5e4459dc wrote negated
 * @param setAside the folders of replicas that a {@link Fork} stranded, which the node leaves alone
 */
public record SavedMetadata(
    int node,
    long incarnation,
    List<Change.NodeAdmitted> promises,
    ClusterMetadata.Image image,
    @AddedLater List<History.Point> terms,
    @AddedLater List<Arbitration> arbitrations,
    @AddedLater List<LastChanges.Image> lastChanges,
    @Since(3) List<String> setAside,
    @Since(4) long formerIncarnation) {
  /** Within a data folder. */
  public static final String FOLDER = "node";

  public static final String FILE = "directory";
  private static final Codec<SavedMetadata> CODEC = Codec.of(SavedMetadata.class);

  /** Empty if it is missing or damaged. */
  public static Optional<SavedMetadata> read(Files files) {
    return find(files).map(MetadataFile.Found::value);
  }

  static Optional<MetadataFile.Found<SavedMetadata>> find(Files files) {
    return SmallFile.read(files, FILE, bytes -> MetadataFile.decode(CODEC, bytes));
  }

  void write(Folder folder, int format) {
    SmallFile.replace(folder, FILE, MetadataFile.encode(CODEC, this, format));
  }

  /** Throws if these bytes of the file are sound, and are another node's. */
  public static void requireOwner(byte[] bytes, int id) {
    MetadataFile.decode(CODEC, bytes).ifPresent(it -> it.value().requireOwner(id));
  }

  void requireOwner(int id) {
    if (owner() != id) {
      throw new WrongFolderException(
          "the data folder belongs to node " + owner() + ", not to node " + id);
    }
  }

  /** The ID of the node whose folder this is. */
  public int owner() {
    return Math.abs(node);
  }
}
