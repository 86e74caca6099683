package dev.braid.sim.crowd;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.Tuning;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.crowd.PacketBudgets.Port;
import dev.braid.sim.crowd.Second.Spread;
import dev.braid.sim.world.CpuCosts;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Tallyway's ordinary day, on machines that are short of packets. At size 1 it has 30 brokers with
 * a third of the full size's load on each, and 5 load machines with all of theirs. It measures time
 * and packets, and does not check order or loss.
 */
final class Crowd {
  /** The part of a broker's budget that does not follow the size: Raft's packets and probes. */
  private static final double FIXED_SHARE = 0.1;

  /** A broker's, with its load at full size. See journal/simulated-cpu.md for the fit. */
  private static final CpuCosts COSTS = new CpuCosts(1_300, 13_000, 33, 2 * MILLISECOND);

  /** What is counted in the nodes' logs. */
  private static final Map<String, String> EVENTS =
      Map.of("sheds", "not keeping up", "seals", "sealed: ", "elections", "leading in term");

  private final CrowdOptions options;
  private final Map<String, Long> events = new TreeMap<>();
  private final List<Port> brokerPorts = new ArrayList<>();
  private final List<Port> loadPorts = new ArrayList<>();
  private final World world;
  private final Dice dice;
  private final SimCluster cluster;
  private final Machine victim;
  private final PacketBudgets budgets;
  private final FrameKinds kinds;
  private final CrowdClients clients;

  /** Cumulative. The keys are every so many of Tallyway's 60,000. */
  private final double[] keyShares = new double[2_000];

  private long began;

  Crowd(CrowdOptions options, long seed) {
    this.options = options;
    world = new World(seed);
    dice = new Dice(seed); // So that every version of the code meets the same machines.
    Tuning tuning = Tuning.DEFAULT.withLaneMessagesPerSecond(options.laneRate);
    cluster = SimCluster.launch(world, options.brokers, CrowdOptions.ZONES, tuning);
    cluster.await("it has formed", () -> cluster.nodes().stream().allMatch(SimNode::isReady));
    victim = cluster.nodes().get(options.victim()).machine();
    kinds = new FrameKinds(Set.copyOf(cluster.nodes().stream().map(SimNode::machine).toList()));
    world.network().tap(kinds);
    budgets = new PacketBudgets(world, options, kinds);
    double brokerPackets =
        options.brokerPackets
            * (FIXED_SHARE
                + (1 - FIXED_SHARE) * options.size * CrowdOptions.BROKERS / options.brokers);
    for (SimNode node : cluster.nodes()) {
      node.machine().disk().onDurable(_ -> {});
      node.machine().disk().syncTime((long) (options.syncMillis * MILLISECOND));
      brokerPorts.add(budgets.add(node.machine(), brokerPackets, drawStolen(options.mostStolen)));
    }
    List<Machine> machines = new ArrayList<>();
    for (int index = 0; index < CrowdOptions.LOAD_MACHINES; index++) {
      machines.add(cluster.client("10.0.0." + index));
      loadPorts.add(
          budgets.add(
              machines.getLast(),
              options.loadPackets * options.size,
              drawStolen(Math.min(0.16, options.mostStolen))));
    }
    clients = new CrowdClients(cluster, machines, options);
    Arrays.setAll(keyShares, key -> StrictMath.pow(options.topRank + key * 30.0, -0.8));
    for (int key = 1; key < keyShares.length; key++) {
      keyShares[key] += keyShares[key - 1];
    }
    world.runFor(6 * SECOND);
  }

  /** A smaller run has fewer frames, so each costs more. Its loop takes the machine's stalls. */
  private void chargeCpu() {
    for (int index = 0; index < options.brokers; index++) {
      Machine machine = cluster.nodes().get(index).machine();
      machine.chargeCpu(
          COSTS.times(options.cpu * CrowdOptions.FULL_RATE * options.brokers / options.rate()));
      brokerPorts.get(index).loop = machine;
    }
  }

  /** As measured: one machine in ten loses three times what the median does. */
  private double drawStolen(double most) {
    return Math.min(most, options.medianStolen * StrictMath.exp(0.85 * dice.nextGaussian()));
  }

  /** Returns its seconds, and shows each as it ends. */
  List<Second> run(Consumer<Second> progress) {
    began = world.now();
    world.watch(this::onLine);
    if (options.cpu > 0) {
      chargeCpu();
    }
    world.after(options.faultSecond * SECOND, this::strike);
    world.after((options.faultSecond + options.killAfter) * SECOND, this::cutPower);
    offer();
    if (options.otherExchanges > 0) {
      addOtherTraffic();
    }
    double hopeless =
        options.rate() * (options.hopelessSeconds + (options.surge - 1) * options.surgeSeconds);
    List<Second> seconds = new ArrayList<>();
    do {
      seconds.add(runSecond(seconds.size() + 1));
      progress.accept(seconds.getLast());
    } while (seconds.size() < options.seconds && seconds.getLast().unanswered() < hopeless);
    return seconds;
  }

  private void offer() {
    double second = (double) (world.now() - began) / SECOND;
    double warmed = second >= options.coldSeconds ? 1 : second / options.coldSeconds;
    budgets.warmth = options.cold + (1 - options.cold) * warmed;
    double sale = options.saleRate * Math.clamp((second - options.faultSecond) / 3, 0, 1);
    double rate = options.rate() * (options.isSurging(second) ? options.surge : 1) + sale;
    int sends = (int) Math.ceil(10 * options.size);
    for (int i = 0; i < sends; i++) {
      double share = dice.nextDouble() * keyShares[keyShares.length - 1];
      String key = "m" + ~Arrays.binarySearch(keyShares, share);
      clients.send(
          dice.chance(sale / rate) ? CrowdClients.SALE + dice.nextInt(options.sales) : key,
          second < options.wakeSecond ? 1 - options.sleepers : 1,
          dice);
    }
    world.after((long) (sends * SECOND / rate), this::offer);
  }

  private void addOtherTraffic() {
    budgets.exchange(dice.pick(loadPorts), dice.pick(brokerPorts));
    world.after(SECOND / options.workers() / options.otherExchanges, this::addOtherTraffic);
  }

  private void onLine(Machine machine, String line) {
    EVENTS.forEach(
        (event, text) -> {
          if (line.contains(text)) {
            events.merge(event, 1L, Long::sum);
            events.merge(event + " on " + victim, machine == victim ? 1L : 0L, Long::sum);
          }
        });
  }

  private void strike() {
    brokerPorts.get(options.victim()).packetsPerSecond *= options.slow;
    if (options.loss > 0) {
      world.network().impair(victim, 0, options.loss);
    }
    if (options.stolen > 0) {
      brokerPorts.get(options.victim()).stolen = options.stolen;
      brokerPorts.get(options.victim()).meanStallNanos = 20 * MILLISECOND;
    }
  }

  private void cutPower() {
    for (int i = 0; i < options.kill; i++) {
      int index = (options.victim() + CrowdOptions.ZONES * i) % options.brokers;
      cluster.nodes().get(index).machine().losePower();
    }
  }

  /** Every count so far. */
  private Map<String, Long> totals() {
    Map<String, Long> totals = new TreeMap<>(events);
    totals.putAll(kinds.counts);
    cluster.marks().forEach((mark, count) -> totals.put("mark " + mark, count));
    totals.put("dials", budgets.dials);
    totals.put("sent", clients.sent);
    totals.put("saved", clients.saved);
    totals.put("failed", clients.failed);
    totals.put("redirects", clients.redirects());
    totals.put("broker in", brokerPorts.stream().mapToLong(port -> port.in).sum());
    totals.put("broker out", brokerPorts.stream().mapToLong(port -> port.out).sum());
    totals.put("load in", loadPorts.stream().mapToLong(port -> port.in).sum());
    totals.put("load out", loadPorts.stream().mapToLong(port -> port.out).sum());
    totals.put("packets", totals.get("broker out") + totals.get("load out"));
    return totals;
  }

  private void wander(boolean all) {
    for (Port port : brokerPorts) {
      if (options.wanderMillis > 0 && (all || dice.chance(0.1))) {
        double times =
            options.outliers ? StrictMath.exp(dice.nextGaussian()) : 2 * dice.nextDouble();
        port.extraNanos = (long) (options.wanderMillis * Math.min(8, times) * MILLISECOND);
      }
    }
  }

  private Second runSecond(int number) {
    Map<String, Long> before = totals();
    wander(number == 1);
    clients.acks.clear();
    clients.deliveries.clear();
    kinds.relayed.clear();
    Map<Machine, Long> busy = new IdentityHashMap<>();
    cluster.nodes().forEach(it -> busy.put(it.machine(), it.machine().busyNanos()));
    world.runFor(SECOND);
    Map<String, Long> counts = totals();
    counts.replaceAll((name, count) -> count - before.getOrDefault(name, 0L));
    List<Machine> up =
        cluster.nodes().stream().map(SimNode::machine).filter(Machine::isUp).toList();
    return new Second(
        number,
        counts,
        clients.sent - clients.saved - clients.failed,
        Math.max(0, clients.saved - clients.handled),
        clients.acks.millisAt(0.5),
        clients.acks.millisAt(0.99),
        clients.deliveries.millisAt(0.99),
        Math.max(clients.acks.millisAt(1), clients.oldestUnansweredMillis()),
        Spread.of(up.stream().mapToLong(Machine::connections)),
        Spread.of(up.stream().mapToLong(it -> kinds.relayed.getOrDefault(it, 0L))),
        kinds.relayed.getOrDefault(victim, 0L),
        queues(brokerPorts),
        queues(loadPorts),
        Spread.of(up.stream().mapToLong(it -> 100 * (it.busyNanos() - busy.get(it)) / SECOND)));
  }

  private Spread queues(List<Port> ports) {
    return Spread.of(ports.stream().mapToLong(it -> it.queueNanos(world.now()) / MILLISECOND));
  }
}
