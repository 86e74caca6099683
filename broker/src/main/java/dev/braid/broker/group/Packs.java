package dev.braid.broker.group;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides which slices of a backlog share each read. A pack is the slices that are at one offset,
 * and it moves when all of them have credit; so however many they are, they cost one scan.
 *
 * <p>When waiting for the slowest would leave many workers idle, the pack parts in two. That costs
 * another scan of the index, so it is done only a few times, or to leave a stuck slice behind.
 */
final class Packs {
  private static final int MOST_PACKS = 4;

  /** A slice this many times lighter than its neighbour is quiet, and must not wait for it. */
  private static final int LIGHTER = 4;

  /** Shares of a slice's credit. */
  private static final double DRY = 0.125;

  private static final double KEEPING_PACE = 0.5;

  /** The share of a pack that must have run dry before it parts. */
  private static final double MANY = 0.25;

  private Packs() {}

  static List<List<Flow>> of(List<Flow> flows) {
    List<Flow> sorted = new ArrayList<>(flows);
    sorted.sort(Comparator.comparingLong(Flow::sent).thenComparingDouble(flow -> -flow.share));
    List<List<Flow>> packs = new ArrayList<>();
    for (Flow flow : sorted) {
      Flow heaviest = packs.isEmpty() ? null : packs.getLast().getFirst();
      if (heaviest == null
          || heaviest.sent() != flow.sent()
          || flow.share * LIGHTER < heaviest.share) {
        packs.add(new ArrayList<>());
      }
      packs.getLast().add(flow);
    }
    return packs;
  }

  /** Those of a pack for whom the next stretch should be read now, which may be none. */
  static List<Flow> movers(List<Flow> pack, int packs) {
    List<Flow> full = those(pack, flow -> !flow.hasRoom());
    if (full.isEmpty()) {
      return pack;
    }
    boolean parts =
        those(pack, flow -> flow.hasRoom() && flow.credit.used() < DRY).size() >= MANY * pack.size()
            && (packs < MOST_PACKS || full.stream().allMatch(Flow::isStuck));
    return parts
        ? those(pack, flow -> flow.hasRoom() && flow.credit.used() < KEEPING_PACE)
        : List.of();
  }

  private static List<Flow> those(List<Flow> pack, Predicate<Flow> test) {
    return pack.stream().filter(test).toList();
  }
}
