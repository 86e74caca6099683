package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Reply;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer with two connections, to two districts of two nodes. */
class NewHomeTest implements Link.Listener {
  private final FakeHost fake = new FakeHost();
  private final Links links = new Links(fake.host, new Contact(Address.parseAll("a:1"), ""), this);
  private final NodeRouter router = new NodeRouter(fake.host, links, new ProducerBudget(2));

  @BeforeEach
  void start() {
    links.learn(
        IntStream.rangeClosed(1, 4)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    router.start();
  }

  @Test
  void sendsForAStalledHomeGoByAnotherRelayUntilItAnswersItsProbe() {
    Link stalled = welcome(router.linkFor(1));
    Link other = welcome(router.linkFor(2));
    int node = stalled.node();

    stalled.markStalled();
    assertThat(router.linkFor(node)).isSameAs(other);
    assertThat(router.hasBetterThan(other, node)).isFalse();

    stalled.onFrame(fake, Reply.CODEC.encode(new Reply.Reached(node, 0, 0, 0)));
    assertThat(router.linkFor(node)).isSameAs(stalled);
  }

  @Test
  void sendsForALostHomesSuccessorGoByAnotherRelayUntilItsHandshakeEnds() {
    Link lost = welcome(router.linkFor(1));
    Link other = welcome(router.linkFor(2));
    int successor = 4 - lost.node();

    lost.abandon();
    assertThat(router.linkFor(successor)).isSameAs(other);

    Link direct = welcome(links.to(successor));
    assertThat(router.linkFor(successor)).isSameAs(direct);
  }

  private Link welcome(Link link) {
    link.onFrame(
        fake, Reply.CODEC.encode(new Reply.Welcome(Limits.PROTOCOL_VERSION, link.node(), 1, 0, 0)));
    return link;
  }

  @Override
  public void onReply(Link link, Reply reply) {
    router.onHeard(link);
  }

  @Override
  public void onLost(Link link) {
    router.onLost(link);
  }
}
