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
 * <p>When waiting for the slowest leaves many workers idle, the pack parts in two. That costs
 * another scan, so it is done only a few times, or to leave stuck slices behind. Parts that are
 * still close after a while had only a hiccup between them, and are one pack again.
 *
 * @param flows the hindmost first
 */
record Pack(List<Flow> flows, double messageBytes) {
  private static final int MOST_PACKS = 4;
  private static final long STUCK_NANOS = 250 * Clock.MILLISECOND;
  private static final long LONG_STUCK_NANOS = Clock.SECOND;

  /** A slice this many times lighter than another is quiet, and must not wait for it. */
  private static final int LIGHTER = 4;

  // As shares of a slice's credit.
  private static final double APART = 4;
  private static final double CLOSE = 2;
  private static final double KEEPING_PACE = 0.5;
  private static final double DRY = 0.125;

  private static final double IDLE_BELOW = 0.75;

  /** The share of a pack that must be idle before it parts. */
  private static final double MANY = 0.25;

  static List<Pack> of(List<Flow> flows, double messageBytes) {
    List<Flow> rest = new ArrayList<>(flows);
    rest.sort(Comparator.comparingLong(Pack::party).thenComparingLong(Flow::sent));
    List<Pack> packs = new ArrayList<>();
    while (!rest.isEmpty()) {
      double least = rest.stream().mapToDouble(flow -> flow.share).max().orElseThrow() / LIGHTER;
      Flow last = null;
      for (Flow flow : those(rest, it -> it.share >= least)) {
        if (last == null || !isClose(last, flow, messageBytes)) {
          packs.add(new Pack(new ArrayList<>(), messageBytes));
        }
        packs.getLast().flows.add(flow);
        last = flow;
      }
      rest.removeIf(flow -> flow.share >= least);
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
    return flow.credit.limitBytes() / (flow.share * messageBytes);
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

  boolean isMoving() {
    return flows.stream().anyMatch(flow -> flow.stalledNanos() <= STUCK_NANOS);
  }

  /** Leaves its slower slices behind, if that is worth it, and says whether it did. */
  boolean part(long movingPacks) {
    List<Flow> full = those(flows, flow -> !flow.hasRoom());
    List<Flow> dry = those(flows, flow -> flow.hasRoom() && flow.credit.used() < DRY);
    long patience = movingPacks < MOST_PACKS ? STUCK_NANOS : LONG_STUCK_NANOS;
    List<Flow> left = List.of();
    if (!dry.isEmpty() && full.stream().allMatch(flow -> flow.stalledNanos() > patience)) {
      left = full;
    } else if (movingPacks < MOST_PACKS
        && nextLevel() == Long.MAX_VALUE
        && flows.stream().noneMatch(this::hasJustRejoined)
        && those(dry, Pack::hasIdleWorker).size() >= MANY * flows.size()) {
      left = those(flows, flow -> !flow.hasRoom() || flow.credit.used() >= KEEPING_PACE);
    }
    Flow front = flows.getLast();
    long apart = (long) Math.min(Integer.MAX_VALUE, APART * offsetsInCredit(front, messageBytes));
    long until = Math.max(front.sent() + apart, party(front)) + 1;
    left.forEach(flow -> flow.apartUntil = until);
    return !left.isEmpty();
  }

  /** The others' workers were idle while it drew level, which says nothing of their pace. */
  private boolean hasJustRejoined(Flow flow) {
    return flow.apartUntil > 0
        && flow.sent() < flow.apartUntil + APART * offsetsInCredit(flow, messageBytes);
  }

  private static boolean hasIdleWorker(Flow flow) {
    Member member = flow.member();
    return member != null && member.status().busy() < IDLE_BELOW;
  }

  private static List<Flow> those(List<Flow> flows, Predicate<Flow> test) {
    return flows.stream().filter(test).toList();
  }
}
