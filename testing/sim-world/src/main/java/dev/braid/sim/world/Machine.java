package dev.braid.sim.world;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/**
 * A disk, an address and at most one process. A fault may strike at any time, even from within one
 * of the process's own tasks: the rest of that task then sends and writes nothing.
 */
public final class Machine {
  private final World world;
  private final Address address;
  private final int index;
  private final Dice dice;
  private final SimDisk disk;
  private long[] heardAt = {};
  OptionalInt number = OptionalInt.empty();
  private SimProcess process;
  private Bottleneck outward;
  private Bottleneck inward;
  private CpuCosts costs = CpuCosts.FREE;
  private long handshakesEndAt;
  long busyNanos;
  private Optional<String> certifiedName = Optional.empty();
  private boolean powered = true;
  private long wallSkewMillis;
  private Consumer<Throwable> onPanic = this::failTheRun;
  private Consumer<Runnable> taskRunner = Runnable::run;

  Machine(World world, String name, int index) {
    this.world = world;
    this.address = new Address(name, 7000);
    this.index = index;
    this.dice = world.dice().fork();
    this.disk = new SimDisk(world, this, dice.fork());
  }

  public Address address() {
    return address;
  }

  public SimDisk disk() {
    return disk;
  }

  /** Starts a process, with a new origin for its monotonic clock. */
  public Host boot() {
    check(!isUp(), this + " is already running");
    world.say("boot " + this);
    powered = true;
    disk.onBoot();
    process = new SimProcess(world, this, dice.fork());
    return new Host(process, process, dice.fork());
  }

  /** See {@link World#withLogLoops}. */
  public int logLoops() {
    return world.logLoops();
  }

  /** Makes the running process accept connections. */
  public void listen(Connection.Listener listener) {
    process.listen(listener);
  }

  public boolean isUp() {
    return process != null && process.isAlive();
  }

  public boolean isPaused() {
    return isUp() && process.isPaused();
  }

  /** Ends the process. Its peers are told, and what it wrote stays in the page cache. */
  public void kill() {
    if (isUp()) {
      world.say("kill " + this);
      process.end(true);
    }
  }

  /** Ends the process without a word to its peers, and loses or tears what was not synced. */
  public void losePower() {
    world.say("power loss on " + this);
    if (isUp()) {
      process.end(false);
    }
    powered = false;
    disk.losePageCache();
  }

  /** Freezes the process. Its clock runs on, and its connections stay open. */
  public void pause() {
    if (isUp()) {
      world.say("pause " + this);
      process.pause();
    }
  }

  /** As {@link #pause}, but its monotonic clock leaves out the time until it resumes. */
  public void suspend() {
    if (isUp()) {
      world.say("suspend " + this);
      process.suspend();
    }
  }

  public void resume() {
    if (isPaused()) {
      world.say("resume " + this);
      process.resume();
    }
  }

  /** Sets how wrong the wall clock is. A running process sees it jump. */
  public void skewWallClock(long millis) {
    wallSkewMillis = millis;
  }

  public long wallSkewMillis() {
    return wallSkewMillis;
  }

  /** Gives it a certificate in this name, which it shows on the connections that it dials. */
  public void certify(String name) {
    certifiedName = Optional.of(name);
  }

  Optional<String> certifiedName() {
    return certifiedName;
  }

  /** Limits what it can send and receive, together. By default there is no limit. */
  public void narrow(long packetsPerSecond, long bytesPerSecond) {
    outward = new Bottleneck(packetsPerSecond, bytesPerSecond);
    inward = outward;
  }

  /** Limits each direction by itself, as a real link does. */
  public void narrowEachWay(long packetsPerSecond, long bytesPerSecond) {
    outward = new Bottleneck(packetsPerSecond, bytesPerSecond);
    inward = new Bottleneck(packetsPerSecond, bytesPerSecond);
  }

  /**
   * Limits the frames, timers and disk events that it handles a second. 0, the default, is none.
   */
  public void limitCpu(long eventsPerSecond) {
    chargeCpu(new CpuCosts(eventsPerSecond == 0 ? 0 : Clock.SECOND / eventsPerSecond, 0, 0, 0));
  }

  /** The same, with a cost for each kind of work. */
  public void chargeCpu(CpuCosts costs) {
    this.costs = costs;
  }

  /** Keeps its loop from running for so long, as a host does when it steals the core. */
  public void stall(long nanos) {
    if (isUp()) {
      process.spend(nanos);
    }
  }

  /** For how long its loop has been working or stalled, in all. */
  public long busyNanos() {
    return busyNanos;
  }

  CpuCosts costs() {
    return costs;
  }

  /** Queues a handshake, and returns how long it will be until that is done. */
  long queueHandshake() {
    handshakesEndAt = Math.max(handshakesEndAt, world.now()) + costs.handshake();
    return handshakesEndAt - world.now();
  }

  /** What follows once a throwable has ended the process. By default, the run fails. */
  public void onPanic(Consumer<Throwable> handler) {
    onPanic = handler;
  }

  /** Hands each of its tasks to a runner, which may time it. */
  public void runTasksWith(Consumer<Runnable> runner) {
    taskRunner = runner;
  }

  public int connections() {
    return isUp() ? process.connections().size() : 0;
  }

  /** When a frame from another machine last arrived; 0 if none has. */
  public long heardAt(Machine other) {
    return other.index < heardAt.length ? heardAt[other.index] : 0;
  }

  void onHeard(Machine other) {
    if (other.index >= heardAt.length) {
      heardAt = Arrays.copyOf(heardAt, 2 * other.index + 1);
    }
    heardAt[other.index] = world.now();
  }

  /** How long its link takes to carry so many bytes, once they have their turn. */
  long crossingNanos(int bytes) {
    return outward == null ? 0 : outward.nanosFor(bytes);
  }

  long queue(boolean sending, int packets, int bytes) {
    Bottleneck bottleneck = sending ? outward : inward;
    return bottleneck == null || !isUp() ? 0 : bottleneck.pass(world.now(), packets, bytes);
  }

  void run(Runnable task) {
    taskRunner.accept(task);
  }

  void panic(Throwable cause) {
    kill();
    onPanic.accept(cause);
  }

  private void failTheRun(Throwable cause) {
    throw new AssertionError(this + " stopped: " + cause, cause);
  }

  SimProcess process() {
    return process;
  }

  boolean isPowered() {
    return powered;
  }

  int index() {
    return index;
  }

  @Override
  public String toString() {
    return address.host();
  }

  /** Producers that start on machines of one number share their relays. */
  public void number(int value) {
    number = OptionalInt.of(value);
  }
}
