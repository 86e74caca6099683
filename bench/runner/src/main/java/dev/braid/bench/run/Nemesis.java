package dev.braid.bench.run;

import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline.Outage;
import dev.braid.bench.history.Timeline.Strike;
import dev.braid.bench.history.Timeline.StruckWorker;
import dev.braid.bench.load.Instruction;
import dev.braid.bench.load.Plan;
import dev.braid.bench.load.RunClock;
import dev.braid.bench.load.Status;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Fault.Victim;
import dev.braid.bench.workload.Workload;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Picks each fault's victims at the moment that it strikes, undoes it in time, and keeps the
 * record.
 */
final class Nemesis {
  /** How long a fault waits for its target to exist, as during an election. */
  private static final int AIMING_TRIES = 100;

  /** A restarted broker is down until it first answers, but is excused no longer than this. */
  private static final long LONGEST_START = 15 * Time.SECOND;

  private final Plan plan;
  private final RunClock clock;
  private final Brokers brokers;
  private final Agents agents;
  private final Observer observer;
  private final List<String> problems;
  private final Random random;
  private final List<Strike> strikes = new CopyOnWriteArrayList<>();

  /** The nodes at which no further fault is aimed. */
  private final List<Integer> down = new CopyOnWriteArrayList<>();

  private final Majorities majorities = new Majorities();
  private final List<Armed> armed = new CopyOnWriteArrayList<>();
  private final AtomicInteger clientFaults = new AtomicInteger();
  private final AtomicInteger underWay = new AtomicInteger();

  /** A fault that waits for its trigger, and how many matching seals it has yet to see. */
  private record Armed(Fault fault, AtomicInteger toGo) {}

  Nemesis(
      Plan plan,
      RunClock clock,
      Brokers brokers,
      Agents agents,
      Observer observer,
      List<String> problems) {
    this.plan = plan;
    this.clock = clock;
    this.brokers = brokers;
    this.agents = agents;
    this.observer = observer;
    this.problems = problems;
    this.random = new Random(new SplittableRandom(plan.workload().seed()).nextLong());
  }

  /** Sets a fault to strike at its time, or at its trigger, counting seals from now. */
  void arm(Fault fault) {
    if (fault.trigger() != null) {
      armed.add(new Armed(fault, new AtomicInteger(fault.trigger().nth())));
      // A rehearsal on nobody: cold code would let the seal finish before the blow fell.
      victims(fault, Sealing.parse("sealing: kind=SPLIT lanes=[0] range=[0,1)").orElseThrow());
      brokers.begin(Action.KILL, List.of());
    } else {
      inBackground(
          () -> {
            clock.sleepUntil(Time.ofSeconds(fault.atSeconds()));
            strike(fault, null);
          });
    }
  }

  /** Calls off the faults whose triggers have not fired, and returns them. */
  List<Fault> disarm() {
    return List.copyOf(armed).stream().filter(armed::remove).map(Armed::fault).toList();
  }

  void onSealing(Sealing sealing) {
    for (Armed waiting : List.copyOf(armed)) {
      Fault.Trigger trigger = waiting.fault().trigger();
      if (sealing.kind().equals(trigger.merge() ? "MERGE" : "SPLIT")
          && sealing.concerns(plan.keyFor(trigger.key()))
          && waiting.toGo().decrementAndGet() == 0) {
        inBackground(() -> strike(waiting.fault(), sealing));
        armed.remove(waiting);
      }
    }
  }

  void inBackground(Runnable task) {
    underWay.incrementAndGet();
    Thread.ofPlatform()
        .name("nemesis")
        .daemon()
        .start(
            () -> {
              try {
                task.run();
              } catch (RuntimeException e) {
                problems.add("a fault could not be carried out: " + e);
              } finally {
                underWay.decrementAndGet();
              }
            });
  }

  /** How many faults are still to strike at a set time, or to be undone. */
  int underWay() {
    return underWay.get();
  }

  boolean isArmed() {
    return !armed.isEmpty();
  }

  private void strike(Fault fault, Sealing cause) {
    if (fault.aim().victim().isClient()) {
      strikeClient(fault);
      return;
    }
    List<Integer> victims = victims(fault, cause);
    for (int tries = 0; victims.isEmpty() && fault.action() != Action.ADD_BROKER; tries++) {
      if (tries == AIMING_TRIES) {
        throw new IllegalStateException("there was no " + fault.aim());
      }
      Time.sleep(100 * Time.MILLISECOND);
      victims = victims(fault, cause);
    }
    if (fault.action() == Action.WRONG_CLOCK) {
      restartWithWrongClock(fault, victims);
    } else {
      strikeBrokers(fault, victims);
    }
  }

  private void strikeBrokers(Fault fault, List<Integer> victims) {
    Snapshot before = observer.latest();
    long at = clock.now();
    List<Integer> felled = fault.action().takesDown() ? victims : List.of();
    List<Integer> bridged = fault.action() == Action.BRIDGE ? victims : List.of();
    down.addAll(felled);
    down.addAll(bridged);
    brokers.begin(fault.action(), victims);
    int index = record(brokerStrike(fault, victims, before, at));
    majorities.onDown(felled, before.logs(), at);
    long until = fault.forSeconds() == null ? Time.NEVER : at + Time.ofSeconds(fault.forSeconds());
    if (!brokers.areLocal()
        && (fault.action().endsTheProcess() || fault.action() == Action.PAUSE)) {
      requireSilence(strikes.get(index), victims, Math.min(until, at + LONGEST_START));
    }
    if (until != Time.NEVER) {
      clock.sleepUntil(until);
      brokers.end(fault.action(), victims);
      bridged.forEach(down::remove);
      recover(index, felled, fault.action().endsTheProcess());
    }
  }

  /** Each of the two restarts counts as a fault. */
  private void restartWithWrongClock(Fault fault, List<Integer> victims) {
    long at = clock.now();
    restart(fault, victims, () -> brokers.begin(fault.action(), victims));
    if (fault.forSeconds() != null) {
      clock.sleepUntil(at + Time.ofSeconds(fault.forSeconds()));
      restart(fault, victims, () -> brokers.end(fault.action(), victims));
    }
  }

  private void restart(Fault fault, List<Integer> victims, Runnable killAndLaunch) {
    Snapshot before = observer.latest();
    long at = clock.now();
    down.addAll(victims);
    killAndLaunch.run();
    majorities.onDown(victims, before.logs(), at);
    recover(record(brokerStrike(fault, victims, before, at)), victims, true);
  }

  private void recover(int strike, List<Integer> felled, boolean restarted) {
    felled.forEach(down::remove);
    strikes.set(strike, strikes.get(strike).undone(clock.now()));
    if (restarted) {
      majorities.onLaunched(felled, observer.latest().logs(), clock.now());
      awaitStart(felled);
    }
    majorities.onUp(felled, restarted, observer.latest().logs(), clock.now());
  }

  /** Another program's word is not enough: its victims must be seen to stop answering. */
  private void requireSilence(Strike strike, List<Integer> victims, long until) {
    Set<Integer> answering = new HashSet<>(victims);
    do {
      observer.look().ifPresent(seen -> answering.removeIf(node -> !seen.hasAnswered(node)));
      Time.sleep(50 * Time.MILLISECOND);
    } while (!answering.isEmpty() && clock.now() < until);
    if (!answering.isEmpty()) {
      problems.add(
          "nobody was seen to carry out "
              + strike.what()
              + ": nodes "
              + answering
              + " kept answering");
    }
  }

  /** How many faults the agents have been told to carry out. */
  int clientFaults() {
    return clientFaults.get();
  }

  private void awaitStart(List<Integer> nodes) {
    long until = clock.now() + LONGEST_START;
    while (clock.now() < until
        && observer.look().filter(seen -> nodes.stream().allMatch(seen::hasAnswered)).isEmpty()) {
      Time.sleep(100 * Time.MILLISECOND);
    }
  }

  private static Strike brokerStrike(Fault fault, List<Integer> victims, Snapshot before, long at) {
    Set<Integer> logs =
        before.logs().keySet().stream()
            .filter(log -> victims.contains(before.log(log).leader()))
            .collect(Collectors.toSet());
    String what =
        fault.action().word()
            + (victims.isEmpty()
                ? ""
                : " "
                    + fault.aim()
                    + " (node "
                    + victims.stream().map(String::valueOf).collect(Collectors.joining(", "))
                    + ")");
    return new Strike(
        what,
        at,
        Time.NEVER,
        fault.aim().victim() == Victim.ALL,
        logs,
        undrainedLanes(before, lane -> logs.contains(lane.log())),
        null);
  }

  private static Set<Long> undrainedLanes(Snapshot snapshot, Predicate<Lane> held) {
    return snapshot.lineage().lanes().stream()
        .filter(held)
        .filter(lane -> snapshot.activityOf(lane).undrained())
        .map(Lane::id)
        .collect(Collectors.toSet());
  }

  private List<Integer> victims(Fault fault, Sealing cause) {
    Snapshot now = observer.latest();
    List<Integer> nodes = List.copyOf(now.nodes().keySet());
    return switch (fault.aim().victim()) {
      case LEADER -> anyUp(List.of(logOf(fault, cause, now).leader()));
      case FOLLOWER -> {
        Snapshot.Log log = logOf(fault, cause, now);
        yield anyUp(log.replicas().stream().filter(node -> node != log.leader()).toList());
      }
      case CONTROLLER -> anyUp(List.of(now.controller()));
      case RANDOM -> anyUp(nodes);
      case ZONE -> {
        List<String> zones =
            now.nodes().values().stream().map(Snapshot.Node::zone).distinct().toList();
        String zone = zones.get(random.nextInt(zones.size()));
        yield nodes.stream().filter(node -> now.nodes().get(node).zone().equals(zone)).toList();
      }
      case ALL -> nodes;
      case WORKER, PRODUCER, NOBODY -> List.of();
    };
  }

  /**
   * A lane that has just begun to seal is its key's busiest, and may be too new for any snapshot.
   */
  private Snapshot.Log logOf(Fault fault, Sealing cause, Snapshot now) {
    String key = plan.keyFor(fault.aim().name());
    Optional<Lane> lane = now.busiestLaneOf(key);
    return now.log(
        cause != null && cause.concerns(key) ? cause.log() : lane.map(Lane::log).orElse(-1));
  }

  private List<Integer> anyUp(List<Integer> candidates) {
    List<Integer> up =
        candidates.stream()
            .filter(node -> node != Snapshot.NO_NODE && !down.contains(node))
            .toList();
    return up.isEmpty() ? up : List.of(up.get(random.nextInt(up.size())));
  }

  private void strikeClient(Fault fault) {
    long lasting = fault.forSeconds() == null ? Time.NEVER : Time.ofSeconds(fault.forSeconds());
    String what = fault.action().word() + " " + fault.aim();
    Snapshot before = observer.latest();
    long at = clock.now();
    Set<Long> lanes = Set.of();
    StruckWorker worker = null;
    if (fault.aim().victim() == Victim.PRODUCER) {
      agents.tellOneGenerator(Instruction.of(Instruction.Verb.KILL_PRODUCER, lasting), random);
    } else {
      int group =
          plan.workload().groups().stream()
              .map(Workload.Group::name)
              .toList()
              .indexOf(fault.aim().name());
      Status.Busy busiest = agents.status().busiest().get(group);
      if (busiest == null) {
        throw new IllegalStateException("there was no " + fault.aim());
      }
      agents.tell(
          new Instruction(
              switch (fault.action()) {
                case KILL -> Instruction.Verb.KILL_WORKER;
                case PAUSE -> Instruction.Verb.FREEZE_WORKER;
                default -> Instruction.Verb.SLOW_CALL;
              },
              busiest.worker(),
              lasting));
      String name = Plan.workerName(busiest.worker());
      what += " (" + name + ")";
      worker = new StruckWorker(busiest.worker(), fault.action());
      if (fault.action() != Action.SLOW_CALL) {
        lanes = undrainedLanes(before, lane -> before.activityOf(lane).workers().contains(name));
      }
    }
    clientFaults.incrementAndGet();
    record(
        new Strike(
            what,
            at,
            lasting == Time.NEVER ? Time.NEVER : at + lasting,
            false,
            Set.of(),
            lanes,
            worker));
    if (lasting != Time.NEVER) {
      clock.sleepUntil(at + lasting);
    }
  }

  private synchronized int record(Strike strike) {
    strikes.add(strike);
    return strikes.size() - 1;
  }

  List<Strike> strikes() {
    return List.copyOf(strikes);
  }

  List<Outage> outages() {
    return majorities.outages();
  }
}
