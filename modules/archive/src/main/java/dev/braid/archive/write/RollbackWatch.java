package dev.braid.archive.write;

import dev.braid.client.Admin;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.SlicePages;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sees that the cluster still has the last messages that this process archived. It outlasts each
 * {@link Attempt}, since a rollback may end one.
 */
final class RollbackWatch {
  private static final int CHECKS_PER_TURN = 8;

  private final Tails tails = new Tails();
  private final Queue<Fingerprint> round = new ConcurrentLinkedQueue<>();

  /** Those that are no longer tails, and have not been found at the source. */
  private final Set<Fingerprint> doubted = ConcurrentHashMap.newKeySet();

  /** Whether the batch follows messages that the cluster has replaced. */
  boolean findsBefore(List<SlicePages> batch, Admin admin) {
    var expected = tails.follow(batch).stream().flatMap(it -> it.beforePauses().stream()).toList();
    doubted.addAll(expected);
    return finds(expected, admin);
  }

  /** Checks the next few slices, since a quiet one has no later batch. */
  boolean findsInTurn(Admin admin) {
    if (round.isEmpty()) {
      Set<Long> lanes =
          admin.cachedCluster().lanes().stream().map(LaneInfo::id).collect(Collectors.toSet());
      doubted.removeIf(it -> !lanes.contains(it.lane()));
      round.addAll(doubted);
      tails.unstamped().stream().filter(it -> lanes.contains(it.lane())).forEach(round::add);
    }
    return finds(
        Stream.generate(round::poll).limit(CHECKS_PER_TURN).filter(Objects::nonNull).toList(),
        admin);
  }

  private boolean finds(List<Fingerprint> expected, Admin admin) {
    if (Fingerprint.anyDiffersAt(admin, expected.stream())) {
      return true;
    }
    expected.forEach(doubted::remove);
    return false;
  }
}
