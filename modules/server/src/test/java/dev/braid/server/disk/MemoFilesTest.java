package dev.braid.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class MemoFilesTest {
  private static final String FOLDER = "log-1-0";
  private static final byte[] MEMO = {1, 2, 3};

  @TempDir(factory = InMemory.class)
  Path home;

  @TempDir Path root;
  private DataFolder data;

  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "memo-files-test");
    }
  }

  @BeforeEach
  void writeAMemo() throws IOException {
    lock();
    MemoFiles memos = start();
    memos.write(FOLDER, new byte[100]);
    memos.write(FOLDER, MEMO);
  }

  @AfterEach
  void unlock() throws IOException {
    data.close();
  }

  @Test
  void theNextProcessReadsTheLastValueUntilItIsErased() throws IOException {
    unlock();
    lock();
    assertThat(start().read(FOLDER)).contains(MEMO);

    start().erase(FOLDER);
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void anotherFolderAtTheSamePathHasNone() throws IOException {
    unlock();
    Files.move(data.name, root.resolve("aside"));
    lock();

    assertThat(start().read(FOLDER)).isEmpty();
  }

  @Test
  void aProcessThatStoppedHasEndedOnAnyMachine() throws IOException {
    ProcessFiles first = processes(home, data);
    long process = first.offer();
    first.close();

    try (DataFolder copy = copyTo("elsewhere");
        ProcessFiles second = processes(root.resolve("missing"), copy)) {
      assertThat(second.hasEnded(process)).isTrue();
    }
  }

  @Test
  void oneThatRunsHasNotEndedForACopyOfItsFolder() throws IOException {
    try (ProcessFiles first = processes(home, data)) {
      long process = first.offer();
      copyTo("copy").close();
      Files.move(data.name, root.resolve("aside"));
      Files.move(root.resolve("copy"), data.name);

      try (DataFolder copy = DataFolder.lock(data.name, 1);
          ProcessFiles second = processes(home, copy)) {
        assertThat(second.hasEnded(process)).isFalse();
      }
    }
  }

  @Test
  void theFoldersLockProvesAnEndWithNoMemory() throws IOException {
    long killed = processes(root.resolve("missing"), data).offer();
    unlock();
    lock();

    try (ProcessFiles second = processes(root.resolve("missing"), data)) {
      assertThat(second.hasEnded(killed)).isTrue();
    }
  }

  @Test
  void memoryProvesAnEndWithNoDisk() throws IOException {
    ProcessFiles first = processes(home, data);
    long process = first.offer();
    first.close();
    Files.delete(data.name.resolve("processes"));

    try (ProcessFiles second = processes(home, data)) {
      assertThat(second.hasEnded(process)).isTrue();
    }
  }

  @Test
  void aCopyOfTheFileIsNoMemo() throws IOException {
    Path name = file();
    Path copy = Files.copy(name, home.resolve("copy"));
    start().erase(FOLDER);
    Files.move(copy, name);

    assertThat(start().read(FOLDER)).isEmpty();
  }

  @Test
  void aFileThatOthersMayWriteIsNotBelieved() throws IOException {
    Files.setPosixFilePermissions(file(), PosixFilePermissions.fromString("rw-rw-rw-"));

    assertThat(start().read(FOLDER)).isEmpty();
  }

  @Test
  void aLinkIsNeitherReadNorWrittenThrough() throws IOException {
    Path name = file();
    Path target = Files.move(name, root.resolve("target"));
    byte[] before = Files.readAllBytes(target);
    Files.createSymbolicLink(name, target);

    assertThat(start().read(FOLDER)).isEmpty();
    start().write(FOLDER, new byte[7]);
    assertThat(target).hasBinaryContent(before);
  }

  @Test
  void aDamagedFileIsNoMemo() throws IOException {
    byte[] sound = Files.readAllBytes(file());
    for (int at = 0; at < 40; at++) {
      byte[] damaged = sound.clone();
      damaged[at] ^= (byte) 0x90;
      Files.write(file(), damaged);

      assertThat(start().read(FOLDER)).isEmpty();
    }
  }

  @Test
  void aWriteThatFailsLeavesNoEarlierValue() {
    MemoFiles memos = start();
    assertThat(memos.read(FOLDER)).isPresent();

    memos.write(FOLDER, new byte[5_000]);

    assertThat(home).isEmptyDirectory();
  }

  @Test
  void aStartDeletesThoseWhoseFoldersAreGone() throws IOException {
    Files.delete(data.name.resolve(FOLDER));
    Files.setLastModifiedTime(file(), FileTime.fromMillis(1_000));

    assertThat(start().read(FOLDER)).isEmpty();
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void withNoFileSystemInMemoryThereAreNone() {
    MemoFiles memos = new MemoFiles(new SharedMemory(root.resolve("missing"), data));
    memos.write(FOLDER, MEMO);

    assertThat(memos.read(FOLDER)).isEmpty();
  }

  private void lock() throws IOException {
    data = DataFolder.lock(root.resolve("data"), 1);
    Files.createDirectories(data.name.resolve(FOLDER));
  }

  private MemoFiles start() {
    return new MemoFiles(new SharedMemory(home, data));
  }

  private static ProcessFiles processes(Path memory, DataFolder folder) {
    return new ProcessFiles(new SharedMemory(memory, folder), folder.path, Runnable::run);
  }

  private DataFolder copyTo(String name) throws IOException {
    DataFolder copy = DataFolder.lock(root.resolve(name), 1);
    Files.copy(data.name.resolve("processes"), copy.name.resolve("processes"));
    return copy;
  }

  private Path file() throws IOException {
    return home.resolve(Folders.names(home).getFirst());
  }
}
