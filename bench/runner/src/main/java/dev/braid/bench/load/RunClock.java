package dev.braid.bench.load;

import dev.braid.bench.history.Time;

/** The time of a run. Processes on one machine share {@link System#nanoTime}, and so an origin. */
public record RunClock(long origin) {
  public long now() {
    return System.nanoTime() - origin;
  }

  public void sleepUntil(long time) {
    Time.sleep(time - now());
  }
}
