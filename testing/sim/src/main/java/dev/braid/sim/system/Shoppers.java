package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.Limits;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The load: a trickle over many merchants, and sales that flood one merchant or one order. */
final class Shoppers {
  /** The most that a seed sends in its sales, which keeps it cheap. */
  private static final int SALE_MESSAGES = 3_000;

  private static final int MERCHANTS = 12;

  private final SimCluster cluster;
  private final World world;
  private final Dice dice;
  private final long laneMessagesPerSecond;
  private final int mostValueBytes;
  private final double hugeChance;
  private final List<SimProducer> producers = new ArrayList<>();
  private final Outboxes outboxes;
  private int saleMessagesLeft = SALE_MESSAGES;

  Shoppers(SimCluster cluster, Dice dice, long laneMessagesPerSecond, boolean small) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.dice = dice;
    this.laneMessagesPerSecond = laneMessagesPerSecond;
    this.mostValueBytes = (int) dice.scale(16, small ? 32 : 2_000);
    this.hugeChance = !small && dice.chance(0.1) ? 0.002 : 0;
    for (int i = dice.between(1, 4); i > 0; i--) {
      producers.add(newProducer());
    }
    this.outboxes = new Outboxes(cluster, dice.fork(), this::drawOptions);
  }

  static String anyMerchant(Dice dice) {
    return "m" + dice.nextInt(MERCHANTS);
  }

  private SimProducer newProducer() {
    return start(drawOptions());
  }

  /** Two in three have a secret, which changes how their logs remember them. */
  private SimProducer start(ProducerOptions options) {
    int count = cluster.clients().size();
    return cluster.startProducer(Orders.TOPIC, options, count % 3 == 0 ? "" : "secret" + count);
  }

  private ProducerOptions drawOptions() {
    return ProducerOptions.DEFAULT
        .withDeadline(Duration.ofMillis(dice.chance(0.3) ? dice.scale(100, 3_000) : 40_000))
        .withDirectConnections(dice.chance(0.25) ? 2 : 32);
  }

  /** It is there besides the others, since only its last outcome for each message is judged. */
  private SimProducer newResender() {
    Duration deadline = Duration.ofMillis(dice.scale(100, 3_000));
    SimProducer producer = start(ProducerOptions.DEFAULT.withDeadline(deadline));
    producer.resendFor(10 * SECOND);
    return producer;
  }

  void shopUntil(long end, long stretch) {
    outboxes.crashUntil(end, stretch);
    trickle(stretch * SECOND / dice.scale(10, 100), end);
    for (int sales = dice.between(0, 3); sales > 0; sales--) {
      String merchant = anyMerchant(dice);
      int orders = dice.pick(List.of(1, 8, 50, 50, 1_000));
      long gapNanos = SECOND / dice.scale(laneMessagesPerSecond, 5 * laneMessagesPerSecond);
      long start = dice.between(world.now(), end);
      long stop = Math.min(end, start + dice.scale(100 * MILLISECOND, 2 * SECOND));
      world.after(start - world.now(), () -> sale(merchant, orders, gapNanos, stop));
    }
    if (dice.chance(0.3)) {
      resendUntil(newResender(), stretch * SECOND / 10, end);
    }
    // One producer sleeps through it all, and wakes with a map that is generations old.
    SimProducer sleeper = newProducer();
    for (int i = 0; i < MERCHANTS; i++) {
      String merchant = "m" + i;
      world.after(end - world.now(), () -> sleeper.send(merchant, "o0"));
    }
    SimProducer doubter = newProducer();
    world.after(dice.scale(20 * MILLISECOND, SECOND), () -> sendUnheard(doubter, end));
  }

  /** Another hears no answer until the end, by when its lanes may have forgotten it. */
  private void sendUnheard(SimProducer producer, long end) {
    cluster.nodes().forEach(node -> world.network().cut(node.machine(), producer.machine()));
    for (int i = 0; i < MERCHANTS; i++) {
      producer.send("m" + i, "o0");
    }
    world.after(end - world.now(), () -> world.network().heal(producer.machine()));
  }

  /** Spends the whole of the seed's sales at once. */
  void flood() {
    sale("m0", 200, 100_000, Long.MAX_VALUE);
  }

  private void resendUntil(SimProducer producer, long gapNanos, long end) {
    if (world.now() < end) {
      producer.send(anyMerchant(dice), "o" + dice.nextInt(3));
      world.after(dice.between(0, 2 * gapNanos), () -> resendUntil(producer, gapNanos, end));
    }
  }

  private void trickle(long gapNanos, long end) {
    if (world.now() < end) {
      send(anyMerchant(dice), 3);
      if (dice.chance(0.003)) {
        stopOne();
      }
      world.after(dice.between(0, 2 * gapNanos), () -> trickle(gapNanos, end));
    }
  }

  private void sale(String merchant, int orders, long gapNanos, long end) {
    if (world.now() < end && saleMessagesLeft-- > 0) {
      send(merchant, orders);
      world.after(dice.between(0, 2 * gapNanos), () -> sale(merchant, orders, gapNanos, end));
    }
  }

  private void send(String merchant, int orders) {
    int index = dice.nextInt(producers.size());
    if (producers.get(index).isStopped()) {
      producers.set(index, newProducer());
    }
    int bytes =
        dice.chance(hugeChance) ? Limits.MESSAGE_BYTES - 16 : (int) dice.scale(16, mostValueBytes);
    String order = "o" + dice.nextInt(orders);
    if (!outboxes.offer(merchant, order, bytes)) {
      producers.get(index).send(merchant, order, bytes);
    }
  }

  private void stopOne() {
    SimProducer producer = dice.pick(producers);
    if (dice.nextBoolean()) {
      producer.crash();
    } else {
      producer.abort();
    }
  }
}
