package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of one name must not be able to take all of the cluster's 8,000 lanes. */
class GreedyOwnerTest {
  /** The first is the control. */
  @ParameterizedTest(name = "after it has asked for {0} lanes")
  @ValueSource(ints = {100, 7_999})
  void anotherTenantCanStillCreateATopic(int lanes) {
    Shop shop = Shop.byHand(1, 1);
    RawClient.enforce(shop.cluster, "allow admin administer *", "allow mallory administer scratch");
    Operation create = new Operation.CreateTopic("scratch", lanes, TopicSettings.DEFAULT);
    RawClient mallory = new RawClient(shop.cluster, "mallory", shop.cluster.nodes().getFirst());
    mallory.onReply =
        reply -> {
          if (reply instanceof Reply.Answer(_, Result.Issued issued)) {
            mallory.send(new Request.Call(1, create, Optional.of(issued.ticket())));
          }
        };
    mallory.greet().send(new Request.Call(1, create));
    shop.run(0.5);

    assertThat(shop.admin.call(new Operation.CreateTopic("refunds", 6, TopicSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
  }

  @Test
  void norByManyRequestsAtOnce() {
    Shop shop = Shop.byHand(1, 1);
    RawClient mallory = tenant(shop, "allow mallory administer scratch*");
    List<Operation> creates = new ArrayList<>();
    for (int lanes = 4_096; lanes > 0; lanes /= 2) {
      creates.add(new Operation.CreateTopic("scratch" + lanes, lanes, TopicSettings.DEFAULT));
    }
    ask(mallory, creates);
    shop.run(1);

    assertThat(shop.admin.view().topics()).hasSizeGreaterThan(4);
    assertThat(shop.admin.call(new Operation.CreateTopic("refunds", 6, TopicSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
  }

  @Test
  void norBySplittingItsLanes() {
    Shop shop = Shop.byHand(1, 1);
    shop.admin.createTopic("others", 7_000, TopicSettings.DEFAULT);
    shop.admin.createTopic("scratch", 500, TopicSettings.DEFAULT.withSplitting(false));
    shop.run(1);
    List<LaneInfo> lanes = shop.admin.openLanes("scratch");
    RawClient mallory = tenant(shop, "allow mallory administer scratch");
    ask(mallory, lanes.stream().limit(40).map(it -> new Operation.SplitLane(it.id(), 16)).toList());
    shop.run(2);

    assertThat(shop.admin.openLanes("scratch")).hasSizeGreaterThan(600);
    assertThat(shop.admin.call(new Operation.CreateTopic("refunds", 50, TopicSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
  }

  /** There is room for 160 groups on its 100 lanes. */
  @Test
  void aConsumerCannotTakeAllTheGroups() {
    Shop shop = Shop.byHand(1, 100);
    RawClient mallory = tenant(shop, "allow mallory consume orders group m*");
    ask(
        mallory,
        IntStream.range(0, 170)
            .mapToObj(i -> new Operation.EnsureGroup(Shop.TOPIC, "m" + i, GroupSettings.DEFAULT))
            .toList());
    shop.run(3);

    assertThat(shop.admin.view().groups()).hasSizeGreaterThan(100);
    assertThat(
            shop.admin.call(new Operation.EnsureGroup(Shop.TOPIC, "ledger", GroupSettings.DEFAULT)))
        .isInstanceOf(Result.Done.class);
  }

  /** The first is the control: the other rules would let it create the consumer's groups too. */
  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"consume refunds group ledger", "administer orders", "consume * group *"})
  void norUseUpTheShareOfAnotherPrincipal(String right) {
    Shop shop = Shop.byHand(1, 400);
    shop.admin.createTopic("refunds", 400, TopicSettings.DEFAULT);
    RawClient.enforce(
        shop.cluster,
        "allow mallory consume orders group m*",
        "allow honest consume refunds group ledger",
        "allow honest " + right);
    ask(
        new RawClient(shop.cluster, "mallory", shop.cluster.nodes().getFirst()).greet(),
        IntStream.range(0, 50)
            .mapToObj(i -> new Operation.EnsureGroup(Shop.TOPIC, "m" + i, GroupSettings.DEFAULT))
            .toList());
    shop.run(3);

    RawClient honest = new RawClient(shop.cluster, "honest", shop.cluster.nodes().getFirst());
    ask(
        honest.greet(),
        List.of(new Operation.EnsureGroup("refunds", "ledger", GroupSettings.DEFAULT)));
    List<Reply> replies = new ArrayList<>();
    honest.onReply = honest.onReply.andThen(replies::add);
    shop.run(1);

    assertThat(((Reply.Answer) replies.getLast()).result()).isInstanceOf(Result.Done.class);
  }

  private static RawClient tenant(Shop shop, String rule) {
    RawClient.enforce(shop.cluster, "allow admin administer *", rule);
    return new RawClient(shop.cluster, "mallory", shop.cluster.nodes().getFirst()).greet();
  }

  private static void ask(RawClient client, List<? extends Operation> operations) {
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Answer(long id, Result.Issued issued)) {
            client.send(
                new Request.Call(id, operations.get((int) id), Optional.of(issued.ticket())));
          }
        };
    IntStream.range(0, operations.size())
        .forEach(id -> client.send(new Request.Call(id, operations.get(id))));
  }
}
