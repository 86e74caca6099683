package dev.braid.sim.crowd;

import dev.braid.broker.Tuning;
import picocli.CommandLine.Option;

/** The machines, load and faults of one run. */
final class CrowdOptions {
  static final int BROKERS = 30;
  static final int ZONES = 3;
  static final int LOAD_MACHINES = 5;

  /** A broker's messages a second at full size. */
  static final int FULL_RATE = 5_000;

  @Option(names = "--brokers", description = "How many there are, in three zones.")
  int brokers = BROKERS;

  @Option(names = "--seconds", description = "How long the load lasts.")
  int seconds = 8;

  @Option(
      names = "--size",
      description = "Scales clients, load and packet budgets. 1 is 50,000 messages a second.")
  double size = 1;

  @Option(names = "--lanes", description = "The topic's starting lanes.")
  int lanes = 90;

  @Option(names = "--districts", description = "How many districts the brokers form.")
  int districts = 3;

  @Option(names = "--unshared", description = "Each producer chooses its relays at random.")
  boolean unshared;

  @Option(names = "--top-rank", description = "The busiest key's rank among Tallyway's.")
  int topRank = 15;

  @Option(names = "--broker-packets", description = "A broker's packets a second, each way.")
  double brokerPackets = 15_000;

  @Option(names = "--load-packets", description = "A load machine's.")
  double loadPackets = 42_000;

  @Option(names = "--latency-ms", description = "A packet's time on the wire.")
  double latencyMillis = 2.5;

  @Option(names = "--sync-ms", description = "An fsync's time.")
  double syncMillis = 3;

  @Option(names = "--stall-ms", description = "The mean stall of a machine whose time is stolen.")
  double stallMillis = 4;

  @Option(
      names = "--median-stolen",
      description = "The share of its time that the median machine loses in such stalls.")
  double medianStolen = 0.04;

  @Option(names = "--most-stolen", description = "The most that a broker loses.")
  double mostStolen = 0.3;

  @Option(
      names = "--cpu",
      description = "Charges brokers' loops this many times the measured costs, and stalls them.")
  double cpu;

  @Option(
      names = "--other-exchanges",
      description = "Other traffic, as packets only: so many a second each way, for each worker.")
  int otherExchanges = 270;

  @Option(
      names = "--wander-ms",
      description = "Each broker adds up to twice this to every packet, redrawn now and then.")
  double wanderMillis;

  @Option(names = "--outliers", description = "A few add up to eight times that.")
  boolean outliers;

  @Option(names = "--cold", description = "The share of its budget that a machine starts with.")
  double cold = 1;

  @Option(names = "--cold-seconds", description = "How long it takes to get all of it.")
  double coldSeconds = 3;

  @Option(names = "--fault-at", description = "The second at which the next six begin.")
  int faultSecond = 2;

  @Option(names = "--loss", description = "The share of its packets that node 17 loses.")
  double loss;

  @Option(names = "--slow", description = "The share of its budget that node 17 keeps.")
  double slow = 1;

  @Option(
      names = "--stolen",
      description = "The share of its time that node 17 loses, in stalls of 20 ms.")
  double stolen;

  @Option(names = "--kill", description = "How many nodes of node 17's zone lose power.")
  int kill;

  @Option(names = "--surge", description = "Multiplies the load for --surge-seconds.")
  double surge = 1;

  @Option(names = "--sale-rate", description = "One more key rises to this rate, over 3 s.")
  double saleRate;

  @Option(names = "--sales", description = "How many keys share that rate.")
  int sales = 1;

  @Option(
      names = "--kill-after",
      description = "How many seconds after the rest the nodes lose power.")
  int killAfter;

  @Option(
      names = "--sleepers",
      description = "The share of the producers that send nothing at first.")
  double sleepers;

  @Option(names = "--wake-at", description = "The second at which they begin, with their old maps.")
  int wakeSecond;

  @Option(names = "--lane-rate", description = "The most messages a second that a lane may take.")
  long laneRate = Tuning.DEFAULT.laneMessagesPerSecond();

  @Option(names = "--surge-seconds", description = "How long a surge lasts.")
  int surgeSeconds = 10;

  @Option(
      names = "--hopeless-seconds",
      description = "The run ends once so many seconds of load wait, which is slow to simulate.")
  double hopelessSeconds = 1.5;

  /** The index of the node that a fault strikes: node 17, if there are so many. */
  int victim() {
    return 16 % brokers;
  }

  double rate() {
    return 50_000 * size;
  }

  int producers() {
    return (int) Math.ceil(rate() / 75);
  }

  int workers() {
    return (int) Math.ceil(rate() / 1_500);
  }

  boolean isSurging(double second) {
    return surge > 1 && second >= faultSecond && second < faultSecond + surgeSeconds;
  }

  boolean hasSickBroker() {
    return loss > 0 || slow < 1 || stolen > 0;
  }

  boolean areValid() {
    return seconds > Verdict.JUDGED_SECONDS
        && size >= 0.01
        && brokers >= ZONES
        && brokers % ZONES == 0
        && Math.min(lanes, Math.min(districts, topRank)) > 0
        && Math.min(Math.min(brokerPackets, loadPackets), Math.min(cold, slow)) > 0
        && Math.min(stallMillis, Math.min(sales, laneRate)) > 0
        && Math.max(Math.max(loss, stolen), Math.max(mostStolen, sleepers)) < 1
        && Math.min(cpu, Math.min(medianStolen, mostStolen)) >= 0
        && Math.min(sleepers, killAfter) >= 0
        && surge >= 1;
  }
}
