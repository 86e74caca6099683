package dev.braid.sim.crowd;

import java.util.List;
import java.util.Locale;

/** The troubles from which a crowded cluster must recover by itself, as {@link CrowdOptions}. */
enum CrowdCase {
  COLD_START("--cold=0.5 --seconds=8"),
  LOSSY_BROKER("--loss=0.3 --fault-at=0 --seconds=8"),
  SLOW_BROKER("--slow=0.12 --fault-at=0 --seconds=8"),
  STALLING_BROKER("--stolen=0.25 --fault-at=0 --seconds=40 --size=0.2"),
  LOST_ZONE("--kill=10 --districts=4 --seconds=9"),
  DOUBLE_LOAD("--surge=2 --seconds=16"),
  HARD_CASES(
      "--sales=3 --sale-rate=15000 --lane-rate=6000 --sleepers=0.6 --wake-at=6 --kill=10"
          + " --kill-after=6 --districts=4 --seconds=17"),
  SLOW_MACHINES(
      HARD_CASES.options.replace("--seconds=17", "--seconds=22")
          + " --cpu=1 --median-stolen=0.1 --most-stolen=0.55 --hopeless-seconds=4"
          + " --broker-packets=25000 --load-packets=80000"),
  FEW_SLOW_MACHINES(
      "--brokers=12 --size=0.25 --lanes=48 --districts=2 --sale-rate=3750 --lane-rate=4500"
          + " --sleepers=0.6 --fault-at=1 --wake-at=3 --kill=4 --kill-after=4 --seconds=12"
          + " --cpu=0.8 --median-stolen=0.16 --most-stolen=0.6 --hopeless-seconds=4"
          + " --broker-packets=25000 --load-packets=200000"),
  UNEQUAL_MACHINES("--latency-ms=0.5 --sync-ms=2 --wander-ms=2.5 --seconds=12"),
  FULL_LOAD("--size=3 --lanes=200 --stall-ms=9 --latency-ms=2.8 --other-exchanges=0 --seconds=5"),
  CALM("--seconds=6");

  private final String options;

  CrowdCase(String options) {
    this.options = options;
  }

  List<String> options() {
    return List.of(options.split(" "));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
