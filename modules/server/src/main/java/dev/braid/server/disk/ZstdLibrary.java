package dev.braid.server.disk;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The native code of zstd. A node cannot do without it, since peers send it compressed files. */
public final class ZstdLibrary {
  private ZstdLibrary() {}

  /** It is unpacked to a file for a moment, and a folder may be full or {@code noexec}. */
  public static void load(Path data) throws IOException {
    List<Path> folders =
        List.of(Path.of(System.getProperty("java.io.tmpdir")), data, Path.of("/dev/shm"));
    LinkageError first = null;
    for (Path folder : folders) {
      try {
        Native.load(folder.toAbsolutePath().toFile());
        return;
      } catch (LinkageError refused) {
        first = first == null ? refused : first;
      }
    }
    throw new IOException(
        "the native code for zstd did not load from any of %s. Set java.io.tmpdir to a folder that has room and is not noexec: %s"
            .formatted(folders, String.valueOf(first.getMessage()).lines().findFirst().orElse("")),
        first);
  }
}
