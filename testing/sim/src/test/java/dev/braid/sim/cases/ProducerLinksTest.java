package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A producer keeps within its connections, and closes none that is only far or full. */
class ProducerLinksTest {
  @Test
  void aClusterThatGrowsGetsNoMoreConnections() {
    Shop shop = Shop.byHand(3, 30);
    SimProducer producer = start(shop, ProducerOptions.DEFAULT.withDirectConnections(3));
    List<Sent> sends = new ArrayList<>();
    for (int second = 0; second < 60; second++) {
      sends.addAll(sendToMany(producer, 20, 20));
      shop.run(1);
      if (second < 3) {
        shop.cluster.addNode();
      } else if (second == 20) {
        shop.cluster.admin().call(new Operation.DrainNode(1, true));
      }
      assertThat(producer.core().connections()).isLessThanOrEqualTo(3);
    }
    shop.cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
  }

  @Test
  void aFarProducerWithOneConnectionComesBackAfterACut() {
    Shop shop = Shop.byHand(3, 6);
    SimProducer producer = start(shop, ProducerOptions.DEFAULT.withDirectConnections(1));
    var network = shop.cluster.world().network();
    // A real welcome takes two round trips, and a simulated one only one.
    network.impair(producer.machine(), 2 * 600 * MILLISECOND, 0);
    assertThat(sendFor(10, shop, producer).isSaved()).isTrue();

    network.isolate(producer.machine());
    sendFor(6, shop, producer);
    network.heal(producer.machine());

    assertThat(sendFor(30, shop, producer).isSaved()).isTrue();
  }

  /** Returns the first. */
  private static Sent sendFor(int seconds, Shop shop, SimProducer producer) {
    Sent first = producer.send("merchant", "order");
    for (int i = 0; i < 10 * seconds; i++) {
      producer.send("merchant-" + i, "order");
      shop.run(0.1);
    }
    return first;
  }

  /** A real connection is closed once it has 64 MiB queued. */
  @Test
  void aBigBufferWaitsForRoomInItsConnection() {
    Shop shop = Shop.byHand(1, 100);
    SimProducer producer = start(shop, ProducerOptions.DEFAULT.withBufferBytes(512 << 20));
    shop.run(2);
    AtomicLong queued = new AtomicLong();
    shop.cluster
        .aim()
        .atFrame(it -> it.from() == producer.machine())
        .always()
        .then(it -> queued.addAndGet(it.bytes().length));

    shop.cluster.nodes().getFirst().machine().pause();
    List<Sent> sends = sendToMany(producer, 80, 1_000_000);
    shop.run(1);
    assertThat(queued.get()).isBetween(1L << 20, 64L << 20);

    shop.cluster.nodes().getFirst().machine().resume();
    shop.cluster.await("all are saved", () -> sends.stream().allMatch(Sent::isSaved));
  }

  private static SimProducer start(Shop shop, ProducerOptions options) {
    return shop.cluster.startProducer(Shop.TOPIC, options);
  }

  private static List<Sent> sendToMany(SimProducer producer, int merchants, int bytes) {
    return IntStream.range(0, merchants)
        .mapToObj(it -> producer.send("merchant-" + it, "order", bytes))
        .toList();
  }
}
