package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.RetentionHistory;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * A second topic, which may have no group, and which the operator deletes and creates again while
 * its old clients run on. All that is acknowledged to a producer that began after the last creation
 * must be kept. Nothing may ever be delivered over a gap.
 */
final class Refunds {
  static final String TOPIC = "refunds";

  private static final int MOST_PRODUCERS = 3;

  private final SimCluster cluster;
  private final World world;
  private final Commands commands;
  private final Dice dice;
  private final long costNanos;
  private final long failingOneIn;
  private final RetentionHistory retention;
  private final List<SimProducer> producers = new ArrayList<>();
  private final List<Sent> sends = new ArrayList<>();

  /** Null if the topic has no group. */
  private SimGroup group;

  private SimWorker worker;
  private boolean settled;

  /** The producer that began after the last creation. Null from a delete until then. */
  private SimProducer current;

  Refunds(SimCluster cluster, Commands commands, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.commands = commands;
    this.dice = dice;
    this.costNanos = dice.scale(MILLISECOND / 10, 50 * MILLISECOND);
    this.failingOneIn = dice.pick(List.of(5L, 20L, Long.MAX_VALUE));
    this.retention = new RetentionHistory(world, cluster.history(), TOPIC, TopicSettings.DEFAULT);
  }

  boolean exists() {
    return current != null;
  }

  RetentionHistory retention() {
    return retention;
  }

  void create() {
    if (dice.chance(0.6)) {
      group = cluster.expectGroup(TOPIC, "ledger", GroupSettings.DEFAULT);
    }
    createAgain();
  }

  void recreate() {
    if (current != null) {
      current = null;
      sends.forEach(Sent::forfeit);
      sends.clear();
      commands.insist(new Operation.DeleteTopic(TOPIC), this::createAgain);
    }
  }

  private void createAgain() {
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false);
    commands.insist(
        new Operation.CreateTopic(TOPIC, dice.between(1, 3), settings), this::startClients);
  }

  private void startClients() {
    current = cluster.startProducer(TOPIC, ProducerOptions.DEFAULT);
    producers.add(current);
    if (producers.size() > MOST_PRODUCERS) {
      producers.removeFirst().abort();
    }
    send(current);
    if (group != null) {
      hire();
    }
  }

  /** Some messages fail until the faults end, so that a sealed parent is left unfinished. */
  private void hire() {
    worker =
        cluster
            .worker(group)
            .costing(costNanos)
            .accepting(it -> settled || it.id().counter() % failingOneIn != failingOneIn - 1);
  }

  void sendUntil(long end, long stretch) {
    if (current != null) {
      long gapNanos = stretch * dice.scale(10 * MILLISECOND, 100 * MILLISECOND);
      world.repeatUntil(end, gapNanos, dice, () -> send(dice.pick(producers)));
    }
  }

  /** Each producer has keys of its own, since no order holds between an old topic and a new. */
  private void send(SimProducer producer) {
    if (!producer.isStopped()) {
      Sent sent = producer.send(producer.machine() + "-m" + dice.nextInt(4), "");
      if (producer == current) {
        sends.add(sent);
      } else {
        sent.forfeit();
      }
    }
  }

  /** Leaves the group with a worker that has joined. */
  void settle() {
    settled = true;
    if (worker != null && !worker.isReady()) {
      hire();
    }
  }

  /** Recovery may take a minute, and the slow handler's own time for each message that it gets. */
  void awaitHandled() {
    long start = world.now();
    long handledBefore = handled();
    while (group != null && !group.hasCaughtUp()) {
      long handlerNanos = costNanos * (handled() - handledBefore);
      cluster.require(
          Promise.SAVED,
          world.now() - start - handlerNanos < SimCluster.PATIENCE_NANOS,
          group::debt);
      world.runFor(100 * MILLISECOND);
    }
  }

  private long handled() {
    return group == null ? 0 : sends.stream().filter(group::hasHandled).count();
  }
}
