package dev.braid.sim.world;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Machines and the network between them, on one thread and in simulated time. All that happens
 * follows from the seed, which {@link #trace} proves.
 */
public final class World {
  /** More steps than this within one simulated millisecond can only be a loop. */
  private static final int STEPS_PER_MILLISECOND = 2_000_000;

  private static final long WALL_ORIGIN_MILLIS = 1_800_000_000_000L;

  private static final ThreadLocal<World> RUNNING = new ThreadLocal<>();

  private final EventQueue events = new EventQueue();
  private final List<BiConsumer<Machine, String>> watchers = new ArrayList<>();
  private final long seed;
  private final Dice dice;
  private final SimNetwork network;
  private Consumer<String> narrator;
  private Machine acting;
  private Violation failure;
  private long now;
  private long steps;
  private long stepLimit = STEPS_PER_MILLISECOND;
  private long trace;
  private int logLoops;

  public World(long seed) {
    this.seed = seed;
    dice = new Dice(seed);
    network = new SimNetwork(this, dice.fork());
  }

  /**
   * For a scripted test. Set the property {@code braid.seed} to try another seed than 1, {@code
   * braid.narrate} to see the logs, and {@code braid.logLoops} for {@link #withLogLoops}.
   */
  public static World scripted() {
    return asAsked(new World(scriptSeed()));
  }

  /** For a scripted test that has several seeds. Each {@code braid.seed} gives it a new set. */
  public static World scripted(long seed) {
    return asAsked(new World(seed + 1_000 * (scriptSeed() - 1)));
  }

  private static long scriptSeed() {
    return Long.getLong("braid.seed", 1);
  }

  private static World asAsked(World world) {
    world.logLoops = Integer.getInteger("braid.logLoops", 0);
    if (Boolean.getBoolean("braid.narrate")) {
      world.narrateTo(System.out::println);
    }
    return world;
  }

  /** Each node that starts from now on runs its logs on so many loops, apart from its own. */
  public World withLogLoops(int loops) {
    logLoops = loops;
    return this;
  }

  int logLoops() {
    return logLoops;
  }

  /** The world that this thread is running, for loggers, which cannot be handed one. */
  public static Optional<World> running() {
    return Optional.ofNullable(RUNNING.get());
  }

  /** A new machine with an empty disk, on which nothing runs yet. */
  public Machine machine(String name) {
    return network.attach(name);
  }

  public SimNetwork network() {
    return network;
  }

  public long seed() {
    return seed;
  }

  public Dice dice() {
    return dice;
  }

  /** True time, in nanoseconds. No machine's clock shows it. */
  public long now() {
    return now;
  }

  /** What a wall clock that is right shows. */
  public long wallMillis() {
    return WALL_ORIGIN_MILLIS + now / Clock.MILLISECOND;
  }

  public long steps() {
    return steps;
  }

  /** A hash of the time of every step so far, and of every byte sent or written. */
  public long trace() {
    return trace;
  }

  /** Runs a task outside every machine, so that no fault stops it. */
  public void after(long delayNanos, Runnable task) {
    check(delayNanos >= 0, "a task cannot run in the past");
    events.add(now + delayNanos, task);
  }

  /** Runs a task again and again until a time, after random gaps of this mean length. */
  public void repeatUntil(long end, long gapNanos, Dice dice, Runnable task) {
    long delay = dice.between(0, 2 * gapNanos);
    if (now() + delay < end) {
      after(
          delay,
          () -> {
            task.run();
            repeatUntil(end, gapNanos, dice, task);
          });
    }
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Tests the condition after every step. False if the time ran out first. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long end = now + limitNanos;
    RUNNING.set(this);
    try {
      while (!condition.getAsBoolean()) {
        if (events.firstTime() > end) {
          now = end;
          return false;
        }
        step(events.firstTime(), events.removeFirst());
      }
      return true;
    } finally {
      RUNNING.remove();
    }
  }

  private void step(long at, Runnable task) {
    if (at / Clock.MILLISECOND != now / Clock.MILLISECOND) {
      stepLimit = steps + STEPS_PER_MILLISECOND;
    }
    check(steps++ < stepLimit, "time has stopped: some task keeps rescheduling itself");
    now = at;
    record(now);
    task.run();
    if (failure != null) {
      throw failure;
    }
  }

  /** Sends every line that is said from now on to the narrator, with its time and machine. */
  public void narrateTo(Consumer<String> narrator) {
    this.narrator = narrator;
  }

  public boolean isNarrated() {
    return narrator != null;
  }

  public void say(String line) {
    if (narrator != null) {
      Object who = acting == null ? "*" : acting;
      narrator.accept(String.format(Locale.ROOT, "%10.6f %-6s %s", now / 1e9, who, line));
    }
  }

  /** Shows the watcher each line that a program logs, at once, so that it can aim a fault there. */
  public void watch(BiConsumer<Machine, String> watcher) {
    watchers.add(watcher);
  }

  /** Takes a line from the program that is running. A process that has just ended logs nothing. */
  public void log(String line) {
    if (acting != null && acting.isUp()) {
      say(line);
      List.copyOf(watchers).forEach(watcher -> watcher.accept(acting, line));
    }
  }

  /** Ends the run after this step, even if the code in hand would swallow a throwable. */
  public void fail(Violation violation) {
    failure = failure == null ? violation : failure;
  }

  void actAs(Machine machine, Runnable task) {
    Machine outer = acting;
    acting = machine;
    try {
      machine.run(task);
    } finally {
      acting = outer;
    }
  }

  void record(long value) {
    trace = Dice.mix(trace + value);
  }
}
