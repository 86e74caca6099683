package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelaySilenceTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final int log = shop.startingLanes.getFirst().log();
  private final SimNode leader = shop.cluster.leaderOf(log);
  private final SimNode relay = shop.cluster.nodes().get(leader.id() % 3);
  private long delayNanos;

  @ParameterizedTest(name = "{0} s later")
  @CsvSource({"0, true", "1, false"})
  void slowTripsExcuseOnlyTheSilenceThatFollowsThem(int pauseSeconds, boolean excused) {
    List<Reply> replies = new ArrayList<>();
    RawClient client = new RawClient(shop.cluster, "client", relay).greet();
    client.onReply = replies::add;
    shop.world
        .network()
        .tap(it -> it.from() == relay.machine() && it.to() == leader.machine() ? delayNanos : 0);
    Request question =
        new Request.Relay(leader.id(), Request.CODEC.encode(new Request.Locate(log)));
    for (int millis : new int[] {0, 150, 150}) {
      delayNanos = millis * MILLISECOND;
      client.send(question);
      shop.run(0.2);
    }
    shop.run(pauseSeconds);

    client.send(question);
    shop.run(0.05);
    client.send(new Request.Reach(leader.id()));
    shop.run(0.01);

    assertThat(((Reply.Reached) replies.getLast()).silentMillis() == 0).isEqualTo(excused);
  }
}
