package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Five sends are late on one relay, while other late sends take every token for a question. */
class MuteRelayTest implements Link.Listener, Connection {
  private static final int LEADER = 3;

  private final FakeHost fake = new FakeHost();
  private final Host host = new Host(fake, (address, link) -> this, new Random(1));
  private final Links links = new Links(host, new Contact(Address.parseAll("a:1"), ""), this);
  private final ProducerBudget budget = new ProducerBudget(2);
  private final NodeRouter router = new NodeRouter(host, links, budget);
  private final Leaders leaders = new Leaders();
  private final Locator locator = new Locator(fake, links, router, leaders, budget);
  private final Hedges hedges = new Hedges(fake, router, leaders, locator, budget, outbox -> {});
  private int questions;

  @ParameterizedTest(name = "a relay that answers others: {0}")
  @CsvSource({"false, 1", "true, 0"})
  void onlyARelayThatSaysNothingIsAskedAndOnlyOnce(boolean answersOthers, int asked) {
    links.learn(
        IntStream.rangeClosed(1, 12)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    router.start();
    Link relay = links.to(LEADER + 2);
    List<Outbox> late = IntStream.range(0, 5).mapToObj(lane -> lateOn(relay, lane)).toList();

    for (int tick = 0; tick < 30; tick++) {
      fake.now += 50 * MILLISECOND;
      while (budget.of(late.get(0)).firstDoubts.take(fake.now)) {}
      if (answersOthers) {
        relay.onFrame(this, Reply.CODEC.encode(new Reply.Crowded()));
      }
      late.forEach(hedges::onTick);
    }

    assertThat(questions).isEqualTo(asked);
  }

  private Outbox lateOn(Link relay, int lane) {
    Outbox outbox = new Outbox(Ids.of(lane + 1, 1), 0);
    outbox.add(
        new Send(Records.encode(1, lane, 0, Message.of("m", "o", new byte[0])), Long.MAX_VALUE) {
          @Override
          protected void saved() {}

          @Override
          protected void failed(String reason) {}
        });
    outbox.launch();
    outbox.node = LEADER;
    outbox.link = relay;
    outbox.progressAt = fake.now;
    return outbox;
  }

  @Override
  public void send(byte[] frame) {
    if (Request.CODEC.decode(frame) instanceof Request.Reach reach && reach.node() == LEADER) {
      questions++;
    }
  }

  @Override
  public void onReply(Link link, Reply reply) {}

  @Override
  public void onLost(Link link) {}

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void expedite() {}

  @Override
  public void close() {}
}
