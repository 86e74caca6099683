package dev.braid.broker.node;

import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * The ID of a cluster that has been restored. The controller's log knows only the ID of the
 * founding, so each node keeps this one twice: here, and in its {@link SavedMetadata}. To declare a
 * restore is to replace this file, which wins if the two differ. Until the next start nothing else
 * knows of the restore, so the file has a copy.
 */
public record ClusterIdFile(long id) {
  public static final String FILE = "cluster";

  /** The file and its copy. The first that is sound counts. */
  public static final List<String> FILES = List.of(FILE, "cluster-copy");

  private static final Codec<ClusterIdFile> CODEC = Codec.of(ClusterIdFile.class);

  /** 0 if no restore has been declared. Empty if one has, and its ID cannot be read. */
  public static Optional<Long> read(Files files) {
    return FILES.stream()
        .flatMap(
            file -> SmallFile.read(files, file, bytes -> SmallFile.decode(CODEC, bytes)).stream())
        .map(ClusterIdFile::id)
        .findFirst()
        .or(() -> Optional.of(0L).filter(_ -> Collections.disjoint(files.list(), FILES)));
  }

  /** An earlier release writes no copy, and leaves that of an earlier restore. */
  static boolean hasItsCopy(Files files) {
    return Arrays.equals(
        files.readAll(FILE).orElse(null), files.readAll(FILES.getLast()).orElse(null));
  }

  /** A crash leaves the old ID or the new. */
  public void write(Folder folder) {
    for (String file : FILES) {
      SmallFile.discardDraft(folder, file);
      SmallFile.replace(folder, file, SmallFile.encode(CODEC, this));
    }
  }
}
