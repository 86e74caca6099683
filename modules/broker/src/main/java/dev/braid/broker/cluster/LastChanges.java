package dev.braid.broker.cluster;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The versions by which a node judges whether it may give up a directory that the controller has
 * lost: see {@link Directory#mayGiveWayTo}.
 */
public final class LastChanges {
  record Seen(int node, long version) {}

  /** In each format it is a list of one, which earlier versions did not write. */
  public record Image(long lasting, long restarted, List<Seen> seen) {}

  private final Map<Integer, Long> seenAt = new TreeMap<>();
  private long lasting;
  private long restarted;

  void note(Change change, boolean isLasting, long version) {
    lasting = isLasting ? version : lasting;
    switch (change) {
      case Change.ControllerRestarted _ -> restarted = version;
      case Change.NodeChanged it when it.node().up() -> seenAt.put(it.node().id(), version);
      case Change.NodeRemoved it -> seenAt.remove(it.node());
      default -> {}
    }
  }

  /** That of the last change that the nodes would not simply report again if it were lost. */
  long lasting() {
    return lasting;
  }

  /** That at which the node was last found to be up; or 0. */
  long seenAt(int node) {
    return seenAt.getOrDefault(node, 0L);
  }

  /** Whether the node has yet to be found up since the last {@link Change.ControllerRestarted}. */
  public boolean isUnseen(int node) {
    return seenAt(node) < restarted;
  }

  public List<Image> image() {
    var seen = seenAt.entrySet().stream().map(it -> new Seen(it.getKey(), it.getValue())).toList();
    return List.of(new Image(lasting, restarted, seen));
  }

  void restore(List<Image> images, long version) {
    Image image = images.isEmpty() ? new Image(version, 0, List.of()) : images.getFirst();
    lasting = image.lasting;
    restarted = image.restarted;
    seenAt.clear();
    image.seen.forEach(it -> seenAt.put(it.node, it.version));
  }
}
