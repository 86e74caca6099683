package dev.braid.log;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.port.Files;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * A closed segment: a log file and an index file, which never change.
 *
 * <p>As first written, they are the same on every replica, and the log file is a run of entries. A
 * replica may later compact one or more segments into a new pair of files, which holds only the
 * messages that are still retained.
 *
 * @param span how many segment numbers it stands for: a power of two that divides {@code number}.
 *     So of any two replicas' segments, either one lies within the other or they do not overlap.
 * @param compressed whether it is compacted into a {@code CompressedFile}. Its size and checksum
 *     are then those of that file, and its index gives places in the plain bytes.
 */
public record Segment(
    int number,
    int span,
    boolean compacted,
    long logBytes,
    int logChecksum,
    long indexBytes,
    int indexChecksum,
    @Since(Segment.COMPRESSED_FORMAT) boolean compressed) {
  public static final int COMPRESSED_FORMAT = 6;

  private static final Pattern INDEX_FILE =
      Pattern.compile("0(\\d{9})(?:-(\\d{1,9})-([0-9a-f]{8})(?:-zstd-([0-9a-f]{8}))?)?\\.index");

  /** One that is not compressed. */
  public Segment(
      int number,
      int span,
      boolean compacted,
      long logBytes,
      int logChecksum,
      long indexBytes,
      int indexChecksum) {
    this(number, span, compacted, logBytes, logChecksum, indexBytes, indexChecksum, false);
  }

  /** A file, and what it must hold. */
  public record Part(int segment, String name, long bytes, int checksum) {
    private static final int STEP_BYTES = 1 << 20;

    /** Whether the file called {@code actual} holds just that. Off the loop. */
    public boolean isIn(Files files, String actual) {
      return files.size(actual) == bytes && hasChecksumFrom(0, files, actual);
    }

    /** Whether the checksum is that of the file's bytes from there on. */
    public boolean hasChecksumFrom(long from, Files files, String actual) {
      CRC32C sum = new CRC32C();
      long at = from;
      while (at >= 0 && at < bytes) {
        at = digest(files, actual, at, sum);
      }
      return at >= 0 && (int) sum.getValue() == checksum;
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

  /**
   * Those that have an index in a folder, as far as their names and sizes tell. They can be read,
   * and not checked against their checksums.
   */
  public static List<Segment> indexedIn(Files files) {
    return files.list().stream()
        .map(INDEX_FILE::matcher)
        .filter(Matcher::matches)
        .map(name -> named(name, files.size(name.group())))
        .toList();
  }

  private static Segment named(Matcher name, long indexBytes) {
    boolean compacted = name.group(2) != null;
    int span = compacted ? Integer.parseInt(name.group(2)) : 1;
    int checksum = compacted ? HexFormat.fromHexDigits(name.group(3)) : 0;
    boolean compressed = name.group(4) != null;
    int logChecksum = compressed ? HexFormat.fromHexDigits(name.group(4)) : 0;
    int number = Integer.parseInt(name.group(1));
    return new Segment(number, span, compacted, 0, logChecksum, indexBytes, checksum, compressed);
  }

  private static String stem(int number) {
    String digits = Integer.toString(number);
    return "0".repeat(10 - digits.length()) + digits;
  }

  /** The number that follows its last. */
  public int end() {
    return number + span;
  }

  public long bytes() {
    return logBytes + indexBytes;
  }

  public String logFile() {
    return stem() + ".log";
  }

  public String indexFile() {
    return stem() + ".index";
  }

  /**
   * A compacted segment is named after its contents, so that a name never changes its meaning. Its
   * index settles the plain bytes, but two versions of zstd may compress those differently.
   */
  private String stem() {
    if (!compacted) {
      return stem(number);
    }
    String plain = stem(number) + "-" + span + "-" + HexFormat.of().toHexDigits(indexChecksum);
    return compressed ? plain + "-zstd-" + HexFormat.of().toHexDigits(logChecksum) : plain;
  }

  public List<Part> parts() {
    Part log = new Part(number, logFile(), logBytes, logChecksum);
    return indexBytes == 0
        ? List.of(log)
        : List.of(log, new Part(number, indexFile(), indexBytes, indexChecksum));
  }

  /** Those of an ordered list that overlap the numbers from {@code from} up to {@code end}. */
  public static List<Segment> overlapping(List<Segment> segments, int from, int end) {
    int first = 0;
    for (int high = segments.size(); first < high; ) {
      int middle = (first + high) >>> 1;
      if (segments.get(middle).end() <= from) {
        first = middle + 1;
      } else {
        high = middle;
      }
    }
    int last = first;
    while (last < segments.size() && segments.get(last).number < end) {
      last++;
    }
    return segments.subList(first, last);
  }

  /** The one of an ordered list that stands for a number. */
  public static Optional<Segment> find(List<Segment> segments, int number) {
    return overlapping(segments, number, number + 1).stream().findFirst();
  }

  public static long bytesOf(List<Segment> segments) {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }
}
