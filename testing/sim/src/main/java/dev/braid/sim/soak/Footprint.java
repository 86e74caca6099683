package dev.braid.sim.soak;

import dev.braid.log.store.Checkpoint;
import dev.braid.protocol.port.Files;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.util.EnumMap;
import java.util.Map;

/** Measures what one running node holds. */
final class Footprint {
  private static final int KB = 1_000;

  private Footprint() {}

  static Map<Measure, Long> of(SimNode node) {
    SimDisk disk = node.machine().disk();
    long files = 0;
    long bytes = 0;
    long checkpointBytes = 0;
    for (String name : disk.folders()) {
      Files folder = (Files) disk.open(name);
      files += folder.list().size();
      bytes += folder.list().stream().mapToLong(folder::size).sum();
      checkpointBytes += Math.max(0, folder.size(Checkpoint.FILE));
    }
    Map<Measure, Long> figures = new EnumMap<>(Measure.class);
    figures.put(Measure.HEAP_KB, Heap.bytesHeldBy(node.broker()) / KB);
    figures.put(Measure.FILES, files);
    figures.put(Measure.DISK_KB, bytes / KB);
    figures.put(Measure.CHECKPOINT_KB, checkpointBytes / KB);
    figures.put(Measure.DIRECTORY_KB, ((Files) disk.open("node")).size("directory") / KB);
    figures.put(Measure.LANES, (long) node.broker().view().lanes().size());
    return figures;
  }
}
