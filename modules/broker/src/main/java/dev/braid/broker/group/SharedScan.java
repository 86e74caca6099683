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
 * <p>A stuck slice is in no shared scan, and is waited for again once it moves. When waiting for
 * the slowest leaves many workers idle, the shared scan parts in two. That costs another scan, so
 * it is done only a few times; and parts that are still close after a while are one shared scan
 * again.
 *
 * @param senders the hindmost first
 */
record SharedScan(List<SliceSender> senders, double messageBytes) {
  private static final int MOST_SCANS = 4;

  /** Workers that have waited for a slice to draw level take a while to fill up again. */
  private static final long SETTLE_NANOS = Clock.SECOND;

  private static final long PAUSING_NANOS = 60 * Clock.MILLISECOND;

  /** A slice this many times lighter than another is quiet, and must not wait for it. */
  private static final int LIGHTER = 4;

  // As shares of a slice's credit.
  private static final double APART = 12;
  private static final double CLOSE = 4;
  private static final double KEEPING_PACE = 0.5;
  private static final double DRY = 0.125;

  private static final double IDLE_BELOW = 0.75;

  /** The share of a shared scan that must be idle before it parts. */
  private static final double MANY = 0.25;

  static List<SharedScan> of(List<SliceSender> senders, double messageBytes) {
    List<SliceSender> rest =
        new ArrayList<>(those(senders, sender -> !sender.hasStoodFor(SliceSender.STUCK_NANOS)));
    rest.sort(Comparator.comparingLong(SharedScan::party).thenComparingLong(SliceSender::sent));
    List<SharedScan> sharedScans = new ArrayList<>();
    while (!rest.isEmpty()) {
      double least =
          rest.stream().mapToDouble(sender -> sender.share.value()).max().orElseThrow() / LIGHTER;
      SliceSender last = null;
      for (SliceSender sender : those(rest, it -> it.share.value() >= least)) {
        if (last == null || !isClose(last, sender, messageBytes)) {
          sharedScans.add(new SharedScan(new ArrayList<>(), messageBytes));
        }
        sharedScans.getLast().senders.add(sender);
        last = sender;
      }
      rest.removeIf(sender -> sender.share.value() >= least);
    }
    return sharedScans;
  }

  private static boolean isClose(SliceSender behind, SliceSender ahead, double messageBytes) {
    return party(behind) == party(ahead)
        && ahead.sent() - behind.sent() <= CLOSE * offsetsInCredit(behind, messageBytes);
  }

  /**
   * The same for slices that were left behind together; 0 for all that are not being kept apart.
   */
  private static long party(SliceSender sender) {
    return sender.sent() < sender.apartUntil ? sender.apartUntil : 0;
  }

  private static double offsetsInCredit(SliceSender sender, double messageBytes) {
    return sender.credit.limitBytes() / (sender.share.value() * messageBytes);
  }

  /** The slices to read for next, once they all have room. */
  List<SliceSender> hindmost() {
    return those(senders, sender -> sender.sent() == senders.getFirst().sent());
  }

  /** The offset at which the hindmost would draw level with another slice. */
  long nextLevel() {
    int count = hindmost().size();
    return count < senders.size() ? senders.get(count).sent() : Long.MAX_VALUE;
  }

  /** Leaves its slower slices behind, if that is worth it, and says whether it did. */
  boolean part(int scans, long now) {
    if (nextLevel() != Long.MAX_VALUE) {
      senders.forEach(sender -> sender.waitedAt = now);
    }
    if (scans >= MOST_SCANS
        || senders.stream()
            .anyMatch(
                sender -> sender.hasStoodFor(PAUSING_NANOS) || now - sender.waitedAt < SETTLE_NANOS)
        || hindmost().stream()
            .allMatch(sender -> sender.hasRoom() || sender.credit.isInSlowStart(now))
        || those(senders, SharedScan::isStarved).size() < MANY * senders.size()) {
      return false;
    }
    SliceSender front = senders.getLast();
    long apart = (long) Math.min(Integer.MAX_VALUE, APART * offsetsInCredit(front, messageBytes));
    long until = Math.max(front.sent() + apart, party(front)) + 1;
    those(senders, sender -> !sender.hasRoom() || sender.credit.used() >= KEEPING_PACE)
        .forEach(sender -> sender.apartUntil = until);
    return true;
  }

  private static boolean isStarved(SliceSender sender) {
    Member member = sender.member();
    return sender.hasRoom()
        && sender.credit.used() < DRY
        && member != null
        && member.hasStayedBelow(IDLE_BELOW);
  }

  private static List<SliceSender> those(List<SliceSender> senders, Predicate<SliceSender> test) {
    return senders.stream().filter(test).toList();
  }
}
