package dev.braid.client.core.producer;

import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.UsualRate;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;

/**
 * Which of a producer's keys are surging, by the {@link UsualRate} of its own sends. One thread at
 * a time may use it.
 *
 * <p>It keeps a past only for the keys that are much of its traffic, which Misra and Gries's counts
 * find. Any other has been below what those can miss, and takes that bound for its past.
 */
public final class SurgingKeys {
  private static final long PERIOD_NANOS = Clock.SECOND;
  private static final int CANDIDATES = 16;
  private static final int MOST_WATCHED = 64;

  /** Many sales at once keep each other's counts low. */
  private static final int COUNT_IN_A_SURGE = 3;

  private static final class Watch {
    final long key;
    UsualRate usual;
    long sends;

    /** In this period. It spares each send a look at {@link #usual}, which is a cache miss. */
    double mostUsualSends;

    Watch(long key, UsualRate usual, long sends) {
      this.key = key;
      this.sends = sends;
      judgeBy(usual);
    }

    void judgeBy(UsualRate past) {
      usual = past;
      mostUsualSends = past.isSurging() ? -1 : past.surgeRateOf(1);
    }
  }

  /** Each is a key's lowest position plus a count. One with no count is free. */
  private final long[] candidates = new long[CANDIDATES];

  private final List<Watch> watches = new ArrayList<>(0);

  /** The last of those that a send was for, as the next usually is; or null. */
  private Watch latest;

  /** Of all its keys together. */
  private UsualRate whole = UsualRate.UNKNOWN;

  /** What is taken for the past of a key that is not watched. */
  private UsualRate bound = UsualRate.UNKNOWN;

  private long periodBegan;
  private long sends;
  private long usualSends;
  private double usualPerSecond;

  /** Counts a new send, and marks it if its key is surging. */
  public void classify(Send send, long now) {
    if (sends == 0) {
      periodBegan = now;
    } else if (now - periodBegan >= PERIOD_NANOS) {
      endPeriod(now);
    }
    sends++;
    Watch watch = count(Position.keyStart(send.position));
    // A period's first sends may already be too many for all of it.
    send.isSurge = watch != null && watch.sends > watch.mostUsualSends;
    usualSends += send.isSurge ? 0 : 1;
  }

  /** The rate of the sends that were no surge, in the last second. */
  public double usualPerSecond() {
    return usualPerSecond;
  }

  /** Null unless the key is watched. */
  private Watch count(long key) {
    Watch watch = watchOf(key);
    if (watch != null) {
      watch.sends++;
      return watch;
    }
    int free = -1;
    for (int i = 0; i < CANDIDATES; i++) {
      if (Position.keyStart(candidates[i]) == key) {
        return countCandidate(i, key);
      }
      free = countOf(i) == 0 ? i : free;
    }
    if (free >= 0) {
      candidates[free] = key + 1;
    } else {
      for (int i = 0; i < CANDIDATES; i++) {
        candidates[i]--;
      }
    }
    return null;
  }

  private Watch watchOf(long key) {
    if (latest != null && latest.key == key) {
      return latest;
    }
    for (int i = 0; i < watches.size(); i++) {
      if (watches.get(i).key == key) {
        latest = watches.get(i);
        return latest;
      }
    }
    return null;
  }

  private long countOf(int candidate) {
    return candidates[candidate] - Position.keyStart(candidates[candidate]);
  }

  /** A count may miss a share of all the sends, which is the other half of the bound. */
  private Watch countCandidate(int index, long key) {
    long count = countOf(index) + 1;
    if (count < (whole.isSurge(sends) ? COUNT_IN_A_SURGE : bound.floored() / 2)) {
      candidates[index]++;
    } else if (watches.size() < MOST_WATCHED) {
      Watch watch =
          new Watch(
              key, new UsualRate(bound.messagesPerSecond(), bound.watchedNanos(), false), count);
      watches.add(watch);
      candidates[index] = 0;
      return watch;
    }
    return null;
  }

  private void endPeriod(long now) {
    long nanos = now - periodBegan;
    double perSecond = (double) Clock.SECOND / nanos;
    whole = whole.after(sends * perSecond, nanos);
    bound = whole.times(2.0 / CANDIDATES);
    for (Watch watch : watches) {
      watch.judgeBy(watch.usual.after(watch.sends * perSecond, nanos));
    }
    watches.removeIf(
        it -> it.usual.floored() <= bound.floored() && it.sends * perSecond < bound.floored() / 2);
    watches.forEach(watch -> watch.sends = 0);
    latest = null;
    for (int i = 0; i < CANDIDATES; i++) {
      candidates[i] = 0;
    }
    usualPerSecond = usualSends * perSecond;
    periodBegan = now;
    sends = 0;
    usualSends = 0;
  }
}
