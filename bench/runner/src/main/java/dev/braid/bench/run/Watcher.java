package dev.braid.bench.run;

import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.load.Plan;
import dev.braid.bench.load.Status;
import java.util.List;

/** Shows a run as it goes. */
public interface Watcher {
  /** Something slow has begun, outside the time that traffic flows. */
  void announce(String step);

  /** Called about twice a second while traffic flows. */
  void show(Moment moment);

  /** The state of a run. */
  record Moment(
      Plan plan,
      String phase,
      long now,
      Status status,
      Snapshot cluster,
      List<Timeline.Strike> strikes) {
    public static final String REREADING = "rereading";
  }
}
