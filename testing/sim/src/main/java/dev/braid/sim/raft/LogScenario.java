package dev.braid.sim.raft;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.OfReplica;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.fault.FaultPlan;
import dev.braid.sim.fault.Nemesis;
import dev.braid.sim.fault.Target;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.Violation;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * One log alone, under every fault and with its replicas being replaced. Once the faults stop, it
 * must take entries again, and every replica must hold them all.
 */
public final class LogScenario implements Target {
  private final World world;
  private final Dice dice;
  private final FaultPlan plan;
  private final List<Machine> machines = new ArrayList<>();
  private final Map<Integer, LogNode> nodes = new TreeMap<>();
  private final Marks marks = new Marks();
  private final ClusterMetadata directory;
  private final Referee referee;
  private final LogNode.Setting setting;
  private final int mostBodyBytes;
  private long patienceNanos = 60 * SECOND;

  private LogScenario(World world) {
    this.world = world;
    this.dice = world.dice().fork();
    this.plan = FaultPlan.draw(dice);
    int size = dice.pick(List.of(1, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5));
    List<ReplicaId> founders =
        IntStream.rangeClosed(1, Math.min(size, 3)).mapToObj(id -> new ReplicaId(id, 0)).toList();
    directory = new ClusterMetadata(founders);
    referee = new Referee(Math.min(size, 2));
    setting = new LogNode.Setting(machines, drawSettings(), directory, referee, marks);
    mostBodyBytes = (int) dice.scale(16, 2_000);
    for (int i = 1; i <= size; i++) {
      int id = i;
      machines.add(world.machine("n" + id));
      machines.getLast().disk().onDurable(bytes -> referee.onSynced(id, bytes));
    }
    machines.forEach(this::start);
  }

  /** Limits so small that segments close, caches spill and followers need refills all the time. */
  public static LogSettings settings(Dice dice) {
    return new LogSettings(
        (int) dice.scale(2 << 10, 256 << 10),
        (int) dice.scale(16, 2_048),
        (int) dice.scale(256, 256 << 10),
        dice.scale(1 << 20, 100 << 20),
        dice.scale(1 << 20, 100 << 20),
        false);
  }

  /** In some long seeds a refill takes minutes, as that of a large log does. */
  private LogSettings drawSettings() {
    if (plan.style() != FaultPlan.Style.LONG || dice.nextBoolean()) {
      return settings(dice);
    }
    long seconds = dice.scale(plan.spanNanos() / 4, plan.spanNanos()) / SECOND;
    patienceNanos += 40 * seconds * SECOND;
    int segmentBytes = 2 << 10;
    return new LogSettings(
        segmentBytes,
        (int) dice.scale(16, 64),
        (int) dice.scale(256, 256 << 10),
        Math.max(1, segmentBytes / seconds),
        1 << 20,
        false);
  }

  public static Map<String, Long> play(World world) {
    return new LogScenario(world).play();
  }

  private Map<String, Long> play() {
    world.say(setting.log().toString());
    Nemesis nemesis = new Nemesis(world, this, plan);
    long span = 2 * plan.spanNanos();
    repeatFor(span, 3 * MILLISECOND, 100 * MILLISECOND, this::offer);
    repeatFor(span, 20 * MILLISECOND, SECOND, this::auditOne);
    repeatFor(span, 300 * MILLISECOND, 20 * SECOND, this::reshuffle);
    if (dice.nextBoolean()) {
      repeatFor(span, 50 * MILLISECOND, 2 * SECOND, () -> vouchForOne(nemesis));
    }
    nemesis.runFor(span);

    await("the log is whole", this::isWhole);
    int before = referee.applied().size();
    await("it takes an entry", () -> offer() && referee.applied().size() > before);
    await("all have applied all", this::haveAppliedAll);
    await("every copy is sound", this::auditAll);

    Map<String, Long> reached = new TreeMap<>();
    marks.counts().forEach(count -> reached.put(count.name(), count.value()));
    nemesis.used().forEach(fault -> reached.put("fault " + fault, 1L));
    return reached;
  }

  private void repeatFor(long span, long leastGapNanos, long mostGapNanos, Runnable task) {
    long gapNanos = plan.stretch() * dice.scale(leastGapNanos, mostGapNanos);
    world.repeatUntil(world.now() + span, gapNanos, dice, task);
  }

  private void await(String what, BooleanSupplier condition) {
    long deadline = world.now() + patienceNanos;
    while (!condition.getAsBoolean()) {
      Violation.unless(
          world.now() < deadline,
          "RECOVERS",
          () -> "waited in vain until " + what + ": " + directory.latest() + reports());
      world.runFor(100 * MILLISECOND);
    }
  }

  private boolean offer() {
    int bytes = (int) dice.scale(16, mostBodyBytes);
    for (LogNode node : nodes.values()) {
      node.execute(() -> node.tally().ifPresent(tally -> tally.offer(bytes)));
    }
    return true;
  }

  private void reshuffle() {
    LogInfo info = directory.latest();
    int node = dice.between(1, machines.size());
    if (info.replicas().stream().anyMatch(replica -> replica.node() == node)) {
      directory.preferAnotherLeader();
    } else if (info.isSettled()) {
      directory.replace(dice.nextInt(3), node);
    }
    world.say("the directory says " + directory.latest());
  }

  private void vouchForOne(Nemesis nemesis) {
    int id = dice.between(1, machines.size());
    LogNode node = nodes.get(id);
    Machine machine = machines.get(id - 1);
    node.execute(
        () ->
            node.tally()
                .filter(_ -> nemesis.mayBeVouchedFor(machine))
                .ifPresent(tally -> tally.replica().vouch()));
  }

  private void auditOne() {
    LogNode node = nodes.get(dice.between(1, machines.size()));
    int back = dice.between(1, 50);
    node.execute(
        () ->
            node.tally()
                .filter(tally -> tally.count() >= back)
                .ifPresent(it -> it.audit(referee.applied().get(it.count() - back), sound -> {})));
  }

  private boolean auditAll() {
    int last = referee.applied().getLast().segment();
    List<Referee.Applied> kept =
        referee.applied().stream().filter(it -> Tally.isKept(it.segment(), last + 1)).toList();
    List<Referee.Applied> sample = kept.subList(Math.max(0, kept.size() - 100), kept.size());
    List<Boolean> verdicts = new ArrayList<>();
    for (Tally tally : tallies()) {
      for (Referee.Applied entry : sample) {
        boolean cached = tally.replica().cached(entry.segment(), entry.at()) != null;
        tally.audit(entry, sound -> verdicts.add(sound || cached));
      }
    }
    world.runFor(200 * MILLISECOND);
    return verdicts.size() == tallies().size() * sample.size() && !verdicts.contains(false);
  }

  private boolean haveAppliedAll() {
    return isWhole() && tallies().stream().allMatch(it -> it.count() == referee.applied().size());
  }

  private List<Tally> tallies() {
    return nodes.values().stream().flatMap(node -> node.tally().stream()).toList();
  }

  private List<OfReplica> reports() {
    return tallies().stream().map(tally -> tally.replica().report()).toList();
  }

  @Override
  public boolean isWhole() {
    LogInfo info = directory.latest();
    List<OfReplica> reports = reports();
    return info.isSettled()
        && machines.stream().allMatch(Machine::isUp)
        && reports.size() == info.voters().size()
        && reports.stream().filter(it -> it.role() == Role.FOLLOWER).count() == reports.size() - 1
        && reports.stream().anyMatch(it -> it.inSync().size() == reports.size());
  }

  @Override
  public List<Machine> nodes() {
    return machines;
  }

  @Override
  public boolean mayLose(Machine node) {
    return machines.size() >= 3 && directory.latest().term() > 0;
  }

  @Override
  public void start(Machine node) {
    int id = machines.indexOf(node) + 1;
    nodes.put(id, new LogNode(id, setting));
  }

  @Override
  public void stop(Machine node) {
    nodes.get(machines.indexOf(node) + 1).stop();
  }
}
