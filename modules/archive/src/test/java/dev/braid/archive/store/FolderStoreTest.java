package dev.braid.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest {
  @TempDir Path folder;

  @Test
  void whatItWritesIsPrivate() throws IOException {
    new FolderStore(folder.resolve("east"), Store.TIMEOUT).create("pay/data/one", new byte[1]);
    for (String name : List.of("east", "east/pay", "east/pay/data", "east/pay/data/one")) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.resolve(name))))
          .endsWith("------");
    }
  }

  @Test
  void aFolderThatHasGoneIsNeitherMadeAgainNorTakenForEmpty() throws IOException {
    Path root = folder.resolve("east");
    Store store = new FolderStore(root, Store.TIMEOUT);
    store.create("pay/identity", new byte[1]);

    Files.move(root, folder.resolve("away"));
    assertThatThrownBy(() -> store.create("pay/data/one", new byte[1]))
        .hasMessageContaining("has gone");
    assertThatThrownBy(() -> store.read("pay/identity", 0, 1)).hasMessageContaining("has gone");
    assertThatThrownBy(() -> store.list("pay/manifests")).hasMessageContaining("has gone");
    assertThat(root).doesNotExist();

    Files.move(folder.resolve("away"), root);
    assertThat(store.create("pay/data/one", new byte[1])).isTrue();
  }

  @Test
  void aCallThatHangsFails() throws Exception {
    Path fifo = folder.resolve("hung");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    Store store = new FolderStore(folder, Duration.ofSeconds(1));
    assertThatThrownBy(() -> store.read("hung", 0, 1)).hasMessageContaining("no answer");
    Files.write(fifo, new byte[0]);
  }
}
