package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.api.ProducerOptions;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;

/** Promise 5: two producers, one direct and one through relays, whose writes are timed. */
final class WriteProbes {
  private static final long MOST_WAIT_NANOS = 5 * SECOND;
  private static final long GAP_NANOS = 100 * MILLISECOND;
  private static final int ORDERS = 100;

  private final World world;
  private final Dice dice;
  private final SimProducer direct;
  private final SimProducer relayed;

  /** Runs the world until both have their maps. */
  WriteProbes(SimCluster cluster, Dice dice) {
    this.world = cluster.world();
    this.dice = dice;
    this.direct = cluster.producer(Orders.TOPIC);
    this.relayed =
        cluster.startProducer(Orders.TOPIC, ProducerOptions.DEFAULT.withDirectConnections(2));
    cluster.await("the producer has its map", relayed::isReady);
  }

  void sendFor(long nanos) {
    long end = world.now() + nanos;
    world.repeatUntil(end, GAP_NANOS, dice, () -> send(direct));
    world.repeatUntil(end, GAP_NANOS, dice, () -> send(relayed));
  }

  private void send(SimProducer producer) {
    Sent sent = producer.send(Shoppers.anyMerchant(dice), "probe" + dice.nextInt(ORDERS));
    world.after(
        MOST_WAIT_NANOS,
        () ->
            Promise.BRIEF.require(
                sent.isSaved(), () -> producer.machine() + " has waited 5 s for " + sent));
  }
}
