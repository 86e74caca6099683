package dev.braid.broker.cluster;

import dev.braid.broker.cluster.PeerMessage.Load;
import dev.braid.protocol.codec.Since;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/**
 * What the controller has heard of the cluster's logs, so that a leader can judge its own against
 * them. It may be a second old, and older while there is no controller.
 *
 * @param ranked the logs with the most room, and of those the quietest, in order
 * @param logs how many the medians are of
 * @param dealt empty if room is {@linkplain Room#AMPLE ample}
 */
public record LogLoads(
    List<Rounded> ranked,
    int logs,
    long medianMessagesPerSecond,
    int medianDelayMillis,
    @Since(Room.FORMAT) Optional<Room> dealt) {
  public static final LogLoads UNKNOWN = new LogLoads(List.of(), 0, 0, 0, Optional.empty());

  private static final int QUIETEST_LOGS = 64;
  public static final int MANY_LOGS = 10;

  /**
   * A {@link Load} in whole messages. Every node is sent many, and a fraction takes eight bytes.
   */
  public record Rounded(int log, long messagesPerSecond, int delayMillis) {}

  public static LogLoads of(List<Load> all) {
    return of(all, Room.AMPLE);
  }

  public static LogLoads of(List<Load> all, Room room) {
    return new LogLoads(
        all.stream()
            .sorted(
                Comparator.<Load>comparingInt(it -> room.percentOf(it.log()))
                    .thenComparingDouble(Load::messagesPerSecond))
            .limit(QUIETEST_LOGS)
            .map(it -> new Rounded(it.log(), Math.round(it.messagesPerSecond()), it.delayMillis()))
            .toList(),
        all.size(),
        Math.round(median(all, Load::messagesPerSecond)),
        (int) median(all, it -> recentMillis(it.delayMillis(), it.latestMillis())),
        Optional.of(room).filter(it -> !it.equals(Room.AMPLE)));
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

  public Room room() {
    return dealt.orElse(Room.AMPLE);
  }

  /**
   * The work of the node that leads these logs, other than theirs, in messages a second; or 0. With
   * their latest loads, that ranks it among the nodes.
   */
  public double otherWork(List<Integer> logsOfOneNode) {
    return room().matters()
        ? room().workOf(logsOfOneNode.getFirst())
            - logsOfOneNode.stream().mapToLong(this::loadOf).sum()
        : 0;
  }

  private long loadOf(int log) {
    return ranked.stream()
        .filter(it -> it.log == log)
        .mapToLong(Rounded::messagesPerSecond)
        .findAny()
        .orElse(medianMessagesPerSecond);
  }

  /**
   * Echoes bring fresher news, of a few peers. If even the quickest has an unusual delay, the whole
   * cluster has slowed, and its median is taken to be twice that peer's.
   */
  public LogLoads given(int quickestPeerMillis) {
    return quickestPeerMillis <= 2 * medianDelayMillis
        ? this
        : new LogLoads(ranked, logs, medianMessagesPerSecond, 2 * quickestPeerMillis, dealt);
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
