package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls that wait together are not all given large answers at once. */
class HeldAnswersTest {
  private static final int CALLS = 150;

  static Stream<Operation> dearCalls() {
    return Stream.of(new Operation.FetchMap(Shop.TOPIC), new Operation.DescribeCluster(true));
  }

  @ParameterizedTest
  @MethodSource("dearCalls")
  void aBurstQueuesLittleMoreThanAConnectionTakes(Operation operation) {
    Shop shop = Shop.byHand(3, 63);
    // A map is large only if its lanes have been split.
    shop.startingLanes.forEach(lane -> shop.admin.split(lane.id(), 32));
    shop.world.network().writableBytes(100_000);
    RawClient.enforce(shop.cluster, "allow admin administer *", "allow mallory observe orders");
    RawClient mallory =
        new RawClient(shop.cluster, "mallory", shop.cluster.leaderOf(Ids.CONTROLLER_LOG)).greet();
    shop.run(0.1);
    List<Integer> sizes = new ArrayList<>();
    mallory.onReply = reply -> sizes.add(Reply.CODEC.encode(reply).length);
    for (int call = 0; call < CALLS; call++) {
      mallory.send(new Request.Call(call, operation));
    }
    shop.run(0.5);

    assertThat(sizes).hasSize(CALLS);
    assertThat(sizes.stream().filter(size -> size > 10_000).count()).isBetween(1L, CALLS / 5L);
  }
}
