package dev.braid.bench.run;

import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.history.Time;
import dev.braid.bench.load.RunClock;
import dev.braid.bench.workload.Fault;
import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Fault.Aim;
import dev.braid.bench.workload.Fault.Victim;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Draws faults at random while keys split and merge, in rounds of one or two.
 *
 * <p>A round begins only when every replica is in step, and destroys the disks of at most one zone,
 * so that a majority's data always survives. A cluster that does not get back in step fails the
 * run.
 */
public final class Chaos {
  private static final List<String> KEYS = List.of("alder", "birch", "cedar", "damson");
  private static final String GROUP = "ledger";
  private static final long HEALING = 180 * Time.SECOND;
  private static final long TRIGGER_PATIENCE = 12 * Time.SECOND;
  private static final int ADDED_BROKERS = 2;
  private static final double SALE_EVERY_SECONDS = 25;

  private final Nemesis nemesis;
  private final Observer observer;
  private final RunClock clock;
  private final Workload workload;
  private final Random random;
  private int added;

  Chaos(Workload workload, Nemesis nemesis, Observer observer, RunClock clock) {
    this.workload = workload;
    this.nemesis = nemesis;
    this.observer = observer;
    this.clock = clock;
    this.random = new Random(new SplittableRandom(~workload.seed()).nextLong());
  }

  /**
   * Slow workers make lanes split at low rates, which keeps an hour's history to about a gigabyte.
   */
  public static Workload workload(double minutes, long seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    List<Workload.Surge> sales = new ArrayList<>();
    for (int sale = 0; sale < KEYS.size() || sale * SALE_EVERY_SECONDS < minutes * 60; sale++) {
      String key = KEYS.get(sale % KEYS.size());
      sales.add(
          new Workload.Surge(
              key,
              sale < KEYS.size() ? 20 : 0,
              sale * SALE_EVERY_SECONDS + random.nextDouble(2, 10),
              random.nextInt(4),
              random.nextInt(3_000, 8_000),
              random.nextInt(4, 12),
              random.nextInt(3),
              key.equals("damson") ? "alder" : null,
              random.nextInt(4) == 0 ? 0.05 : 0,
              0));
    }
    // The faults listed are never armed. They tell the run to be ready for their kinds.
    List<Fault> kinds =
        List.of(
            new Fault(null, null, Action.PAUSE, new Aim(Victim.WORKER, GROUP), null),
            new Fault(null, null, Action.CUT_CLIENTS, new Aim(Victim.RANDOM, null), null),
            new Fault(null, null, Action.ROLLBACK, new Aim(Victim.RANDOM, null), null));
    return new Workload(
        "chaos",
        seed,
        10,
        minutes * 60,
        new Workload.Layout(6, 12, 3, false),
        new Workload.Topic(null, null),
        new Workload.Producers(60, 0, 0, 0.2),
        new Workload.Traffic(1_000, 300, 0.8, 64, 256, false, 3, 8, 2_000),
        sales,
        List.of(
            new Workload.Group(GROUP, 12, Workload.Handler.plain(500), null, List.of()),
            new Workload.Group("audit", 3, new Workload.Handler(20, 1, 100, 4), null, List.of())),
        kinds,
        Map.of());
  }

  /**
   * Runs until shortly before the producers stop. Returns what went wrong with healing, if
   * anything.
   */
  Optional<String> run() {
    clock.sleepUntil(0);
    long end = Time.ofSeconds(workload.durationSeconds()) - 3 * Time.SECOND;
    while (clock.now() < end) {
      round();
      if (!awaitHealing()) {
        return Optional.of(
            "the cluster was not whole "
                + HEALING / Time.SECOND
                + " s after "
                + nemesis.strikes().getLast().what()
                + ", at "
                + Time.show(clock.now()));
      }
      Time.sleep(Time.ofSeconds(random.nextDouble(0, 3)));
    }
    return Optional.empty();
  }

  private void round() {
    Fault first = draw(true);
    Fault.Trigger trigger = random.nextInt(3) == 0 ? nextSeal() : null;
    if (trigger != null) {
      Aim aim =
          first.aim().name() != null && !first.aim().victim().isClient()
              ? new Aim(first.aim().victim(), trigger.key())
              : first.aim();
      nemesis.arm(new Fault(null, trigger, first.action(), aim, first.forSeconds()));
      for (long until = clock.now() + TRIGGER_PATIENCE;
          nemesis.isArmed() && clock.now() < until; ) {
        Time.sleep(20 * Time.MILLISECOND);
      }
    }
    if (trigger == null || !nemesis.disarm().isEmpty()) {
      nemesis.arm(first);
    }
    if (random.nextInt(3) == 0 && first.aim().victim() != Victim.ALL) {
      Time.sleep(Time.ofSeconds(random.nextDouble(0, 3)));
      nemesis.arm(draw(false));
    }
  }

  /** The split of the key whose sale comes next, or the merge of one that has gone quiet. */
  private Fault.Trigger nextSeal() {
    int sale = (int) (Time.seconds(clock.now()) / SALE_EVERY_SECONDS + 0.6);
    boolean merge = random.nextBoolean();
    return new Fault.Trigger(
        merge, KEYS.get(Math.floorMod(merge ? sale - 2 : sale, KEYS.size())), 1);
  }

  private Fault draw(boolean mayDestroy) {
    Action action;
    do {
      action = any(List.of(Action.values()));
    } while ((action.destroysData() && !mayDestroy)
        || (action == Action.ADD_BROKER && (random.nextInt(8) > 0 || added++ >= ADDED_BROKERS)));
    action = random.nextInt(4) == 0 && action != Action.ADD_BROKER ? Action.KILL : action;
    List<Victim> victims =
        new ArrayList<>(
            List.of(
                Victim.LEADER,
                Victim.LEADER,
                Victim.FOLLOWER,
                Victim.CONTROLLER,
                Victim.RANDOM,
                Victim.ZONE));
    if (action == Action.KILL) {
      victims.addAll(
          List.of(Victim.ALL, Victim.WORKER, Victim.WORKER, Victim.PRODUCER, Victim.PRODUCER));
    } else if (action == Action.PAUSE) {
      victims.addAll(List.of(Victim.ALL, Victim.WORKER, Victim.WORKER));
    }
    Victim victim =
        switch (action) {
          case ADD_BROKER -> Victim.NOBODY;
          case SLOW_CALL -> Victim.WORKER;
          default -> any(victims);
        };
    String name =
        switch (victim) {
          case LEADER, FOLLOWER ->
              KEYS.get((int) (Time.seconds(clock.now()) / SALE_EVERY_SECONDS) % KEYS.size());
          case WORKER -> GROUP;
          default -> null;
        };
    // Now and then a broker stays away for long enough to have its replicas replaced.
    boolean lingers = victim == Victim.RANDOM && random.nextInt(5) == 0;
    return new Fault(
        0.0, null, action, new Aim(victim, name), lingers ? 45 : random.nextDouble(0.2, 7));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean awaitHealing() {
    while (nemesis.underWay() > 0) {
      Time.sleep(50 * Time.MILLISECOND);
    }
    int wholeInARow = 0;
    for (long until = clock.now() + HEALING;
        wholeInARow < 3 && clock.now() < until;
        Time.sleep(300 * Time.MILLISECOND)) {
      wholeInARow = observer.look().map(Snapshot::whole).orElse(false) ? wholeInARow + 1 : 0;
    }
    return wholeInARow == 3;
  }
}
