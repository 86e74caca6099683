package dev.braid.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.protocol.port.Folder;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FileDiskTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  @TempDir Path root;
  private FileDisk disk;
  private Folder folder;

  @BeforeEach
  void open() throws IOException {
    disk = FileDisk.open(root, 0, Runnable::run, failures::add);
    folder = disk.open("log");
  }

  @AfterEach
  void close() throws IOException {
    disk.close();
    assertThat(failures).isEmpty();
  }

  /** A mount does the same to the name, and needs root. */
  @Test
  void aFolderThatTakesItsNameIsLeftAloneAndStopsTheNode(@TempDir Path parent) throws Exception {
    Path data = parent.resolve("data");
    try (FileDisk first = FileDisk.open(data, 0, Runnable::run, failures::add)) {
      Folder log = first.open("log");
      sync(log);
      Files.move(data, parent.resolve("hidden"));
      Files.writeString(Files.createDirectories(data.resolve("log")).resolve("a"), "payments");
      Files.createFile(data.resolve(".lock"));

      log.truncate("a", 0);
      log.write("loss", 0, new byte[1]);
      log.delete("a");
      sync(log);

      assertThat(data.resolve("log/a")).hasContent("payments");
      assertThat(data.resolve("log/loss")).doesNotExist();
      assertThat(failures.take()).hasMessageContaining(data + " is no longer the folder");
    }
  }

  @Test
  void aBackupThatWasCopiedOverALaterFolderIsRefused(@TempDir Path parent) throws Exception {
    Path data = parent.resolve("data");
    Path backup = parent.resolve("backup");
    FileDisk.open(data, 0, Runnable::run, failures::add).close();
    copyFiles(data, backup);
    FileDisk.open(data, 0, Runnable::run, failures::add).close();
    copyFiles(backup, data);

    for (int starts = 0; starts < 2; starts++) {
      assertThatThrownBy(() -> FileDisk.open(data, 0, Runnable::run, failures::add).close())
          .hasMessageContaining(data + " is a mix of two copies");
    }
    Folders.delete(data);
    copyFiles(backup, data);
    FileDisk.open(data, 0, Runnable::run, failures::add).close();
  }

  @Test
  void whatIsWrittenBetweenTwoMeasuresIsNotFree(@TempDir Path data) throws Exception {
    Semaphore asked = new Semaphore(0);
    Semaphore answers = new Semaphore(1);
    ToLongFunction<Path> usableSpace =
        _ -> {
          asked.release();
          answers.acquireUninterruptibly();
          return 3 << 20;
        };
    try (FileDisk small = FileDisk.open(data, 0, usableSpace, Runnable::run, failures::add)) {
      asked.acquire(2);
      Folder log = small.open("log");
      log.write("a", 0, new byte[1 << 20]);
      sync(log);
      assertThat(small.freeBytes()).isEqualTo(2 << 20);

      log.write("b", 0, new byte[4 << 20]);
      sync(log);
      assertThat(small.freeBytes()).isZero();

      answers.release(2);
      asked.acquire(2);
      assertThat(small.freeBytes()).as("after a later measure").isEqualTo(3 << 20);
    } finally {
      answers.release();
    }
  }

  private static void copyFiles(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (String name : Folders.names(from)) {
      Files.write(to.resolve(name), Files.readAllBytes(from.resolve(name)));
    }
  }

  /** After a failed fsync, the page cache may hold what the device does not. */
  @Test
  void aSettledFileIsReadFromTheDevice() throws IOException {
    assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(root).type()));
    folder.write("a", 0, new byte[1 << 20]);
    sync(folder);
    read(
        files -> {
          files.settle("a");
          return true;
        });
    try (FileChannel file = FileChannel.open(root.resolve("log/a"));
        Arena arena = Arena.ofConfined()) {
      assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, 1 << 20, arena).isLoaded()).isFalse();
    }
  }

  @Test
  void aDeletedFileIsMissedThoughItIsStillOpen() throws IOException {
    write(folder, "a", "payments");
    sync(folder);
    Files.delete(root.resolve("log/a"));
    assertThat(this.<Long>read(files -> files.uncached().size("a"))).isEqualTo(-1);
    long settled =
        read(
            files -> {
              files.settle("a");
              return files.size("a");
            });
    assertThat(settled).isEqualTo(-1);
  }

  /** Root can open any file, but no folder. */
  @Test
  void aFileThatCannotBeOpenedIsNeitherMissingNorAFailure() throws IOException {
    Files.createDirectories(root.resolve("log/a"));
    long size =
        read(
            files -> {
              files.settle("a");
              return files.size("a");
            });
    assertThat(size).isEqualTo(dev.braid.protocol.port.Files.UNOPENABLE);
    assertThat(this.<Long>read(files -> files.uncached().size("a"))).isEqualTo(size);
    assertThat(text("a")).isEqualTo("-");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void anUncachedReadLeavesNothingInThePageCache() throws IOException {
    assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(root).type()));
    folder.write("a", 0, new byte[1 << 20]);
    sync(folder);
    boolean read =
        read(
            files -> {
              files.settle("a");
              return files.uncached().readAll("a").isPresent();
            });
    assertThat(read).isTrue();
    try (FileChannel file = FileChannel.open(root.resolve("log/a"));
        Arena arena = Arena.ofConfined()) {
      assertThat(file.map(FileChannel.MapMode.READ_ONLY, 0, 1 << 20, arena).isLoaded()).isFalse();
    }
  }

  @Test
  void uncachedReadsMayBeginAndEndAnywhere() {
    Random random = new Random(1);
    byte[] model = new byte[700_001];
    random.nextBytes(model);
    folder.write("a", 0, model);
    sync(folder);
    for (int i = 0; i < 50; i++) {
      int at = random.nextInt(model.length);
      byte[] got = new byte[i % 5 == 0 ? model.length - at : random.nextInt(model.length - at)];
      assertThat(this.<Boolean>read(files -> files.uncached().read("a", at, got, 0, got.length)))
          .isTrue();
      assertThat(got).isEqualTo(Arrays.copyOfRange(model, at, at + got.length));
    }
    assertThat(this.<Boolean>read(files -> files.uncached().read("a", 700_000, new byte[2], 0, 2)))
        .isFalse();
  }

  @Test
  void scatteredWritesAndReadsMatchAnArray() {
    Random random = new Random(1);
    byte[] model = new byte[3 << 20];
    folder.write("a", 0, model.clone());
    for (int i = 0, at = 0; i < 2_000; i++) {
      byte[] bytes = new byte[random.nextInt(i % 100 == 0 ? 700_000 : 900)];
      random.nextBytes(bytes);
      if (random.nextInt(8) == 0 || at + bytes.length > model.length) {
        at = random.nextInt(model.length - bytes.length);
      }
      folder.write("a", at, bytes);
      System.arraycopy(bytes, 0, model, at, bytes.length);
      at += bytes.length;
    }
    sync(folder);
    assertThat(read(files -> files.readAll("a")).orElseThrow()).isEqualTo(model);
    read(
        files -> {
          byte[] record = new byte[200];
          for (int at = 0; at < model.length + 10_000; at += random.nextInt(-300, 3_000)) {
            boolean fits = at >= 0 && at + record.length <= model.length;
            assertThat(files.read("a", at, record, 0, record.length)).isEqualTo(fits);
            if (fits) {
              assertThat(record).isEqualTo(Arrays.copyOfRange(model, at, at + record.length));
            }
          }
          return true;
        });
  }

  /** No test can cut the power, so the JVM's own recorder says what was synced, and when. */
  @Test
  void aSyncReachesTheFileAndItsNameAndBarriersKeepTheirOrder() throws IOException {
    sync(folder);
    assertThat(syncsDuring(() -> write(folder, "a", "new"))).containsExactly("a", "log");
    assertThat(syncsDuring(() -> write(folder, "a", "again"))).containsExactly("a");
    Runnable replace =
        () -> {
          write(folder, "a", "more");
          folder.rename("a", "b");
          folder.truncate("b", 1);
          folder.delete("b");
        };
    assertThat(syncsDuring(replace)).containsExactly("a", "log", "b", "log");
  }

  @Test
  void whatGathersDuringASyncSharesTheNext() throws IOException {
    write(folder, "a", "");
    sync(folder);
    List<Integer> order = new ArrayList<>();
    Runnable burst =
        () -> {
          CompletableFuture<Void> held = new CompletableFuture<>();
          CompletableFuture<Void> queued = new CompletableFuture<>();
          folder.sync(
              () -> {
                held.complete(null);
                queued.join();
              });
          held.join();
          for (int i = 0; i < 100; i++) {
            int number = i;
            folder.write("a", i, new byte[1]);
            folder.sync(() -> order.add(number));
          }
          queued.complete(null);
        };
    assertThat(syncsDuring(burst)).containsExactly("a");
    assertThat(order).hasSize(100).isSorted();
  }

  @Test
  void namesFollowRenamesAndDeletesByAnyQueue() {
    Folder other = disk.open("log");
    write(folder, "a", "one");
    write(folder, "b", "two");
    sync(folder);
    assertThat(text("a") + text("b")).isEqualTo("onetwo");
    other.rename("a", "b");
    other.rename("missing", "b");
    other.truncate("missing", 0);
    other.delete("missing");
    sync(other);
    assertThat(text("a") + text("b")).isEqualTo("-one");
    other.delete("b");
    sync(other);
    write(folder, "b", "x");
    sync(folder);
    assertThat(text("b")).isEqualTo("x");
    assertThat(names()).containsExactly("b");
  }

  @Test
  void moreFilesThanAreKeptOpenCanAllBeRead() {
    for (int i = 0; i < OpenFiles.KEPT + 20; i++) {
      write(folder, "f" + i, "" + i);
    }
    sync(folder);
    for (int i = 0; i < OpenFiles.KEPT + 20; i++) {
      assertThat(text("f" + i)).isEqualTo("" + i);
    }
  }

  @Test
  void aFolderOpenedAgainAfterItsRemovalIsEmpty() {
    write(folder, "a", "old");
    folder.close(true);
    folder = disk.open("log");
    assertThat(text("a")).isEqualTo("-");
    write(folder, "b", "new");
    sync(folder);
    assertThat(names()).containsExactly("b");
    assertThat(disk.folders()).containsExactly("log");
  }

  @Test
  void aFailedWriteIsReportedAndNeverConfirmed() throws Exception {
    sync(folder);
    Files.createDirectory(root.resolve("log/a"));
    write(folder, "a", "lost");
    folder.sync(() -> failures.add(new AssertionError("confirmed")));
    assertThat(failures.take()).isInstanceOf(IOException.class);
  }

  @Test
  void aFullDiskIsWaitedOut() throws IOException {
    int[] attempts = {0};
    Shortage.waitOut(
        root,
        () ->
            Files.write(++attempts[0] < 3 ? Path.of("/dev/full") : root.resolve("a"), new byte[1]));
    assertThat(attempts[0]).isEqualTo(3);
  }

  @Test
  void twoNodesCannotShareAFolder() {
    assertThatThrownBy(() -> FileDisk.open(root, 0, Runnable::run, failures::add))
        .hasMessageContaining("another node is using");
  }

  private List<String> syncsDuring(Runnable changes) throws IOException {
    Path file = root.resolve(".calls.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      changes.run();
      sync(folder);
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file).stream()
        .filter(event -> event.getThread().getJavaName().equals("braid-write-log"))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(event -> Path.of(event.getString("path")).getFileName().toString())
        .toList();
  }

  private static void write(Folder queue, String file, String text) {
    queue.write(file, 0, text.getBytes(UTF_8));
  }

  private static void sync(Folder queue) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    queue.sync(() -> done.complete(null));
    done.join();
  }

  private List<String> names() {
    return read(files -> files.list());
  }

  private String text(String file) {
    return read(files -> files.readAll(file)).map(bytes -> new String(bytes, UTF_8)).orElse("-");
  }

  private <T> T read(Function<dev.braid.protocol.port.Files, T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    folder.read(task, result::complete);
    return result.join();
  }
}
