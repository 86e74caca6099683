package dev.braid.log.replica;

import dev.braid.log.DiskSpace;
import dev.braid.log.Segment;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.Recovery.SavedEpochs;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Folder;
import java.util.List;

/**
 * A replica's folder, and the changes to it that are made while its log is shut. It is open twice,
 * so that the log's own writes never wait behind reads and copies.
 */
final class ReplicaFolder {
  final Folder live;
  final Folder bulk;
  private final Disk disk;
  private final ClusterFormat format;
  long reserveBytes;

  ReplicaFolder(Disk disk, String folder, ClusterFormat format) {
    this.format = format;
    this.disk = disk;
    this.live = disk.open(folder);
    this.bulk = disk.open(folder);
  }

  void noteLoss() {
    SmallFile.replace(bulk, Recovery.LOSS_FILE, new byte[1]);
  }

  void forgetLoss(Runnable done) {
    bulk.delete(Recovery.LOSS_FILE);
    bulk.sync(done);
  }

  /** On the queue of {@link #noteLoss}, so that a new epoch never hides a loss. */
  void saveEpochs(SavedEpochs epochs, Runnable done) {
    SmallFile.replace(
        bulk, SavedEpochs.FILE, SmallFile.encode(SavedEpochs.CODEC, epochs, format.get()));
    bulk.sync(done);
  }

  DiskSpace space() {
    return new DiskSpace(disk.freeBytes(), reserveBytes);
  }

  /** Makes the log end at a checkpoint, given the names of the files that are here. */
  void install(Checkpoint checkpoint, List<String> names) {
    String first = Segment.logFile(checkpoint.nextSegment());
    names.reversed().stream()
        .filter(name -> name.endsWith(".log") && name.compareTo(first) >= 0)
        .forEach(bulk::delete);
    SmallFile.replace(bulk, Checkpoint.FILE, checkpoint.encode(format.get()));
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
