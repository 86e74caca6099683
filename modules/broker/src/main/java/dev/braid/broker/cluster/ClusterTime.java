package dev.braid.broker.cluster;

/** What a log needs of the {@link ClusterClock}. */
public interface ClusterTime {
  /** The cluster's time of day, in the latest era that is known here. */
  long logMillis();

  int era();

  /** Some log has reached this era, or must. All follow it, so that their times compare. */
  void onEra(int heard);
}
