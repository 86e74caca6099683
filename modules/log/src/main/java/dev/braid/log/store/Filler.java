package dev.braid.log.store;

import dev.braid.log.DiskSpace;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Writes filler ahead of a busy log's small entries. Their syncs then change neither the file's
 * size nor its blocks, so the file system has only data to write. A closed segment has no filler.
 * See journal/cheaper-syncs.md.
 */
final class Filler {
  private static final int STEP_BYTES = 256 << 10;

  /** A quiet log's segment stays small. */
  private static final int FROM_BYTES = 4 * STEP_BYTES;

  /** Writing the place of larger entries twice costs more bytes than the file system saves. */
  private static final int SMALL_ENTRY_BYTES = 12 << 10;

  /** The usual entry follows about this many. One small one says nothing of what comes next. */
  private static final int USUAL_ENTRIES = 8;

  /**
   * A disk with less room gets none. Topics' quotas follow the last of the room, which would
   * otherwise change whenever a restart cut the filler off and wrote it again.
   */
  private static final int ROOM_BYTES = 256 * STEP_BYTES;

  /** Not zeros, which damage also leaves. As an entry's length, it is negative. */
  private static final byte[] STEP = new byte[STEP_BYTES];

  static {
    Arrays.fill(STEP, (byte) 0xB7);
  }

  private final Folder folder;
  private final Supplier<DiskSpace> space;

  /** Where the open segment's last filler ends; or 0. */
  private int filledTo;

  private int usualBytes;

  Filler(Folder folder, Supplier<DiskSpace> space) {
    this.folder = folder;
    this.space = space;
  }

  void onWritten(String file, Entry entry) {
    int end = entry.at + entry.length();
    usualBytes += (entry.length() - usualBytes) / USUAL_ENTRIES;
    if (entry.closes()) {
      if (filledTo > end) {
        folder.truncate(file, end);
      }
      filledTo = 0;
    } else if (end >= Math.max(filledTo, FROM_BYTES)
        && Math.max(usualBytes, entry.length()) <= SMALL_ENTRY_BYTES
        && space.get().availableBytes() >= ROOM_BYTES) {
      folder.write(file, end, STEP);
      filledTo = end + STEP_BYTES;
    }
  }

  void onTruncated() {
    filledTo = 0;
  }

  /** Whether the rest of a file of that size is nothing but filler. */
  static boolean isAllFrom(Files files, String file, int from, long size) {
    if (size - from > STEP_BYTES) {
      return false;
    }
    byte[] rest = new byte[(int) (size - from)];
    return files.read(file, from, rest, 0, rest.length)
        && Arrays.equals(rest, 0, rest.length, STEP, 0, rest.length);
  }
}
