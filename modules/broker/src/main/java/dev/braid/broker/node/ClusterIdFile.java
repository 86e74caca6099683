package dev.braid.broker.node;

import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;

/**
 * The ID of a cluster that has been restored. The controller's log knows only the ID of the
 * founding, so each node keeps this one twice: here, and in its {@link SavedMetadata}. To declare a
 * restore is to replace this file, which wins if the two differ.
 */
public record ClusterIdFile(long id) {
  public static final String FILE = "cluster";
  private static final Codec<ClusterIdFile> CODEC = Codec.of(ClusterIdFile.class);

  /** 0 if the file is missing or damaged. */
  public static long read(Files files) {
    return SmallFile.read(files, FILE, bytes -> SmallFile.decode(CODEC, bytes))
        .map(ClusterIdFile::id)
        .orElse(0L);
  }

  /** A crash leaves the old ID or the new. */
  public void write(Folder folder) {
    SmallFile.discardDraft(folder, FILE);
    SmallFile.replace(folder, FILE, SmallFile.encode(CODEC, this));
  }
}
