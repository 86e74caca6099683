package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner of one name must not be able to take all of the cluster's 8,000 lanes. */
class GreedyOwnerTest {
  /** The first is the control. */
  @KnownBug(value = "no-quota-by-principal", cases = "7999")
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
}
