package dev.braid.broker.lane;

import static dev.braid.protocol.Invariant.check;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Where each of a lane's messages is: a run for each segment that it has any in. */
public final class LaneIndex {
  private final List<Run> runs = new ArrayList<>();
  private long start;
  private long end;
  private long bytes;

  LaneIndex(long end, List<Run.Summary> summaries) {
    summaries.forEach(summary -> runs.add(new Run(summary)));
    this.start = summaries.isEmpty() ? end : summaries.getFirst().firstOffset();
    this.end = end;
    this.bytes = summaries.stream().mapToLong(Run.Summary::bytes).sum();
  }

  /** The first offset that retention has left. */
  public long start() {
    return start;
  }

  /** The offset of the next message. */
  public long end() {
    return end;
  }

  /** The size of the records that it holds. */
  public long bytes() {
    return bytes;
  }

  public List<Run.Summary> runs() {
    return runs.stream().map(Run::summary).toList();
  }

  void add(int segment, long position, int at, int length, LogClock clock, int checksum) {
    if (runs.isEmpty() || runs.getLast().segment() != segment) {
      runs.add(new Run(segment, end, clock));
    }
    runs.getLast().add(position, at, length, clock, checksum);
    end++;
    bytes += length;
  }

  long close(int segment, List<byte[]> file, long fileBytes) {
    return runs.isEmpty() || runs.getLast().segment() != segment
        ? fileBytes
        : runs.getLast().close(file, fileBytes);
  }

  /** The run just closed stays in memory until the next has, since the live tail still reads it. */
  void onArchived(int segment) {
    for (int i = runs.size() - 1; i >= 0 && runs.get(i).blocks() != null; i--) {
      if (runs.get(i).segment() < segment) {
        runs.get(i).forgetBlocks();
      }
    }
  }

  /** Drops the whole runs below an offset. */
  void trim(long offset) {
    runs.removeIf(run -> run.endOffset() <= offset);
    bytes = runs.stream().mapToLong(run -> run.summary().bytes()).sum();
    start = runs.isEmpty() ? end : runs.getFirst().summary().firstOffset();
  }

  Run runOf(long offset) {
    check(start <= offset && offset < end, "the offset is in the lane", offset, end);
    int low = 0;
    for (int high = runs.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (runs.get(middle).endOffset() <= offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return runs.get(low);
  }

  /** An offset before which every message is older than this. */
  long offsetBefore(long millis) {
    return runs().stream()
        .filter(run -> run.lastMillis() >= millis)
        .mapToLong(Run.Summary::firstOffset)
        .findFirst()
        .orElse(end);
  }

  /** An uptime by which the message at an offset had been stored. */
  public long storedByUptimeMillis(long offset) {
    return runOf(offset).summary().lastUptimeMillis();
  }

  /** About when the message at an offset was stored. */
  public long millisAt(long offset) {
    Run run = runOf(offset);
    Run.Summary summary = run.summary();
    int item = (int) (offset - summary.firstOffset());
    return summary.firstMillis()
        + (run.blocks() == null
            ? (summary.lastMillis() - summary.firstMillis()) * item / summary.count()
            : ByteBuffer.wrap(run.blocks().get(item / Run.BLOCK_ITEMS))
                .getInt(Run.itemAt(item) + 16));
  }
}
