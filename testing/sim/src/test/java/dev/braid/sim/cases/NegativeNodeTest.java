package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A client certificate with the name {@code braid-node--1} is not node -1's. If it were, one {@code
 * Tunnelled} would make it a client whose requests nobody checks.
 */
class NegativeNodeTest {
  /** The first is the control. */
  @ParameterizedTest
  @ValueSource(strings = {"braid-node-x", "braid-node--1"})
  void aClientWithNoRuleReadsNothing(String name) {
    assertThat(name).matches(Rules.PRINCIPAL);
    assertThat(Identities.isNode(name)).isFalse();
    Shop shop = Shop.byHand(3, 1);
    shop.everyone().burst(10);
    shop.run(1);
    LaneInfo lane = shop.startingLanes.getFirst();
    RawClient.enforce(shop.cluster, "allow admin administer *");

    List<Result> results = new ArrayList<>();
    RawClient client = new RawClient(shop.cluster, name, shop.cluster.leaderOf(lane.log()));
    client.onReply =
        reply -> {
          if (reply instanceof Reply.Answer answer) {
            results.add(answer.result());
          }
        };
    client
        .send(new Request.Hello(Limits.PROTOCOL_VERSION, -1, 0, ""))
        .frame(PeerMessage.CODEC.encode(new PeerMessage.Tunnelled("anyone", Format.CURRENT)))
        .send(new Request.Call(1, new Operation.ReadLane(lane.id(), Range.ALL, 0)));
    shop.world.runFor(SECOND);

    int read =
        results.stream()
            .mapToInt(it -> it instanceof Result.Messages(var page) ? page.deliveries().size() : 0)
            .sum();
    assertThat(read).as("messages read by %s, which no rule names", name).isZero();
  }
}
