package dev.braid.client.core;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Reply;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinksTest implements Link.Listener {
  private final FakeHost fake = new FakeHost();
  private final Links links = new Links(fake.host, new Contact(Address.parseAll("a:1"), ""), this);

  @Test
  void aHundredSilentNodesCostAFewTunnelsASecond() {
    links.learn(
        IntStream.rangeClosed(1, 101)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    links.nodes().forEach(links::to);
    fake.dialled
        .get(0)
        .onFrame(fake, Reply.CODEC.encode(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0)));
    fake.dialled.clear();

    for (int second = 0; second < 5; second++) {
      fake.now += SECOND;
      links.nodes().forEach(links::seekBetterLink);
    }

    assertThat(fake.dialled).hasSizeBetween(40, 64);
  }

  @Override
  public void onReply(Link link, Reply reply) {}

  @Override
  public void onLost(Link link) {}
}
