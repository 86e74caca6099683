package dev.braid.archive.store;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Objects that are written whole and never change. Names have folders, with slashes. Each method is
 * safe from any thread, and throws {@link StoreException} if the store fails.
 */
public interface Store extends AutoCloseable {
  /** A call that has not moved for this long fails. */
  Duration TIMEOUT = Duration.ofSeconds(45);

  /**
   * Opens {@code s3://BUCKET/PREFIX}, or a folder.
   *
   * @param endpoint that of a store other than Amazon's
   */
  static Store at(String location, Optional<URI> endpoint) {
    if (location.startsWith(S3Store.SCHEME)) {
      return new S3Store(location, endpoint, TIMEOUT);
    } else if (location.isBlank() || location.matches("\\w+:/.*")) {
      throw new IllegalArgumentException(
          "'" + location + "' is neither a folder nor s3://BUCKET/PREFIX");
    }
    return new FolderStore(Path.of(location), TIMEOUT);
  }

  /** Saves an object durably, unless the name is taken. Of two that race, one gets false. */
  boolean create(String name, byte[] bytes);

  /** Makes durable an object that can be read, though its writer may not have finished. */
  default void sync(String name) {}

  /** Fewer bytes than were asked for, if the object ends first. Empty if there is none. */
  Optional<byte[]> read(String name, long from, int length);

  /** The last part of the name of each object and folder that is directly in a folder, sorted. */
  List<String> list(String folder);

  /** Does nothing if there is none. */
  void delete(String name);

  @Override
  default void close() {}
}
