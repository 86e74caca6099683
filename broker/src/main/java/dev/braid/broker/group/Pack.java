package dev.braid.broker.group;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Slices of one backlog that are close together, and share each read. The hindmost are read for
 * until they draw level, and then all move as one; so however many they are, they cost one scan.
 *
 * <p>When waiting for the slowest leaves many workers idle, the rest go on, and in time are a pack
 * of their own. That costs another scan, so it is done only a few times, or to leave a stuck slice.
 *
 * @param flows the hindmost first
 */
record Pack(List<Flow> flows) {
  private static final int MOST_PACKS = 4;

  /** A slice this many times lighter than another is quiet, and must not wait for it. */
  private static final int LIGHTER = 4;

  // As shares of a slice's credit.
  private static final double CLOSE = 2;
  private static final double KEEPING_PACE = 0.5;
  private static final double DRY = 0.125;

  private static final double IDLE_BELOW = 0.75;

  /** The share of a pack that must be idle before it parts. */
  private static final double MANY = 0.25;

  /** The slices to read for next, which are all at one offset, and where to stop at the latest. */
  record Move(List<Flow> flows, long limit) {
    static final Move NONE = new Move(List.of(), 0);
  }

  static List<Pack> of(List<Flow> flows, double messageBytes) {
    List<Flow> rest = new ArrayList<>(flows);
    rest.sort(Comparator.comparingLong(Flow::sent));
    List<Pack> packs = new ArrayList<>();
    while (!rest.isEmpty()) {
      double least = rest.stream().mapToDouble(flow -> flow.share).max().orElseThrow() / LIGHTER;
      Flow last = null;
      for (Flow flow : those(rest, it -> it.share >= least)) {
        if (last == null
            || (flow.sent() - last.sent()) * last.share * messageBytes
                > CLOSE * last.credit.limitBytes()) {
          packs.add(new Pack(new ArrayList<>()));
        }
        packs.getLast().flows.add(flow);
        last = flow;
      }
      rest.removeIf(flow -> flow.share >= least);
    }
    return packs;
  }

  Move next(int packs) {
    Move move = moveOf(flows);
    List<Flow> blocking = those(move.flows, flow -> !flow.hasRoom());
    if (blocking.isEmpty()) {
      return move;
    } else if (those(flows, Pack::isIdle).size() >= MANY * flows.size()
        && (packs < MOST_PACKS || blocking.stream().allMatch(Flow::isStuck))) {
      return moveOf(those(flows, flow -> flow.hasRoom() && flow.credit.used() < KEEPING_PACE));
    }
    return Move.NONE;
  }

  private static Move moveOf(List<Flow> flows) {
    List<Flow> hindmost = those(flows, flow -> flow.sent() == flows.getFirst().sent());
    int count = hindmost.size();
    return new Move(hindmost, count < flows.size() ? flows.get(count).sent() : Long.MAX_VALUE);
  }

  private static boolean isIdle(Flow flow) {
    Member member = flow.member();
    return flow.hasRoom()
        && flow.credit.used() < DRY
        && member != null
        && member.status().busy() < IDLE_BELOW;
  }

  private static List<Flow> those(List<Flow> flows, Predicate<Flow> test) {
    return flows.stream().filter(test).toList();
  }
}
