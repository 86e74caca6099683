package dev.braid.broker.group;

import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Slices of one backlog that are close together, and share each read. The hindmost are read for
 * until they draw level, and then all move as one; so however many they are, they cost one scan.
 *
 * <p>A stuck slice is in no pack, and is waited for again once it moves. When waiting for the
 * slowest leaves many workers idle, the pack parts in two. That costs another scan, so it is done
 * only a few times; and parts that are still close after a while are one pack again.
 *
 * @param flows the hindmost first
 */
record Pack(List<Flow> flows, double messageBytes) {
  private static final int MOST_PACKS = 4;

  /** Workers that have waited for a slice to draw level take a while to fill up again. */
  private static final long SETTLE_NANOS = Clock.SECOND;

  /** A slice this many times lighter than another is quiet, and must not wait for it. */
  private static final int LIGHTER = 4;

  // As shares of a slice's credit.
  private static final double APART = 12;
  private static final double CLOSE = 4;
  private static final double KEEPING_PACE = 0.5;
  private static final double DRY = 0.125;

  private static final double IDLE_BELOW = 0.75;

  /** The share of a pack that must be idle before it parts. */
  private static final double MANY = 0.25;

  static List<Pack> of(List<Flow> flows, double messageBytes) {
    List<Flow> rest = new ArrayList<>(those(flows, flow -> !flow.isStuck()));
    rest.sort(Comparator.comparingLong(Pack::party).thenComparingLong(Flow::sent));
    List<Pack> packs = new ArrayList<>();
    while (!rest.isEmpty()) {
      double least =
          rest.stream().mapToDouble(flow -> flow.share.value()).max().orElseThrow() / LIGHTER;
      Flow last = null;
      for (Flow flow : those(rest, it -> it.share.value() >= least)) {
        if (last == null || !isClose(last, flow, messageBytes)) {
          packs.add(new Pack(new ArrayList<>(), messageBytes));
        }
        packs.getLast().flows.add(flow);
        last = flow;
      }
      rest.removeIf(flow -> flow.share.value() >= least);
    }
    return packs;
  }

  private static boolean isClose(Flow behind, Flow ahead, double messageBytes) {
    return party(behind) == party(ahead)
        && ahead.sent() - behind.sent() <= CLOSE * offsetsInCredit(behind, messageBytes);
  }

  /**
   * The same for slices that were left behind together; 0 for all that are not being kept apart.
   */
  private static long party(Flow flow) {
    return flow.sent() < flow.apartUntil ? flow.apartUntil : 0;
  }

  private static double offsetsInCredit(Flow flow, double messageBytes) {
    return flow.credit.limitBytes() / (flow.share.value() * messageBytes);
  }

  /** The slices to read for next, once they all have room. */
  List<Flow> hindmost() {
    return those(flows, flow -> flow.sent() == flows.getFirst().sent());
  }

  /** The offset at which the hindmost would draw level with another slice. */
  long nextLevel() {
    int count = hindmost().size();
    return count < flows.size() ? flows.get(count).sent() : Long.MAX_VALUE;
  }

  /** Leaves its slower slices behind, if that is worth it, and says whether it did. */
  boolean part(int packs, long now) {
    if (nextLevel() != Long.MAX_VALUE) {
      flows.forEach(flow -> flow.waitedAt = now);
    }
    if (packs >= MOST_PACKS
        || flows.stream().anyMatch(flow -> flow.isPausing() || now - flow.waitedAt < SETTLE_NANOS)
        || hindmost().stream().allMatch(flow -> flow.hasRoom() || flow.credit.isInSlowStart(now))
        || those(flows, Pack::isStarved).size() < MANY * flows.size()) {
      return false;
    }
    Flow front = flows.getLast();
    long apart = (long) Math.min(Integer.MAX_VALUE, APART * offsetsInCredit(front, messageBytes));
    long until = Math.max(front.sent() + apart, party(front)) + 1;
    those(flows, flow -> !flow.hasRoom() || flow.credit.used() >= KEEPING_PACE)
        .forEach(flow -> flow.apartUntil = until);
    return true;
  }

  private static boolean isStarved(Flow flow) {
    Member member = flow.member();
    return flow.hasRoom()
        && flow.credit.used() < DRY
        && member != null
        && member.hasStayedBelow(IDLE_BELOW);
  }

  private static List<Flow> those(List<Flow> flows, Predicate<Flow> test) {
    return flows.stream().filter(test).toList();
  }
}
