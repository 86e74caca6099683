package dev.braid.broker.cluster;

import dev.braid.broker.cluster.PeerMessage.Update;
import java.util.List;
import java.util.Optional;

/** Makes an {@link Update} of some metadata, and compares one's history with another's. */
public final class Updates {
  private Updates() {}

  public static Update of(ClusterMetadata metadata, long since, int controller, LogLoads loads) {
    long base = Math.min(since, metadata.version());
    Optional<List<Change>> changes =
        since == Update.WHOLE ? Optional.empty() : metadata.changesSince(base);
    return new Update(
        metadata.clusterId(),
        controller,
        since,
        changes.orElse(List.of()),
        changes.isPresent() ? Optional.empty() : Optional.of(metadata.image()),
        changes
            .map(
                it ->
                    it.isEmpty() ? List.<History.Point>of() : List.of(metadata.history().at(base)))
            .orElseGet(metadata.history()::terms),
        changes.isPresent() ? List.of() : metadata.arbitrations().all(),
        changes.isPresent() ? List.of() : metadata.lastChanges().image(),
        loads);
  }

  static boolean forks(Update update, ClusterMetadata own) {
    Optional<ClusterMetadata.Image> image = update.image();
    List<History.Point> terms = update.terms();
    if (image.isEmpty() && (terms.isEmpty() || own.version() < terms.getFirst().version())) {
      return false;
    }
    History theirs = new History();
    theirs.restore(terms);
    long known = image.map(it -> it.view().version()).orElseGet(() -> terms.getFirst().version());
    for (Change change : update.changes()) {
      known++;
      if (change instanceof Change.TermBegun begun) {
        theirs.onTermBegun(known, begun.nonce());
      }
    }
    long both = Math.min(known, own.version());
    return own.history().remembers(both) && theirs.lacks(own.history().at(both));
  }
}
