package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.List;

/**
 * A group that its first worker creates in the middle of the run, and that the operator may then
 * seek, or delete and create again. Wherever it starts, it is owed all that is sent once a worker
 * has joined or the last command has been answered.
 */
final class LateGroup {
  private static final String NAME = "audit";
  private static final long POLL_NANOS = 10 * MILLISECOND;

  private enum State {
    ABSENT,
    /** No worker has joined yet, or a command is unanswered. */
    MOVING,
    PLACED
  }

  private final SimCluster cluster;
  private final World world;
  private final Commands commands;
  private final Orders orders;
  private final Workers workers;
  private final Dice dice;
  private State state = State.ABSENT;
  private GroupSettings settings;
  private SimGroup group;

  /** Whether it was last sent to the beginning. */
  private boolean rewound;

  LateGroup(SimCluster cluster, Commands commands, Orders orders, Workers workers, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.commands = commands;
    this.orders = orders;
    this.workers = workers;
    this.dice = dice;
  }

  /** Does nothing if it has begun. */
  void begin() {
    if (state == State.ABSENT) {
      state = State.MOVING;
      settings = new GroupSettings(drawStart(), dice.nextBoolean());
      group = cluster.expectGroup(Orders.TOPIC, NAME, settings);
      group.owedSince(Long.MAX_VALUE);
      rewound = settings.startMillis() == GroupSettings.BEGINNING;
      workers.form(group);
      awaitWorker();
    }
  }

  private long drawStart() {
    long past = world.wallMillis() - dice.between(0, 2_000);
    return dice.pick(List.of(GroupSettings.BEGINNING, GroupSettings.END, past));
  }

  private void awaitWorker() {
    if (workers.hasJoined(group)) {
      group.owedSince(world.now());
      state = State.PLACED;
    } else {
      world.after(POLL_NANOS, this::awaitWorker);
    }
  }

  void seek() {
    long start = drawStart();
    if (beginMove(start)) {
      commands.insist(new Operation.SeekGroup(Orders.TOPIC, NAME, start), this::endMove);
    }
  }

  void recreate() {
    if (state == State.ABSENT) {
      begin();
    } else if (beginMove(settings.startMillis())) {
      commands.insist(new Operation.DeleteGroup(Orders.TOPIC, NAME), this::createAgain);
    }
  }

  private void createAgain() {
    commands.insist(
        new Operation.EnsureGroup(Orders.TOPIC, NAME, settings),
        () -> {
          workers.replace(group);
          endMove();
        });
  }

  private boolean beginMove(long start) {
    if (state != State.PLACED) {
      begin();
      return false;
    }
    state = State.MOVING;
    rewound = start == GroupSettings.BEGINNING;
    group.startAfresh();
    return true;
  }

  private void endMove() {
    state = State.PLACED;
    group.checkSince(world.now());
  }

  /** Waits until it has begun, if it is to. */
  void settle() {
    cluster.await("the late group has begun", () -> state != State.MOVING);
  }

  /** From the beginning of a topic that has kept everything, it is owed everything. */
  void awaitHistory() {
    if (rewound && orders.retention().keepsAll()) {
      for (Sent sent : cluster.history().sends()) {
        cluster.await(
            Promise.SAVED,
            () -> !sent.isSaved() || !sent.topic().equals(Orders.TOPIC) || group.hasHandled(sent),
            () -> NAME + " started at the beginning, and never got " + sent);
      }
    }
  }
}
