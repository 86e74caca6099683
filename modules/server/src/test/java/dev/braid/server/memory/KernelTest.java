package dev.braid.server.memory;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class KernelTest {
  private static final int PART_BYTES = 1 << 20;

  /** Not in a temporary folder, which may be in memory. */
  private final Path path = Path.of("target", "read-ahead");

  @Test
  void aFileThatIsNotToBeReadAheadHasOnlyWhatWasReadFetched() throws IOException {
    Files.write(path, new byte[4 * PART_BYTES]);
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      file.force(true);
      Kernel.evict(path, 0, file.size());
      Kernel.stopReadingAhead(file);
      file.read(ByteBuffer.allocate(PART_BYTES), 0);
      file.read(ByteBuffer.allocate(PART_BYTES), PART_BYTES);

      assertThat(isCached(file, PART_BYTES)).isTrue();
      assertThat(isCached(file, 2 * PART_BYTES)).isFalse();
    } finally {
      Files.delete(path);
    }
  }

  @Test
  void onlyTheGivenPartOfAFileIsEvicted() throws IOException {
    int part = 8 * PART_BYTES; // The kernel may cache a file in pieces of 2 MB.
    Files.write(path, new byte[3 * part]);
    try (FileChannel file = FileChannel.open(path, READ, WRITE)) {
      file.force(true);
      Kernel.evict(path, part, 2L * part);

      assertThat(isCached(file, part / 2)).isTrue();
      assertThat(isCached(file, part + part / 2)).isFalse();
      assertThat(isCached(file, 2L * part + part / 2)).isTrue();
    } finally {
      Files.delete(path);
    }
  }

  private static boolean isCached(FileChannel file, long at) throws IOException {
    return file.map(FileChannel.MapMode.READ_ONLY, at, 1).isLoaded();
  }
}
