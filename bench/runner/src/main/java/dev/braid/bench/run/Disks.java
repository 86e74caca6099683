package dev.braid.bench.run;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;

/**
 * What faults do to a broker's folder. Files may come and go meanwhile, if the broker is running.
 */
final class Disks {
  private static final int FLIPS = 8;

  private Disks() {}

  private static List<File> files(File folder) {
    List<File> files = new ArrayList<>();
    for (File entry : Objects.requireNonNullElse(folder.listFiles(), new File[0])) {
      files.addAll(entry.isDirectory() ? files(entry) : List.of(entry));
    }
    Collections.sort(files);
    return files;
  }

  static long size(Path folder) {
    return files(folder.toFile()).stream().mapToLong(File::length).sum();
  }

  static void delete(Path path) {
    for (File entry : Objects.requireNonNullElse(path.toFile().listFiles(), new File[0])) {
      delete(entry.toPath());
    }
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Syncs the copy, so that writing it out does not disturb the run later. */
  static void copy(Path from, Path to) {
    for (File file : files(from.toFile())) {
      Path copy = to.resolve(from.relativize(file.toPath()));
      try {
        Files.createDirectories(copy.getParent());
        try (FileChannel written =
            FileChannel.open(Files.copy(file.toPath(), copy), StandardOpenOption.WRITE)) {
          written.force(true);
        }
      } catch (NoSuchFileException deletedMeanwhile) {
        // As in any copy of a live disk.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Flips bytes in several files, most of them where most of the data is, and none in a tail. */
  static void corrupt(Path folder, Random random) {
    List<File> files = files(folder.toFile()).stream().filter(file -> file.length() > 0).toList();
    long total = files.stream().mapToLong(File::length).sum();
    for (int flip = 0; flip < FLIPS && total > 0; flip++) {
      File victim = files.get(random.nextInt(files.size()));
      long left = flip == 0 ? -1 : random.nextLong(total);
      for (int i = 0; left >= 0; left -= victim.length()) {
        victim = files.get(i++);
      }
      flipByte(victim, random);
    }
  }

  private static void flipByte(File file, Random random) {
    try (RandomAccessFile bytes = new RandomAccessFile(file, "rw")) {
      long at = 0;
      int old = 0;
      // Zeros, and the filler of an open segment, are likely to be space set aside, not data.
      for (int tries = 0; tries < 1_000 && (old == 0 || old == 0xB7); tries++) {
        at = random.nextLong(1 + (bytes.length() - 1) * 9 / 10);
        bytes.seek(at);
        old = bytes.read();
      }
      bytes.seek(at);
      bytes.write(~old);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
