package dev.braid.sim.cluster;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.HeapBudget;
import dev.braid.broker.node.Broker;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.port.BufferLimits;
import dev.braid.protocol.port.Host;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A real broker on a simulated machine, through all its restarts. */
public final class SimNode {
  private final Machine machine;
  private final BrokerSettings settings;
  private final Map<String, Long> earlierMarks = new TreeMap<>();
  private Host host;
  private HeapBudget heap;
  private Broker broker;
  private List<LateLoop> logLoops;
  private int restarts;
  private boolean stopping;
  private boolean destroyed;

  SimNode(Machine machine, BrokerSettings settings) {
    this.machine = machine;
    this.settings = settings;
    this.heap = settings.heap();
  }

  /** From its next start on. */
  public void setHeap(HeapBudget value) {
    heap = value;
  }

  /** Starts its process. Only the first start of a founding node formats. */
  public void start() {
    start(settings.log());
  }

  /** Starts its process with other settings for its logs, this once. */
  public void start(LogSettings log) {
    start(broker == null ? settings.formatNodes() : 0, log);
  }

  /** Repeats the command of its first start, as an operator does until the cluster has formed. */
  public void startAsFounder() {
    start(settings.formatNodes(), settings.log());
  }

  private void start(int formatNodes, LogSettings log) {
    if (broker != null) {
      addMarks(earlierMarks);
      restarts++;
    }
    stopping = false;
    host = machine.boot();
    logLoops =
        Stream.generate(() -> new LateLoop(host.loop(), new Dice(host.random().nextLong())))
            .limit(machine.logLoops())
            .toList();
    broker =
        new Broker(
            host,
            machine.disk(),
            new BrokerSettings(
                settings.self(),
                List.copyOf(settings.seeds()),
                formatNodes,
                log,
                settings.tuning(),
                heap,
                settings.foundingFormat()),
            new BufferLimits(),
            logLoops.stream().map(it -> it.host(machine.disk())).toList());
    machine.listen(broker);
    host.loop().execute(broker::start);
  }

  /** Asks it to hand its work over and stop. */
  public void stop() {
    if (machine.isUp() && !stopping) {
      stopping = true;
      Broker running = broker;
      host.loop().execute(() -> running.stop(machine::kill));
    }
  }

  /** Logs that have loops of their own hear nothing from it for this long. */
  public void deafenLogs(long nanos) {
    logLoops.forEach(it -> it.deafen(nanos));
  }

  /** Ends it for good, disk and all. */
  public void destroy() {
    destroyed = true;
    machine.kill();
    machine.disk().wipe();
  }

  public boolean hasRestarted() {
    return restarts > 0;
  }

  public int restarts() {
    return restarts;
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  public int id() {
    return settings.self().id();
  }

  public String zone() {
    return settings.self().zone();
  }

  public Machine machine() {
    return machine;
  }

  /** The one that runs now, or that ran last. */
  public Broker broker() {
    return broker;
  }

  /** Whether it is up, and has not been asked to stop. */
  public boolean isRunning() {
    return machine.isUp() && !stopping && !destroyed;
  }

  public boolean isReady() {
    return isRunning() && broker.isReady();
  }

  /** Whether it is up and believes that it leads the log. */
  public boolean leads(int log) {
    return ledLogs().contains(log);
  }

  List<Integer> ledLogs() {
    return machine.isUp()
        ? broker.report().replicas().stream()
            .filter(it -> it.role() == NodeReport.Role.LEADER)
            .map(NodeReport.OfReplica::log)
            .toList()
        : List.of();
  }

  /** How often it has learnt that another disk was admitted in place of its own. */
  public long timesFenced() {
    Map<String, Long> marks = new TreeMap<>();
    addAllMarks(marks);
    return marks.getOrDefault("node.fenced", 0L);
  }

  void addAllMarks(Map<String, Long> marks) {
    earlierMarks.forEach((mark, count) -> marks.merge(mark, count, Long::sum));
    addMarks(marks);
  }

  private void addMarks(Map<String, Long> marks) {
    broker.report().counts().stream()
        .filter(count -> count.value() > 0)
        .forEach(count -> marks.merge(count.name(), count.value(), Long::sum));
  }

  @Override
  public String toString() {
    return machine.toString();
  }
}
