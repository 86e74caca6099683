package dev.braid.sim.scorecard;

import java.util.List;

/**
 * A cluster and the traffic that it is offered. Rates are messages a second, and times are seconds
 * from the end of the warm-up. Slow workers make lanes hot at rates that the simulator can afford.
 *
 * @param skew the Zipf exponent of the quiet keys' popularity
 */
record Load(
    Cluster cluster,
    double quietRate,
    double skew,
    List<Sale> sales,
    List<Stall> stalls,
    List<Slowdown> slowdowns,
    double seconds) {

  /**
   * The machines.
   *
   * @param brokerEventRate how many frames and timers a broker's CPU can handle, or 0 for any
   *     number
   * @param brokerPacketRate how many packets its network can carry, or 0 for any number
   */
  record Cluster(
      int brokers,
      int lanes,
      int producers,
      int workers,
      Handler handler,
      long brokerEventRate,
      long brokerPacketRate) {
    static Cluster of(int brokers, int lanes, int workers, double workerRate) {
      return of(brokers, lanes, workers, new Handler(0, 1_000 / workerRate, 1, 1));
    }

    static Cluster of(int brokers, int lanes, int workers, Handler handler) {
      return new Cluster(brokers, lanes, 16, workers, handler, 0, 0);
    }

    Cluster withProducers(int count) {
      return new Cluster(
          brokers, lanes, count, workers, handler, brokerEventRate, brokerPacketRate);
    }

    Cluster limitedTo(long eventRate, long packetRate) {
      return new Cluster(brokers, lanes, producers, workers, handler, eventRate, packetRate);
    }
  }

  /** A call takes {@code callMillis}, and {@code messageMillis} more for each of its messages. */
  record Handler(double callMillis, double messageMillis, int batch, int concurrency) {
    double messagesPerSecond() {
      return 1_000.0 * batch * concurrency / (callMillis + batch * messageMillis);
    }
  }

  /** Extra traffic on one key: the {@code key}th that begins in that starting lane. */
  record Sale(int lane, int key, double at, double ramp, double rate, double hold, double decay) {
    /** On the first key of the first lane, and over within a second. */
    static Sale of(double at, double ramp, double rate, double hold) {
      return new Sale(0, 0, at, ramp, rate, hold, 1);
    }

    Sale on(int otherLane, int otherKey) {
      return new Sale(otherLane, otherKey, at, ramp, rate, hold, decay);
    }

    Sale at(double seconds) {
      return new Sale(lane, key, seconds, ramp, rate, hold, decay);
    }

    double end() {
      return at + ramp + hold + decay;
    }

    double rateAt(double seconds) {
      if (seconds < at || seconds >= end()) {
        return 0;
      }
      double rising = ramp == 0 ? 1 : (seconds - at) / ramp;
      double falling = decay == 0 ? 1 : (end() - seconds) / decay;
      return rate * Math.min(1, Math.min(rising, falling));
    }
  }

  /** A short hold-up, such as a garbage collection, after which the traffic arrives in a burst. */
  record Stall(Victim victim, double at, double seconds) {
    enum Victim {
      /** The leader of the first lane's log. */
      BROKER,
      EVERY_DISK,
      EVERY_PRODUCER,
      EVERY_WORKER
    }
  }

  /** From this moment, the leader of the first lane's log has these limits, where 0 is none. */
  record Slowdown(double at, long eventRate, long packetRate) {}

  static Load of(Cluster cluster, double quietRate, double seconds, Sale... sales) {
    return new Load(cluster, quietRate, 0.8, List.of(sales), List.of(), List.of(), seconds);
  }

  Load with(Stall... others) {
    return new Load(cluster, quietRate, skew, sales, List.of(others), slowdowns, seconds);
  }

  Load with(Slowdown slowdown) {
    return new Load(cluster, quietRate, skew, sales, stalls, List.of(slowdown), seconds);
  }

  Load skewed(double exponent) {
    return new Load(cluster, quietRate, exponent, sales, stalls, slowdowns, seconds);
  }
}
