package dev.braid.broker.recovery;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.History;
import dev.braid.broker.cluster.NodeFacts;
import dev.braid.broker.cluster.PeerMessage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Keeps a catalog out of this node's logs until the node has saved it. The saved metadata then
 * names the history of every adoption on the disk, and has all that is needed to recover it.
 *
 * <p>A leader adopts only the {@linkplain NodeFacts#saved saved} catalog, and names it beside the
 * entries that it sends. A follower that has yet to save that one holds them.
 */
public final class CatalogGate {
  private record Held(int from, PeerMessage.OfLog message) {}

  private final ClusterMetadata metadata;
  private final NodeFacts facts;

  /** The latest for each log. Its leader sends again whatever is dropped. */
  private final Map<Integer, Held> held = new TreeMap<>();

  /** The metadata has given way to another history, and the disk still has the old one. */
  private boolean forked;

  public CatalogGate(ClusterMetadata metadata, NodeFacts facts) {
    this.metadata = metadata;
    this.facts = facts;
  }

  public long savedVersion() {
    return forked ? 0 : facts.saved().view().version();
  }

  /** If not, it is held. */
  public boolean admits(int from, PeerMessage.OfLog message) {
    History.Point savedCatalog = facts.savedCatalog();
    History.Point needed = message.catalog();
    if (needed.version() == 0
        || needed.equals(savedCatalog)
        || (!forked && needed.version() <= savedCatalog.version() && metadata.knows(needed))) {
      return true;
    }
    held.put(message.log(), new Held(from, message));
    return false;
  }

  /** The nodes whose messages wait, and which have the metadata that they wait for. */
  public Stream<Integer> senders() {
    return held.values().stream().map(Held::from);
  }

  public void onGaveWay() {
    forked = true;
  }

  /** What is held has passed the fence, which has now shut out its sender's disk. */
  void onDiskReplaced(int node) {
    held.values().removeIf(it -> it.from == node);
  }

  /** Hands back all that is held, to be tried again. */
  public void onSaved(
      ClusterMetadata.Image image,
      History.Point catalog,
      BiConsumer<Integer, PeerMessage.OfLog> retry) {
    facts.setSaved(image, catalog);
    forked = false;
    List<Held> waiting = List.copyOf(held.values());
    held.clear();
    waiting.forEach(it -> retry.accept(it.from, it.message));
  }
}
