package dev.braid.sim.world;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;

/** One life of a program on a machine: its loop, its clocks and its connections. */
final class SimProcess implements Loop, Network {

  private static final long WAKE_UP_NANOS = 20_000;
  private static final int DRIFT_PPM = 200;

  /** About what a real node reads in the half millisecond that clients have of each turn. */
  private static final int CLIENT_EVENTS_PER_TURN = 32;

  private record ClientFrame(int events, int bytes, Runnable read, long at) {}

  private final World world;
  private final Machine machine;
  private final Dice dice;
  private long origin;
  private final long driftPpm;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> missedEvents = new ArrayDeque<>();
  private final Queue<Runnable> missedTimers = new ArrayDeque<>();
  private final Queue<ClientFrame> unread = new ArrayDeque<>();
  private final Queue<ClientFrame> unreadOfRelays = new ArrayDeque<>();

  /** How much more of the loop's time relays have had than other clients, while both waited. */
  private long relaysLeadNanos;

  private boolean isReadingClients;
  private final Set<SimConnection> connections = new LinkedHashSet<>();
  private Connection.Listener acceptor;
  private boolean alive = true;
  private boolean paused;
  private long busyUntil;

  /** What its monotonic clock showed when its machine was suspended; or 0. */
  private long suspendedAt;

  SimProcess(World world, Machine machine, Dice dice) {
    this.world = world;
    this.machine = machine;
    this.dice = dice;
    this.origin = dice.scale(SECOND, 10_000_000 * SECOND);
    this.driftPpm = dice.between(0, DRIFT_PPM);
  }

  @Override
  public long nanos() {
    return origin + world.now() + world.now() * driftPpm / 1_000_000;
  }

  @Override
  public long wallMillis() {
    return world.wallMillis() + machine.wallSkewMillis();
  }

  @Override
  public void execute(Runnable task) {
    if (alive) {
      tasks.add(task);
      if (tasks.size() == 1) {
        wakeUp();
      }
    }
  }

  /** Frames, timers and disk events may slip in between one turn of tasks and the next. */
  private void wakeUp() {
    world.after(dice.around(WAKE_UP_NANOS), () -> deliver(this::runTasks));
  }

  private void runTasks() {
    for (int turn = tasks.size(); turn > 0 && alive && !paused; turn--) {
      tasks.element().run();
      tasks.remove();
    }
    if (alive && !tasks.isEmpty()) {
      wakeUp();
    }
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    if (alive) {
      long delay = Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2) + WAKE_UP_NANOS;
      world.after(delay, () -> runOrQueue(task, missedTimers));
    }
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    return SimConnection.dial(world, this, world.network().find(address), listener);
  }

  @Override
  public OptionalInt machineNumber() {
    return machine.number;
  }

  /** Hands the loop an event from outside. Events keep their order. */
  void deliver(Runnable event) {
    runOrQueue(event, missedEvents);
  }

  /**
   * The same, for a client's frame on a machine of limited CPU. Clients are read for part of each
   * turn, so their backlog waits in their sockets, and not ahead of peers and timers.
   */
  void deliverFromClient(boolean isOfRelay, int events, int bytes, Runnable read) {
    (isOfRelay ? unreadOfRelays : unread).add(new ClientFrame(events, bytes, read, world.now()));
    if (!isReadingClients) {
      readClients();
    }
  }

  @Override
  public long clientWaitNanos() {
    return Math.max(waitIn(unread), waitIn(unreadOfRelays));
  }

  private long waitIn(Queue<ClientFrame> frames) {
    return frames.isEmpty() ? 0 : world.now() - frames.element().at;
  }

  @Override
  public long busyNanos() {
    return machine.busyNanos - Math.max(0, busyUntil - world.now());
  }

  boolean queuesClients() {
    return isReadingClients || machine.costs().event() > 0;
  }

  private void readClients() {
    isReadingClients = alive && hasUnread();
    for (int events = 0; hasUnread() && events < CLIENT_EVENTS_PER_TURN; ) {
      ClientFrame frame = nextUnread();
      events += frame.events;
      spend((frame.events - 1) * machine.costs().event());
      deliver(frame.read);
    }
    if (isReadingClients) {
      world.after(Math.max(0, busyUntil - world.now()), this::readClients);
    }
  }

  private boolean hasUnread() {
    return !unread.isEmpty() || !unreadOfRelays.isEmpty();
  }

  /** As in a real node, relays and other clients have half of the time each while both wait. */
  private ClientFrame nextUnread() {
    if (unread.isEmpty() || unreadOfRelays.isEmpty()) {
      return (unread.isEmpty() ? unreadOfRelays : unread).remove();
    }
    boolean isRelaysTurn = relaysLeadNanos <= 0;
    ClientFrame frame = (isRelaysTurn ? unreadOfRelays : unread).remove();
    long nanos = frame.events * machine.costs().event() + machine.costs().of(frame.bytes);
    relaysLeadNanos += isRelaysTurn ? nanos : -nanos;
    return frame;
  }

  /** On a machine of limited CPU, an event waits for those before it, and then takes its time. */
  private void runOrQueue(Runnable task, Queue<Runnable> missed) {
    if (machine.costs().event() == 0 && busyUntil <= world.now()) {
      runUnlessPaused(task, missed);
    } else {
      spend(machine.costs().event());
      world.after(busyUntil - world.now(), () -> runUnlessPaused(task, missed));
    }
  }

  void spend(long nanos) {
    busyUntil = Math.max(busyUntil, world.now()) + nanos;
    machine.busyNanos += nanos;
  }

  private void runUnlessPaused(Runnable task, Queue<Runnable> missed) {
    if (alive && (paused || !missed.isEmpty())) {
      missed.add(task);
    } else if (alive) {
      run(task);
    }
  }

  private void run(Runnable task) {
    try {
      world.actAs(machine, task);
    } catch (Violation e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      machine.panic(e);
    }
  }

  void suspend() {
    pause();
    suspendedAt = nanos();
  }

  void pause() {
    paused = true;
  }

  /** A process that wakes may see its overdue timers before what arrived meanwhile, or after. */
  void resume() {
    origin -= suspendedAt == 0 ? 0 : nanos() - suspendedAt;
    suspendedAt = 0;
    paused = false;
    boolean timersFirst = dice.nextBoolean();
    world.after(0, () -> catchUp(timersFirst ? missedTimers : missedEvents));
    world.after(0, () -> catchUp(timersFirst ? missedEvents : missedTimers));
  }

  private void catchUp(Queue<Runnable> missed) {
    while (alive && !paused && !missed.isEmpty()) {
      run(missed.remove());
    }
  }

  void end(boolean tellPeers) {
    alive = false;
    List.copyOf(connections).forEach(connection -> connection.orphan(tellPeers));
  }

  void listen(Connection.Listener listener) {
    acceptor = listener;
  }

  Connection.Listener acceptor() {
    return acceptor;
  }

  Set<SimConnection> connections() {
    return connections;
  }

  Machine machine() {
    return machine;
  }

  boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }
}
