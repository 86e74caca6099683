package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Promise;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.time.Duration;

/**
 * Small disks of uneven sizes, and a topic that fills them. Nobody gives that space back: the
 * cluster must free it by itself, once the topic is deleted or its retention is cut.
 */
final class Clicks {
  static final long RESERVE_BYTES = 2 << 20;

  private static final String TOPIC = "clicks";
  private static final TopicSettings SETTINGS = TopicSettings.DEFAULT.withSplitting(false);
  private static final int MESSAGE_BYTES = 60 << 10;
  private static final int MOST_PENDING = 8;
  private static final int MOST_MESSAGES = 250;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final SimProducer producer;
  private int sent;

  /** Runs the world until the topic exists. */
  Clicks(SimCluster cluster, Dice dice) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    cluster.admin().createTopic(TOPIC, dice.between(1, 3), SETTINGS);
    this.producer = cluster.startProducer(TOPIC, ProducerOptions.DEFAULT);
    for (SimNode node : cluster.nodes()) {
      long room = dice.chance(0.3) ? 32 << 20 : dice.scale(2 << 20, 6 << 20);
      node.machine().disk().leaveFree(RESERVE_BYTES + room);
    }
  }

  void sendUntil(long end, long stretch) {
    world.repeatUntil(
        end, stretch * dice.scale(2 * MILLISECOND, 20 * MILLISECOND), dice, this::send);
  }

  private void send() {
    if (producer.pending() < MOST_PENDING && sent < MOST_MESSAGES && !producer.isStopped()) {
      producer.send("m" + sent++, "", MESSAGE_BYTES).forfeit();
    }
    for (SimNode node : cluster.nodes()) {
      long free = node.machine().disk().freeBytes();
      Promise.RESERVE.require(
          free >= RESERVE_BYTES / 4, () -> node + " has only " + free + " bytes free");
    }
  }

  void freeSpace(Commands commands) {
    producer.abort();
    commands.insist(
        dice.nextBoolean()
            ? new Operation.DeleteTopic(TOPIC)
            : new Operation.AlterTopic(TOPIC, SETTINGS.withRetention(Duration.ofSeconds(1))),
        () -> {});
  }
}
