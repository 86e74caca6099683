package dev.braid.log.store;

import dev.braid.log.disk.Files;
import java.util.List;
import java.util.zip.CRC32C;

/** A closed segment: two files that will never change, and are the same on every replica. */
public record Segment(
    int number, long logBytes, int logChecksum, long indexBytes, int indexChecksum) {
  /** A file, and what it must hold. */
  public record Part(int segment, String name, long bytes, int checksum) {
    private static final int STEP_BYTES = 1 << 20;

    /** Whether the file called {@code actual} holds just that. Off the loop. */
    public boolean isIn(Files files, String actual) {
      if (files.size(actual) != bytes) {
        return false;
      }
      CRC32C sum = new CRC32C();
      for (long at = 0; at >= 0 && at < bytes; ) {
        at = digest(files, actual, at, sum);
      }
      return (int) sum.getValue() == checksum;
    }

    /** Adds a stretch to the sum, and returns where the next starts, or -1 if it cannot be read. */
    public long digest(Files files, String actual, long at, CRC32C sum) {
      byte[] step = new byte[(int) Math.min(STEP_BYTES, bytes - at)];
      if (!files.read(actual, at, step, 0, step.length)) {
        return -1;
      }
      sum.update(step);
      return at + step.length;
    }
  }

  public static String logFile(int number) {
    return stem(number) + ".log";
  }

  public static String indexFile(int number) {
    return stem(number) + ".index";
  }

  /** Whether a file of this name belongs to a segment. */
  public static boolean isPart(String file) {
    return file.endsWith(".log") || file.endsWith(".index");
  }

  private static String stem(int number) {
    String digits = Integer.toString(number);
    return "0".repeat(10 - digits.length()) + digits;
  }

  public List<Part> parts() {
    Part log = new Part(number, logFile(number), logBytes, logChecksum);
    return indexBytes == 0
        ? List.of(log)
        : List.of(log, new Part(number, indexFile(number), indexBytes, indexChecksum));
  }
}
