package dev.braid.log.replica;

import dev.braid.log.DiskBudget;
import dev.braid.log.DiskSpace;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Folder;
import java.util.List;

/**
 * A replica's directory, and the changes made to it while its log is closed. The directory has two
 * I/O queues, so that the log's own writes never wait behind reads and copies.
 */
final class ReplicaFolder {
  final Folder live;
  final Folder bulk;
  private final DiskBudget budget;
  long reserveBytes;

  ReplicaFolder(Disk disk, DiskBudget budget, String folder) {
    this.budget = budget;
    this.live = disk.open(folder);
    this.bulk = disk.open(folder);
  }

  void writeLossMarker() {
    SmallFile.replace(bulk, Recovery.LOSS_FILE, new byte[1]);
  }

  void deleteLossMarker(Runnable done) {
    bulk.delete(Recovery.LOSS_FILE);
    bulk.sync(done);
  }

  DiskSpace space() {
    return budget.space(reserveBytes);
  }

  /** Makes the log end at a checkpoint, given the names of the files that are here. */
  void install(Checkpoint checkpoint, List<String> names) {
    String first = Segment.logFile(checkpoint.nextSegment());
    names.reversed().stream()
        .filter(name -> name.endsWith(".log") && name.compareTo(first) >= 0)
        .forEach(bulk::delete);
    SmallFile.replace(bulk, Checkpoint.FILE, checkpoint.encode());
  }

  void close(boolean remove) {
    Runnable closeBoth =
        () -> {
          live.close(false);
          bulk.close(remove);
        };
    live.sync(() -> bulk.sync(closeBoth));
  }
}
