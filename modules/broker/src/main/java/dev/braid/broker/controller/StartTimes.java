package dev.braid.broker.controller;

import dev.braid.broker.cluster.ClusterClock;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LogInfo;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Turns the time of day at which a group is to start into a time of the logs. It is one time for
 * all of them, or the group could read a parent's last messages and skip its child's first.
 *
 * <p>A start in an {@link Era} skips all earlier eras. So it is chosen only if every log has been
 * in that era, without a leap, since before the start, by elapsed time. Era 0 may be too early, but
 * is never too late.
 */
final class StartTimes {
  /** A start that is further ahead than this may be right, and the clocks wrong. */
  private static final long MOST_AHEAD_MILLIS = Duration.ofDays(1).toMillis();

  private final Directory directory;
  private final ClusterClock clock;

  /** By log. An old one can only make a start earlier. */
  private final Map<Integer, PeerMessage.Adopted> reports = new HashMap<>();

  StartTimes(Directory directory, ClusterClock clock) {
    this.directory = directory;
    this.clock = clock;
  }

  void hear(PeerMessage.Adopted adopted) {
    reports.put(adopted.log(), adopted);
    clock.onEra(adopted.era());
  }

  /**
   * Whether it may be in the future, and mean the end, or be a true date that clocks which went
   * back no longer show. No one placing suits both.
   */
  boolean isAmbiguous(long startMillis) {
    return clock.era() > 0 && startMillis - clock.millis() > MOST_AHEAD_MILLIS;
  }

  /** Empty while it cannot be told, because a log has yet to report. It must not be ambiguous. */
  OptionalLong inLogs(long startMillis) {
    // No node stores the era, so after a restart only a log's report shows that it is still 0.
    if (startMillis <= GroupSettings.BEGINNING || (clock.era() == 0 && !reports.isEmpty())) {
      return OptionalLong.of(Math.min(startMillis, Era.logMillis(0, startMillis)));
    }
    int era = clock.era();
    long ageMillis = Long.MAX_VALUE;
    for (LogInfo log : directory.logsOfLanes()) {
      PeerMessage.Adopted report = reports.get(log.id());
      if (report != null) {
        era = Math.min(era, report.era());
        ageMillis = Math.min(ageMillis, report.eraAgeMillis());
      } else if (log.term() > 0) {
        return OptionalLong.empty();
      }
    }
    long agoMillis = clock.millis() - startMillis;
    // Clocks may differ in speed by a tenth.
    boolean isInEra = agoMillis <= ageMillis - ageMillis / 10;
    return OptionalLong.of(Era.logMillis(isInEra ? era : 0, startMillis));
  }
}
