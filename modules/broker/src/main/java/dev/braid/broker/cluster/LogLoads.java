package dev.braid.broker.cluster;

import dev.braid.broker.cluster.PeerMessage.Load;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * What the controller has heard of the cluster's logs, so that a leader can judge its own against
 * them. It may be a second old, and older while there is no controller.
 *
 * @param ranked the quietest logs, in order
 * @param logs how many the medians are of
 */
public record LogLoads(
    List<Rounded> ranked, int logs, long medianMessagesPerSecond, int medianDelayMillis) {
  public static final LogLoads UNKNOWN = new LogLoads(List.of(), 0, 0, 0);

  private static final int QUIETEST_LOGS = 64;
  private static final int MANY_LOGS = 10;

  /**
   * A {@link Load} in whole messages. Every node is sent many, and a fraction takes eight bytes.
   */
  public record Rounded(int log, long messagesPerSecond, int delayMillis) {}

  public static LogLoads of(List<Load> all) {
    return new LogLoads(
        all.stream()
            .sorted(Comparator.comparingDouble(Load::messagesPerSecond))
            .limit(QUIETEST_LOGS)
            .map(it -> new Rounded(it.log(), Math.round(it.messagesPerSecond()), it.delayMillis()))
            .toList(),
        all.size(),
        Math.round(median(all, Load::messagesPerSecond)),
        (int) median(all, it -> recentMillis(it.delayMillis(), it.latestMillis())));
  }

  /**
   * The delay against which other logs judge theirs. A peak that has passed does not count, or a
   * log that is still behind when the rest have caught up would take its delay for the usual.
   */
  public static int recentMillis(int peakMillis, int latestMillis) {
    return Math.min(peakMillis, 2 * latestMillis);
  }

  private static double median(List<Load> all, ToDoubleFunction<Load> figure) {
    return all.stream().mapToDouble(figure).sorted().skip(all.size() / 2).findFirst().orElse(0);
  }

  /** The logs that could best take lanes. */
  public List<Load> quietest() {
    return ranked.stream()
        .map(it -> new Load(it.log, it.messagesPerSecond, it.delayMillis, it.delayMillis))
        .toList();
  }

  /**
   * Echoes bring fresher news, of a few peers. If even the quickest has an unusual delay, the whole
   * cluster has slowed, and its median is taken to be twice that peer's.
   */
  public LogLoads given(int quickestPeerMillis) {
    return quickestPeerMillis <= 2 * medianDelayMillis
        ? this
        : new LogLoads(ranked, logs, medianMessagesPerSecond, 2 * quickestPeerMillis);
  }

  /** Among fewer logs, one node's trouble moves the medians, since it has replicas of most. */
  public boolean areMany() {
    return logs >= MANY_LOGS;
  }

  /** Among many logs, some are twice as quick as others by chance. */
  public boolean isUsualDelay(int delayMillis) {
    return areMany() && delayMillis <= 2 * medianDelayMillis;
  }

  /** Whether half of the logs carry about as much. */
  public boolean isUsualLoad(double messagesPerSecond) {
    return areMany() && messagesPerSecond <= 1.25 * medianMessagesPerSecond;
  }
}
