package dev.braid.broker.load;

import dev.braid.protocol.Limits;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The delays that clients report. Each principal has one vote, however many reports it sends, and
 * the lower median wins. So none can raise the result above what the others see.
 */
final class DelayReports {
  private static final class Voter {
    final DelayHistogram delays = new DelayHistogram();
    long reportedAt;
  }

  private final Map<String, Voter> voters = new HashMap<>();

  /** A report of 0 means that the client has no recent measurement. */
  void add(long now, String principal, int millis) {
    if (millis > 0) {
      Voter voter = voters.computeIfAbsent(principal, _ -> new Voter());
      voter.delays.add(millis);
      voter.reportedAt = now;
    }
  }

  /** Ends the period. 0 if no principal has reported enough. */
  int takeMedian(long now) {
    return vote(now, DelayHistogram::takeMedian);
  }

  int quantile(long now, double share) {
    return vote(now, delays -> delays.quantile(share));
  }

  private int vote(long now, ToIntFunction<DelayHistogram> statistic) {
    voters.values().removeIf(voter -> now - voter.reportedAt > Limits.DELAY_REPORT_NANOS);
    int[] votes =
        voters.values().stream()
            .mapToInt(voter -> statistic.applyAsInt(voter.delays))
            .filter(millis -> millis > 0)
            .sorted()
            .toArray();
    return votes.length == 0 ? 0 : votes[(votes.length - 1) / 2];
  }
}
