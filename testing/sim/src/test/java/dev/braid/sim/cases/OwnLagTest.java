package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group is overtaken only for a message that it has itself left unread. */
class OwnLagTest {
  private static final TopicSettings BRIEF =
      TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(2));

  private final Shop shop = new Shop(5, 1, BRIEF);
  private final Crew ledger = shop.ledger(2, Clock.MILLISECOND);
  private final LaneInfo lane = shop.startingLanes.getFirst();

  @Test
  void aHoldCountsOnlyOnceAMessageWaitsInIt() {
    command(new Operation.PassStuck(Shop.TOPIC, "ledger", true));
    splitBesideAFailingReplay();
    assertThat(isOvertaken()).isFalse();

    shop.producers.getFirst().send("shop", "bad");
    shop.run(30);
    assertThat(isOvertaken()).isTrue();
  }

  @Test
  void childrenThatWaitForAFailingReplayAreTheGroupsOwnLag() {
    splitBesideAFailingReplay();
    assertThat(isOvertaken()).isTrue();
  }

  @Test
  void anOutageOfTheDeadLettersLogDoesNotCount() {
    List<SimNode> apart = List.of();
    int topics = 0;
    while (apart.isEmpty()) {
      shop.admin.createTopic(
          "dead" + ++topics, 1, BRIEF.withRetention(Duration.ofMillis(Long.MAX_VALUE)));
      apart = pairThatStopsOnly(shop.admin.openLanes("dead" + topics).getFirst().log());
      assertThat(topics).isLessThan(20);
    }
    park("dead" + topics);
    apart.forEach(it -> it.machine().kill());
    shop.run(6);
    shop.producers.getFirst().send("shop", "bad");
    shop.run(40);

    assertThat(shop.cursorOf(lane).parked().getFirst().letters()).isEqualTo(1);
    assertThat(isOvertaken()).isFalse();
  }

  @Test
  void aSeekThatWaitsForAnotherLogDoesNotCount() {
    command(new Operation.LimitGroup(Shop.TOPIC, "ledger", 10_000));
    List<SimNode> apart =
        IntStream.rangeClosed(1, 5)
            .mapToObj(this::pairThatStopsOnly)
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElseThrow();
    apart.forEach(it -> it.machine().kill());
    shop.run(6);
    shop.admin.start(
        new Operation.SeekGroup(Shop.TOPIC, "ledger", GroupSettings.BEGINNING), _ -> {});
    shop.run(2);
    shop.everyone().burst(20);
    shop.run(40);

    assertThat(isOvertaken()).isFalse();
  }

  /** Two nodes that the log needs, and neither the topic nor the controller does; or none. */
  private List<SimNode> pairThatStopsOnly(int log) {
    for (int spared : votersOf(log)) {
      List<Integer> pair = votersOf(log).stream().filter(it -> it != spared).toList();
      if (!votersOf(lane.log()).containsAll(pair)
          && !votersOf(Ids.CONTROLLER_LOG).containsAll(pair)) {
        return pair.stream().map(it -> shop.cluster.nodes().get(it - 1)).toList();
      }
    }
    return List.of();
  }

  private List<Integer> votersOf(int log) {
    return shop.admin.view().log(log).orElseThrow().voters().stream().map(it -> it.node()).toList();
  }

  private void splitBesideAFailingReplay() {
    park("dead");
    ledger.group.mayPass(it -> it.message().subKey().equals("bad"));
    ledger.throwOn(it -> it.message().subKey().equals("bad"));
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    command(
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0));
    shop.run(2);
    shop.admin.split(lane.id(), 2);
    shop.run(45);
  }

  private void park(String deadLetters) {
    shop.everyone().at(10);
    command(new Operation.SetDeadLetters(Shop.TOPIC, "ledger", deadLetters, 2));
    ledger.rejectOn(it -> it.message().subKey().equals("bad"));
    shop.producers.getFirst().send("shop", "bad");
    shop.cluster.await(
        "it is a dead letter",
        () -> shop.cursorOf(lane).parked().stream().anyMatch(it -> it.letters() == 1));
    command(new Operation.LimitGroup(Shop.TOPIC, "ledger", 10_000));
  }

  private void command(Operation operation) {
    shop.admin.call(operation, Result.Done.class);
  }

  private boolean isOvertaken() {
    return shop.admin.view().groups().stream().anyMatch(GroupInfo::isOvertaken);
  }
}
