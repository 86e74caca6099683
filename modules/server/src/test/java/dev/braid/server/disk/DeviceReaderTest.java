package dev.braid.server.disk;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block goes bad on a loop device, while the page cache has a sound copy. It takes root. */
@Tag("slow")
class DeviceReaderTest {
  private static final int BAD_AT = (3 << 20) + (64 << 10);
  private static final int BLOCK_BYTES = 4 << 10;

  @TempDir private Path folder;

  @AfterEach
  void unmount() throws Exception {
    run("umount volume");
  }

  @ParameterizedTest
  @CsvSource({
    "mkfs.ext4 -b4096, defaults, true",
    "mkfs.ext4 -b4096, data=journal, false",
    "mkfs.xfs -b size=16384, defaults, true"
  })
  void aReadFindsItAndDropsTheSoundCopyOnlyIfItMust(String make, String options, boolean isDirect)
      throws Exception {
    String mount = "mount -o loop," + options + " image volume";
    assumeTrue(run("mkdir volume && truncate -s 320M image && " + make + " -q image && " + mount));
    byte[] sound = new byte[5 << 20];
    new Random(1).nextBytes(sound);
    Path file = Files.write(folder.resolve("volume/segment"), sound);
    assertThat(run("umount volume && " + mount)).isTrue();
    assertThat(Files.readAllBytes(file)).isEqualTo(sound);
    erase(Arrays.copyOfRange(sound, BAD_AT, BAD_AT + BLOCK_BYTES));

    byte[] got = new byte[100];
    try (DeviceReader reader = new DeviceReader(file.getParent(), null)) {
      assertThat(reader.read("segment", BAD_AT + 7, got, 0, got.length)).isTrue();
    }

    assertThat(got).containsOnly(0);
    assertThat(Arrays.equals(Files.readAllBytes(file), sound)).isEqualTo(isDirect);
  }

  private void erase(byte[] block) throws IOException {
    Path image = folder.resolve("image");
    try (var in = Files.newInputStream(image);
        FileChannel out = FileChannel.open(image, WRITE)) {
      for (long at = 0; at < out.size(); at += BLOCK_BYTES) {
        if (Arrays.equals(in.readNBytes(BLOCK_BYTES), block)) {
          out.write(ByteBuffer.allocate(BLOCK_BYTES), at);
        }
      }
    }
  }

  private boolean run(String command) throws IOException, InterruptedException {
    var shell = new ProcessBuilder("sh", "-c", command).directory(folder.toFile());
    return shell.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor() == 0;
  }
}
