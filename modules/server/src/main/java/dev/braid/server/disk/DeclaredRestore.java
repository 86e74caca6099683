package dev.braid.server.disk;

import dev.braid.broker.cluster.RestoredIds;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** These nodes' folders have been given the ID of a restored cluster. */
public record DeclaredRestore(List<Integer> nodes, long formerId, long id) {
  /** With no ID, it takes the one that any of the folders has yet to start under, or a new one. */
  public static DeclaredRestore declare(List<Path> paths, Optional<Long> given) throws IOException {
    List<RestoredFolder> folders = new ArrayList<>();
    try {
      for (Path path :
          paths.stream().map(it -> it.toAbsolutePath().normalize()).distinct().toList()) {
        folders.add(new RestoredFolder(path));
      }
      return declareOn(folders, given);
    } finally {
      for (RestoredFolder folder : folders) {
        folder.close();
      }
    }
  }

  /** It checks every folder before it changes any. */
  private static DeclaredRestore declareOn(List<RestoredFolder> folders, Optional<Long> given)
      throws IOException {
    List<RestoredFolder.Identity> all = folders.stream().map(RestoredFolder::identity).toList();
    long founding = all.getFirst().founding();
    if (all.stream().anyMatch(it -> it.founding() != founding)) {
      throw new IllegalArgumentException("these folders are of different clusters");
    }
    long id =
        given
            .or(() -> pending(all))
            .orElseGet(() -> RestoredIds.draw(founding, new SecureRandom()));
    if (id != founding && !RestoredIds.isOf(founding, id)) {
      throw new IllegalArgumentException("the ID " + id + " is mistyped, or is of another cluster");
    }
    if (all.stream().anyMatch(it -> it.hasLeft(id) || (it.hasRunAs(id) && !it.isPending()))) {
      throw new IllegalArgumentException(
          "a folder has run under the ID "
              + id
              + " already, so that would shut nobody out. For a new restore, leave out --id");
    }
    for (RestoredFolder folder : folders) {
      folder.declare(id);
    }
    List<Integer> nodes = all.stream().map(RestoredFolder.Identity::node).toList();
    return new DeclaredRestore(nodes, all.getFirst().running(), id);
  }

  /** The ID of an earlier run, which may have been cut short. One that is in use is not it. */
  private static Optional<Long> pending(List<RestoredFolder.Identity> all) {
    List<Long> ids =
        all.stream()
            .filter(RestoredFolder.Identity::isPending)
            .map(RestoredFolder.Identity::declared)
            .filter(id -> all.stream().noneMatch(it -> it.hasRunAs(id)))
            .distinct()
            .toList();
    if (ids.size() > 1) {
      throw new IllegalArgumentException(
          "these folders were given the IDs " + ids + ": choose one with --id");
    }
    return ids.stream().findAny();
  }
}
