package dev.braid.sim.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.Files;
import dev.braid.sim.check.Marker;
import dev.braid.sim.check.PlainBytes;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.world.SimDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** Looks for each retained message in the bytes of every disk that should have it. */
public record Copies(SimCluster cluster) {
  /** Damage is given the time to be repaired. A hole is a bug even if it was. */
  public void requireOnEveryVoter() {
    Promise.COPIED.require(
        !cluster.marks().containsKey("log.hole_found"),
        () -> "a replica gave up a segment that its log retained");
    cluster.await(Promise.COPIED, () -> firstMissing().isEmpty(), () -> firstMissing().get());
  }

  private Optional<String> firstMissing() {
    List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
    List<NodeReport.OfLane> lanes =
        running.stream().flatMap(it -> it.broker().report().lanes().stream()).toList();
    for (SimNode node : running) {
      Set<Sent> held = sendsOn(node.machine().disk());
      Optional<Sent> missing =
          lanes.stream()
              .filter(lane -> votesIn(node, Ids.logOf(lane.lane())))
              .flatMap(
                  lane ->
                      LongStream.range(lane.startOffset(), lane.endOffset())
                          .mapToObj(offset -> cluster.history().at(lane.lane(), offset)))
              .flatMap(Optional::stream)
              .filter(sent -> !held.contains(sent))
              .findFirst();
      if (missing.isPresent()) {
        return Optional.of(missing.get() + " is retained, and not on the disk of " + node);
      }
    }
    return Optional.empty();
  }

  private static boolean votesIn(SimNode node, int log) {
    return node.broker().view().logs().stream()
        .filter(it -> it.id() == log)
        .flatMap(it -> it.voters().stream())
        .anyMatch(it -> it.node() == node.id());
  }

  private Set<Sent> sendsOn(SimDisk disk) {
    List<Sent> sends = cluster.history().sends();
    Set<Sent> found = new HashSet<>();
    for (String folder : disk.folders()) {
      Files files = (Files) disk.open(folder);
      files.list().stream()
          .flatMap(file -> PlainBytes.of(files, file).stream())
          .forEach(it -> Marker.find(it, sends.size(), number -> found.add(sends.get(number))));
    }
    return found;
  }
}
