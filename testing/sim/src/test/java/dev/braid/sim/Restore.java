package dev.braid.sim;

import dev.braid.broker.cluster.RestoredIds;
import dev.braid.broker.node.ClusterIdFile;
import dev.braid.broker.node.SavedMetadata;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.List;

/** What {@code braid cluster restore} does, on the disks of stopped nodes. */
final class Restore {
  private Restore() {}

  /** Returns the cluster's new ID. */
  static long declare(SimCluster cluster, List<SimNode> nodes) {
    Files first = (Files) nodes.getFirst().machine().disk().open(SavedMetadata.FOLDER);
    long founding = SavedMetadata.read(first).orElseThrow().image().founding().clusterId();
    long id = RestoredIds.draw(founding, cluster.world().dice());
    for (SimNode node : nodes) {
      Machine machine = node.machine();
      machine.boot();
      Folder folder = machine.disk().open(SavedMetadata.FOLDER);
      new ClusterIdFile(id).write(folder);
      folder.sync(machine::kill);
      cluster.await("the ID is saved", () -> !machine.isUp());
    }
    return id;
  }
}
