package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry adds no load to a full link. Each producer has a slow one of its own. */
class LargeSendCopiesTest {
  private static final int LARGE_BYTES = 900_000;

  @ParameterizedTest(name = "{0} connections, {1} Mbit/s")
  @CsvSource({"2, 8", "6, 8", "6, 100"})
  void aRelayedOneCrossesOnce(int connections, int megabits) {
    Shop shop = Shop.byHand(12, 1);
    for (SimProducer producer : startProducers(shop, 5, connections, megabits)) {
      Trap copies = watch(shop, producer, LARGE_BYTES);
      Sent sent = producer.send("merchant", "order", LARGE_BYTES);
      shop.run(5);

      assertThat(sent.isSaved()).isTrue();
      assertThat(copies.count()).isOne();
    }
  }

  /** It takes 120 ms to cross, and a relay is doubted after 12. */
  @Test
  void aSmallerRelayedOneCrossesOnce() {
    int bytes = 120_000;
    Shop shop = Shop.byHand(12, 1);
    for (SimProducer producer : startProducers(shop, 30, 6, 8)) {
      Trap copies = watch(shop, producer, bytes);
      Sent sent = producer.send("merchant", "order", bytes);
      shop.run(1);

      assertThat(sent.isSaved()).isTrue();
      assertThat(copies.count()).isOne();
    }
  }

  /** The leader refuses some for want of room, and those must cross again. */
  @Test
  void aBurstOfThemIsSaved() {
    Shop shop = Shop.byHand(12, 1);
    List<Sent> sends =
        startProducers(shop, 10, 6, 8).stream()
            .map(it -> it.send("merchant", "order", LARGE_BYTES))
            .toList();
    shop.run(20);

    assertThat(sends).allMatch(Sent::isSaved);
  }

  /** A silent node may be cut off, so the others must be tried. But not over and over. */
  @ParameterizedTest(name = "{0} bytes")
  @ValueSource(ints = {50_000, LARGE_BYTES})
  void whileEveryNodeIsStalledASendGoesAtMostTwiceASecond(int bytes) {
    Shop shop = Shop.byHand(3, 1);
    SimProducer producer = startProducers(shop, 1, 32, 8).getFirst();
    Trap copies = watch(shop, producer, bytes);

    Sent sent = producer.send("merchant", "order", bytes);
    shop.cluster.nodes().forEach(it -> it.machine().pause());
    shop.run(2.5);
    shop.cluster.nodes().forEach(it -> it.machine().resume());
    shop.run(10);

    assertThat(sent.isSaved()).isTrue();
    assertThat(copies.count()).isLessThanOrEqualTo(5);
  }

  @Test
  void whileEveryNodeIsStalledNoneIsSentASecondCopy() {
    Shop shop = Shop.byHand(3, 1);
    SimProducer producer = startProducers(shop, 1, 32, 8).getFirst();
    Trap copies = watch(shop, producer, 50_000);

    producer.send("merchant", "order", 50_000);
    shop.cluster.nodes().forEach(it -> it.machine().pause());
    shop.run(2.5);

    assertThat(copies.count()).isLessThanOrEqualTo(3);
  }

  @ParameterizedTest(name = "{0} nodes, {1} connections")
  @CsvSource({"3, 32", "5, 32", "12, 1", "12, 2", "12, 6"})
  void inALongStallNoConnectionIsSentASecondCopy(int nodes, int connections) {
    Shop shop = Shop.byHand(nodes, 1);
    List<SimProducer> producers = startProducers(shop, 10, connections, 8);
    List<Machine> machines = producers.stream().map(SimProducer::machine).toList();
    List<Long> carriers = new ArrayList<>();
    shop.cluster
        .aim()
        .atFrame(it -> machines.contains(it.from()) && it.bytes().length > 50_000)
        .always()
        .then(it -> carriers.add(it.connection()));

    List<Sent> sends = producers.stream().map(it -> it.send("merchant", "order", 50_000)).toList();
    shop.cluster.nodes().forEach(it -> it.machine().pause());
    shop.run(10);
    assertThat(carriers).hasSizeGreaterThanOrEqualTo(producers.size()).doesNotHaveDuplicates();

    shop.cluster.nodes().forEach(it -> it.machine().resume());
    shop.run(5);
    assertThat(sends).allMatch(Sent::isSaved);
  }

  private static List<SimProducer> startProducers(
      Shop shop, int count, int connections, int megabits) {
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options))
            .limit(count)
            .toList();
    producers.forEach(it -> it.send("merchant", "first"));
    shop.run(5);
    producers.forEach(it -> it.machine().narrowEachWay(1_000_000, 125_000L * megabits));
    return producers;
  }

  private static Trap watch(Shop shop, SimProducer producer, int bytes) {
    return shop.cluster
        .aim()
        .atFrame(it -> it.from() == producer.machine() && it.bytes().length > bytes)
        .always();
  }
}
