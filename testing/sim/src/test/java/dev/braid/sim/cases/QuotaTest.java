package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A topic at one of its limits holds up only itself, and goes on once there is room. */
class QuotaTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  /** A producer with one lane takes 84 bytes. */
  private static final TopicSettings TEN_PRODUCERS = BY_HAND.withDeduplicationBytes(840);

  @Test
  void aForgottenGroupFillsOnlyItsOwnTopicsQuota() {
    Shop shop =
        new Shop(3, 1, BY_HAND.withRetention(Duration.ofSeconds(1)).withQuotaBytes(100_000));
    Crew forgotten = shop.crew("forgotten", GroupSettings.DEFAULT);
    Traffic traffic = shop.everyone().ofBytes(1_000).at(100);
    shop.run(5);
    traffic.stop();

    assertThat(traffic.sends().stream().filter(Sent::isSaved).count()).isBetween(90L, 100L);
    assertAnotherTopicIsWritable(shop);
    forgotten.hire(1, 20_000);
    shop.close();
  }

  @Test
  void withNoQuotaAForgottenGroupStillLeavesRoomForOtherTopics() {
    Shop shop = new Shop(3, 1, BY_HAND.withRetention(Duration.ofSeconds(1)));
    Crew forgotten = shop.crew("forgotten", GroupSettings.DEFAULT);
    shop.cluster
        .nodes()
        .forEach(
            node ->
                node.machine().disk().leaveFree(Tuning.DEFAULT.diskReserveBytes() + 10_000_000));
    Traffic traffic = shop.everyone().ofBytes(10_000).at(50);
    shop.run(30);
    traffic.stop();

    assertThat(traffic.sends().stream().filter(Sent::isSaved).count()).isBetween(700L, 900L);
    assertAnotherTopicIsWritable(shop);
    forgotten.hire(1, 20_000);
    shop.close();
  }

  @Test
  void atTheLimitOnlyNewProducersWait() {
    Shop shop = new Shop(3, 1, TEN_PRODUCERS);
    List<SimProducer> known = fill(shop, 10);
    Sent waiting = shop.cluster.producer(Shop.TOPIC).send("merchant", "order");
    List<Sent> sends = sendFromEach(known);
    shop.run(2);

    assertThat(waiting.isSaved()).isFalse();
    assertThat(sends).allMatch(Sent::isSaved);
    assertAnotherTopicIsWritable(shop);

    shop.run(160);
    assertThat(waiting.answer()).isEqualTo(Sent.Answer.NOT_WRITTEN);
    fill(shop, 10);
    shop.cluster.finish();
  }

  @Test
  void knownProducersFollowASealIntoALogThatIsAtTheLimit() {
    Shop shop = new Shop(3, 2, TEN_PRODUCERS);
    LaneInfo full = shop.startingLaneOf("merchant");
    LaneInfo other =
        shop.startingLanes.stream().filter(it -> !it.equals(full)).findAny().orElseThrow();
    String key = Shop.keysIn(other.range(), 1).getFirst();
    fill(shop, 10);
    SimProducer producer = shop.producers.getFirst();
    shop.cluster.await("it is known", producer.send(key, "order")::isSaved);
    shop.admin.move(other.id(), full.log());
    Sent sent = producer.send(key, "order");
    shop.run(1);

    assertThat(sent.isSaved()).isTrue();
    shop.close();
  }

  private static List<SimProducer> fill(Shop shop, int count) {
    List<SimProducer> producers =
        IntStream.range(0, count).mapToObj(_ -> shop.cluster.producer(Shop.TOPIC)).toList();
    List<Sent> sends = sendFromEach(producers);
    shop.run(1);
    assertThat(sends).allMatch(Sent::isSaved);
    return producers;
  }

  private static List<Sent> sendFromEach(List<SimProducer> producers) {
    return producers.stream().map(producer -> producer.send("merchant", "order")).toList();
  }

  /** With a lane in every log. */
  private static void assertAnotherTopicIsWritable(Shop shop) {
    shop.admin.createTopic("other", 9, BY_HAND);
    SimProducer producer = shop.cluster.producer("other");
    List<Sent> sends = IntStream.range(0, 50).mapToObj(i -> producer.send("m" + i, "")).toList();
    shop.run(1);
    assertThat(sends).allMatch(Sent::isSaved);
  }
}
