package dev.braid.server.export;

import dev.braid.protocol.port.Files;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A replica's directory, opened only for reading, so that it may be on a read-only mount. */
record ReadOnlyFiles(Path directory) implements Files {
  @Override
  public List<String> list() {
    return Arrays.stream(
            Objects.requireNonNull(directory.toFile().list(), directory + " cannot be listed"))
        .sorted()
        .toList();
  }

  @Override
  public long size(String file) {
    return directory.resolve(file).toFile().isFile()
        ? directory.resolve(file).toFile().length()
        : -1;
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    try (RandomAccessFile open = new RandomAccessFile(directory.resolve(file).toFile(), "r")) {
      open.seek(at);
      open.readFully(into, from, length);
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  @Override
  public void settle(String file) {}
}
