package dev.braid.broker.group;

import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Slices of one backlog that are close together, and share each read from disk. Those furthest
 * behind are read for until they draw level, and then all move as one. So however many they are,
 * they cost one scan.
 *
 * <p>A stalled slice is in no scan, and is waited for again once it moves. When waiting for the
 * slowest slices leaves many workers idle, those slices are detached. That costs another scan, so
 * it is done only a few times; and scans that are still close after a while become one again.
 *
 * @param senders those furthest behind first
 */
record SharedScan(List<SliceSender> senders, double messageBytes) {
  private static final int MAX_SCANS = 4;

  /** Workers that have waited for a slice to draw level take this long to fill up again. */
  private static final long SETTLE_NANOS = Clock.SECOND;

  /** A slice that is blocked for this long may be about to stall, and leave the scan by itself. */
  private static final long PAUSING_NANOS = 60 * Clock.MILLISECOND;

  /**
   * A slice with less than this fraction of another's messages must not wait for it. A scan is
   * divided when this fraction of its workers are each idle for this fraction of their time.
   */
  private static final double QUARTER = 0.25;

  // As multiples of a slice's credit.
  private static final double DETACHED = 12;
  private static final double CLOSE = 4;
  private static final double KEEPING_PACE = 0.5;
  private static final double DRY = KEEPING_PACE * QUARTER;

  static List<SharedScan> of(List<SliceSender> senders, double messageBytes) {
    List<SliceSender> rest =
        new ArrayList<>(those(senders, it -> !it.isBlockedFor(SliceSender.STALLED_NANOS)));
    rest.sort(Comparator.comparingLong(SharedScan::cohort).thenComparingLong(SharedScan::sent));
    List<SharedScan> scans = new ArrayList<>();
    while (!rest.isEmpty()) {
      double least =
          QUARTER * rest.stream().mapToDouble(it -> it.share().value()).max().orElseThrow();
      SliceSender last = null;
      for (SliceSender sender : those(rest, it -> it.share().value() >= least)) {
        if (last == null || !isClose(last, sender, messageBytes)) {
          scans.add(new SharedScan(new ArrayList<>(), messageBytes));
        }
        scans.getLast().senders.add(sender);
        last = sender;
      }
      rest.removeIf(sender -> sender.share().value() >= least);
    }
    return scans;
  }

  private static long sent(SliceSender sender) {
    return sender.window().sent();
  }

  private static Credit credit(SliceSender sender) {
    return sender.window().credit();
  }

  private static boolean isClose(SliceSender behind, SliceSender ahead, double messageBytes) {
    return cohort(behind) == cohort(ahead)
        && sent(ahead) - sent(behind) <= CLOSE * offsetsInCredit(behind, messageBytes);
  }

  /** The same for slices that were detached together; 0 for all that are not detached. */
  private static long cohort(SliceSender sender) {
    long until = sender.backlog().detachedUntil();
    return sent(sender) < until ? until : 0;
  }

  private static double offsetsInCredit(SliceSender sender, double messageBytes) {
    return credit(sender).limitBytes() / (sender.share().value() * messageBytes);
  }

  /** The slices to read for next, once they all have room. */
  List<SliceSender> furthestBehind() {
    return those(senders, sender -> sent(sender) == sent(senders.getFirst()));
  }

  /** The offset at which those would draw level with another slice. */
  long nextLevel() {
    int count = furthestBehind().size();
    return count < senders.size() ? sent(senders.get(count)) : Long.MAX_VALUE;
  }

  /** Leaves the slower slices behind, if that is worth another scan, and returns whether it did. */
  boolean detachSlowSlices(int scans, long now) {
    if (nextLevel() != Long.MAX_VALUE) {
      senders.forEach(sender -> sender.backlog().onWaited(now));
    }
    if (scans >= MAX_SCANS
        || senders.stream().anyMatch(it -> it.isBlockedFor(PAUSING_NANOS))
        || senders.stream().anyMatch(it -> now - it.backlog().waitedAt() < SETTLE_NANOS)
        || furthestBehind().stream().allMatch(it -> it.hasRoom() || credit(it).isInSlowStart(now))
        || those(senders, SharedScan::isStarved).size() < QUARTER * senders.size()) {
      return false;
    }
    SliceSender front = senders.getLast();
    long gap = (long) Math.min(Integer.MAX_VALUE, DETACHED * offsetsInCredit(front, messageBytes));
    long until = Math.max(sent(front) + gap, cohort(front)) + 1;
    those(senders, sender -> !sender.hasRoom() || credit(sender).used() >= KEEPING_PACE)
        .forEach(sender -> sender.backlog().detachUntil(until));
    return true;
  }

  private static boolean isStarved(SliceSender sender) {
    Member member = sender.member();
    return sender.hasRoom()
        && credit(sender).used() < DRY
        && member != null
        && member.hasStayedBelow(1 - QUARTER);
  }

  private static List<SliceSender> those(List<SliceSender> senders, Predicate<SliceSender> test) {
    return senders.stream().filter(test).toList();
  }
}
