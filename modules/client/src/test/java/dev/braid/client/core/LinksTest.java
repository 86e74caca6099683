package dev.braid.client.core;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinksTest implements Link.Listener {
  private final FakeHost fake = new FakeHost();
  private final Links links = new Links(fake.host, new Contact(Address.parseAll("a:1"), ""), this);
  private Reply lastReply;

  @Test
  void aHundredSilentNodesCostAFewTunnelsASecond() {
    links.learn(
        IntStream.rangeClosed(1, 101)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    links.nodes().forEach(links::to);
    fake.dialled.get(0).onFrame(fake, welcomeOf(1));
    fake.dialled.clear();

    for (int second = 0; second < 5; second++) {
      fake.now += SECOND;
      links.nodes().forEach(links::seekBetterLink);
    }

    assertThat(fake.dialled).hasSizeBetween(40, 64);
  }

  @Test
  void aTunnelMayBeDeniedByANodeThatHasBeenForgotten() {
    links.learn(
        List.of(
            new Routes.ToNode(1, new Address("node", 1)),
            new Routes.ToNode(2, new Address("node", 2))));
    links.nodes().forEach(links::to);
    fake.dialled.get(0).onFrame(fake, welcomeOf(1));
    fake.now += SECOND;
    links.seekBetterLink(2);
    fake.dialled.get(2).onFrame(fake, welcomeOf(2));
    assertThat(links.to(2).firstHop()).isEqualTo(1);
    Reply denial = new Reply.Goodbye(new Problem(Problem.Code.DENIED, "its rules are old"));

    links.retain(Set.of(2));
    fake.dialled.get(2).onFrame(fake, Reply.CODEC.encode(denial));

    assertThat(lastReply).isEqualTo(denial);
    assertThat(links.isRefusedByMajority()).isFalse();
  }

  private static byte[] welcomeOf(int node) {
    return Reply.CODEC.encode(new Reply.Welcome(Limits.PROTOCOL_VERSION, node, 1, 0, 0));
  }

  @Override
  public void onReply(Link link, Reply reply) {
    lastReply = reply;
  }

  @Override
  public void onLost(Link link) {}
}
